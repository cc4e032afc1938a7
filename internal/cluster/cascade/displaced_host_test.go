package cascade

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/media"
)

// sendFor models a host that never reconnects.
func (h *reconnectingHost) sendFor(duration time.Duration) {
	for range duration / frameInterval {
		if !h.publication.State().IsFinal() {
			h.advance(nil)
		}
		time.Sleep(frameInterval)
	}
}

func TestHostReturnsFromAnOutageOnItsConnection(t *testing.T) {
	for name, test := range map[string]struct {
		// makeOther, if set, returns a host that connects during the outage.
		makeOther func(first origin.Host) origin.Host
		expected  origin.State
	}{
		"only the standby": {nil, origin.StateActive},
		"a later host":     {func(origin.Host) origin.Host { return makeHost(3) }, origin.StateReplaced},
		"its reconnection": {makeReconnection, origin.StateInterrupted},
	} {
		for standbyIndex := range 2 {
			runFleet(t, 3, []int{4}, func(t *testing.T, f *fleet) {
				relays, first := f.regions[0], makeHost(1)
				viewers := startObservers(relays[3])
				host := &reconnectingHost{relay: relays[0], publication: relays[0].AddHost(testShow, first)}
				standby := relays[standbyIndex].startHostAs(testShow, makeStandby(2))
				host.sendFor(3 * time.Second)
				time.Sleep(4 * time.Second)
				checkState(t, name+": standby during the outage", standby, origin.StateActive)
				expectedOrigin := relays[0]
				if test.makeOther != nil {
					expectedOrigin = relays[2]
					expectedOrigin.startHostAs(testShow, test.makeOther(first))
				}
				time.Sleep(time.Second)
				host.sendFor(3 * time.Second)
				checkState(t, name+": host", host.publication, test.expected)
				checkState(t, name+": standby", standby, origin.StateWaiting)
				viewers.checkPlayback(name, expectedOrigin, 4*time.Second)
			})
		}
	}
}

func TestWaitingHostDoesNotDisconnectAStalledLeader(t *testing.T) {
	runFleet(t, 3, []int{3}, func(t *testing.T, f *fleet) {
		relay := f.regions[0][0]
		relay.startHostAs(testShow, makeHost(1))
		time.Sleep(time.Second)
		leader := &reconnectingHost{relay: relay, publication: relay.AddHost(testShow, makeHost(2))}
		leader.sendFor(time.Second)
		waiting := relay.startHostAs(testShow, makeHost(1))
		leader.sendFor(time.Second)
		time.Sleep(2 * time.Second)
		checkState(t, "waiting host during the stall", waiting, origin.StateActive)
		leader.sendFor(2 * time.Second)
		checkState(t, "leader", leader.publication, origin.StateActive)
	})
}

// A new fleet has no record, like one whose relays have all restarted.
func TestHostsKeepTheirOrderWithoutTheRecord(t *testing.T) {
	for _, leaderDelay := range []time.Duration{-time.Second, 0, time.Second} {
		for leaderIndex := range 2 {
			runFleet(t, 3, []int{3}, func(t *testing.T, f *fleet) {
				leaderHost := makeHost(2)
				time.Sleep(time.Second)
				waitingHost := makeHost(1)
				waitingHost.HadReplacedToken = true
				leaders := make(chan *origin.Publication)
				go func() {
					time.Sleep(5*time.Second + leaderDelay)
					leaders <- f.regions[0][leaderIndex].startHostAs(testShow, makeReconnection(leaderHost))
				}()
				time.Sleep(5 * time.Second)
				f.regions[0][0].startHostAs(testShow, makeReconnection(waitingHost))
				leader := <-leaders
				time.Sleep(10 * time.Second)
				checkState(t, "leader with a delay of "+leaderDelay.String(), leader, origin.StateActive)
			})
		}
	}
}

func TestDisplacedHostReturnsAtItsKeyframe(t *testing.T) {
	for _, sendsKeyframe := range []bool{true, false} {
		runFleet(t, 3, []int{2}, func(t *testing.T, f *fleet) {
			relays := f.regions[0]
			host := relays[0].AddHost(testShow, makeHost(1))
			relays[1].startHostAs(testShow, makeStandby(2))
			sendVideo := func(duration time.Duration, isKeyframe bool) {
				for range duration / frameInterval {
					host.AppendFrame(&media.Frame{
						Track: media.FirstVideoTrack, Keyframe: isKeyframe, CaptureTime: time.Now().UnixMicro(), Data: []byte{1},
					})
					time.Sleep(frameInterval)
				}
			}
			sendVideo(3*time.Second, true)
			time.Sleep(4 * time.Second)
			sendVideo(8*time.Second, false)
			checkState(t, "host without a keyframe", host, origin.StateWaiting)
			if sendsKeyframe {
				sendVideo(200*time.Millisecond, true)
				checkState(t, "host after a keyframe", host, origin.StateActive)
				return
			}
			sendVideo(8*time.Second, false)
			checkState(t, "host after the timeout", host, origin.StateActive)
		})
	}
}

// offerHost starts the host with token at relay, and returns it with the result of a gateway's lookup.
func (d *deployment) offerHost(relay *process, token byte, isLookupLost bool) origin.Host {
	host, gateway := makeHost(token), d.getProcess(0, 0, membership.RoleGateway)
	heal := d.cutOffProcesses(func(p *process) bool { return isLookupLost && p == gateway })
	ctx, cancel := context.WithTimeout(d.ctx, time.Second)
	defer cancel()
	client := origin.DirectoryClient{Members: gateway, RPCClient: gateway.client, IsCutOff: gateway.contact.IsCutOff}
	isReplaced, hasAnswer := client.IsTokenReplaced(ctx, testShow, host.Identity)
	heal()
	relay.startHostAs(testShow, host)
	time.Sleep(time.Second)
	host.HadReplacedToken = isReplaced || !hasAnswer
	return host
}

func TestHostsKeepTheirOrderWithoutTheRecordOrALookup(t *testing.T) {
	for _, test := range []struct{ isLeadersLookupLost, isLeaderFirst bool }{{false, true}, {false, false}, {true, true}, {true, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			runDeployment(t, 1, func(t *testing.T, d *deployment) {
				relay := d.getProcess(0, 0, membership.RoleRelay)
				d.offerHost(relay, 1, false)
				leaderHost := d.offerHost(relay, 2, test.isLeadersLookupLost)
				waitingHost := d.offerHost(relay, 1, !test.isLeadersLookupLost)
				d.stopProcesses((*process).isRelay)()
				reconnectHost := func(machineIndex int, host origin.Host) *origin.Publication {
					time.Sleep(time.Second)
					return d.getProcess(0, machineIndex, membership.RoleRelay).startHostAs(testShow, makeReconnection(host))
				}
				if !test.isLeaderFirst {
					reconnectHost(0, waitingHost)
				}
				leader := reconnectHost(1, leaderHost)
				if test.isLeaderFirst {
					reconnectHost(0, waitingHost)
				}
				time.Sleep(10 * time.Second)
				checkState(t, "leader", leader, origin.StateActive)
			})
		})
	}
}
