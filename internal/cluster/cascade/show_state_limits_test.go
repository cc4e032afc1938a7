package cascade

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

func compareStates(actual, expected control.ShowState) error {
	if actual != expected {
		return fmt.Errorf("state = %s, expected %s", actual, expected)
	}
	return nil
}

func TestViewersWaitForTheHostAfterAllRelaysRestart(t *testing.T) {
	runWithHost(t, 1, func(d *deployment, _ *process, host *encoder) {
		host.crash()
		d.stopProcesses((*process).isRelay)()
		d.startViewers()
		time.Sleep(2 * time.Second)
		for elapsed := 2; elapsed < 55; elapsed++ {
			for _, relay := range d.listProcesses((*process).isRelay) {
				if err := compareStates(relay.viewer.Load().ShowState(), stateReconnecting); err != nil {
					d.t.Fatalf("%d s after the restart, at %s: %v", elapsed, relay.member.Name, err)
				}
			}
			time.Sleep(time.Second)
		}
		time.Sleep(30 * time.Second)
		d.requireState("without the host's return", stateEnded, nil)
	})
}

func TestSecondHostThatStopsBeyondAPartitionEndsNoShow(t *testing.T) {
	runWithTwoRegularHosts(t, func(d *deployment, _, second *encoder) {
		second.stop()
		time.Sleep(endTimeout)
		testtool.ExpectFailure(d.t, "the end of a second host beyond a partition outranks a playing host",
			compareStates(d.backend.getState(), stateLive))
	})
}

func TestOperatorsEndHidesNoLaterShowBeyondAPartition(t *testing.T) {
	runWithEndAtStandbysSide(t, func(d *deployment, relay *process) {
		time.Sleep(2 * time.Second)
		d.startEncoder(relay, false)
		time.Sleep(20 * time.Second)
		d.requireBackendState(stateLive)
	})
}

func TestHostThatStartsAndDiesBeyondAPartitionGetsItsEnd(t *testing.T) {
	runWithPartition(t, 2, func(d *deployment, isOnSide partitionSide, host *encoder) {
		time.Sleep(20 * time.Second)
		next := d.startEncoder(host.relay.Load(), false)
		time.Sleep(20 * time.Second)
		next.crash()
		d.stopProcesses(isOnSide)
		time.Sleep(5 * time.Minute)
		testtool.ExpectFailure(d.t, "no end exceeds a generation that started beyond a partition",
			compareStates(d.backend.getState(), stateEnded))
	})
}

func TestChangesOfHostOnBothSidesOfAPartitionHaveOneTimestamp(t *testing.T) {
	runWithHost(t, 2, func(d *deployment, relay *process, _ *encoder) {
		d.startEncoder(d.getProcess(1, 0, membership.RoleRelay), true)
		time.Sleep(5 * time.Second)
		d.cutOffProcesses(relay.sharesRegion)
		time.Sleep(6 * time.Second)
		d.startEncoder(relay, false)
		time.Sleep(30 * time.Second)
		d.requireOneTimestampPerSequence()
	})
}

func TestLastMachineOfARegionEndsAShow(t *testing.T) {
	runWithHost(t, 1, func(d *deployment, relay *process, host *encoder) {
		host.crash()
		d.stopProcesses(func(p *process) bool { return p.machineIndex != (relay.machineIndex+1)%machineCount })
		time.Sleep(endTimeout)
		testtool.ExpectFailure(d.t, "the last of three machines reports no end", compareStates(d.backend.getState(), stateEnded))
	})
}

// The origin knows of its host for up to a RefreshInterval beyond its last announcement.
func TestOriginThatResumesRightAfterTheEndDoesNotReviveItsShow(t *testing.T) {
	for _, phase := range []time.Duration{origin.RefreshInterval / 4, 3 * origin.RefreshInterval / 4} {
		t.Run(phase.String(), func(t *testing.T) {
			runWithHost(t, 1, func(d *deployment, relay *process, host *encoder) {
				time.Sleep(phase)
				resume := relay.pauseProcess()
				host.crash()
				time.Sleep(origin.AbsenceTimeout - 5*time.Second)
				gateway := d.getProcess(0, 1, membership.RoleGateway)
				for range 100 {
					if time.Sleep(100 * time.Millisecond); gateway.fetchAudienceState() == stateEnded {
						break
					}
				}
				resume()
				for range 30 {
					time.Sleep(100 * time.Millisecond)
					if err := compareStates(gateway.fetchAudienceState(), stateEnded); err != nil {
						d.t.Fatal(err)
					}
				}
			})
		})
	}
}

func TestStandbyDoesNotAlternateWithAHostWhoseMediaCannotReachIt(t *testing.T) {
	runWithHost(t, 2, func(d *deployment, _ *process, _ *encoder) {
		d.startEncoder(d.getProcess(1, 0, membership.RoleRelay), true)
		time.Sleep(5 * time.Second)
		d.isBackboneMediaCut.Store(true)
		time.Sleep(45 * time.Second)
		var violation error
		if count := len(d.backend.listEvents()); count > 5 {
			violation = fmt.Errorf("%d events in 45 s, expected at most 5", count)
		}
		testtool.ExpectFailure(d.t, "a host and its standby alternate while only media fails between their regions", violation)
	})
}

func TestStandbyWithoutTheHostsMediaStillTakesOver(t *testing.T) {
	for name, startFault := range map[string]func(d *deployment, relay *process, host *encoder){
		"host stops":   func(_ *deployment, _ *process, host *encoder) { host.stop() },
		"host crashes": func(_ *deployment, _ *process, host *encoder) { host.crash() },
		"origin dies": func(d *deployment, relay *process, host *encoder) {
			host.crash()
			d.stopProcesses(func(p *process) bool { return p == relay })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHost(t, 2, func(d *deployment, relay *process, host *encoder) {
				standbyRelay := d.getProcess(1, 0, membership.RoleRelay)
				d.startEncoder(standbyRelay, true)
				d.isBackboneMediaCut.Store(true)
				time.Sleep(10 * time.Second)
				startFault(d, relay, host)
				time.Sleep(7500 * time.Millisecond)
				if statuses := standbyRelay.ListShows(); !statuses[0].IsOrigin {
					d.t.Errorf("feeds of the standby's relay = %+v, expected the origin", statuses)
				}
			})
		})
	}
}

func TestViewersWaitForTheHostWhileTheStoresStartLast(t *testing.T) {
	runWithHost(t, 1, func(d *deployment, _ *process, host *encoder) {
		host.crash()
		restartRelays := d.stopProcesses((*process).isRelay)
		restartOthers := d.stopProcesses(func(*process) bool { return true })
		restartRelays()
		d.startViewers()
		d.requireNoAbsence(3*time.Second, (*process).isRelay)
		restartOthers()
		d.requireNoAbsence(time.Second, (*process).isRelay)
		for _, relay := range d.listProcesses((*process).isRelay) {
			if err := compareStates(relay.viewer.Load().ShowState(), stateReconnecting); err != nil {
				d.t.Errorf("1 s after the start of the stores, at %s: %v", relay.member.Name, err)
			}
		}
	})
}

func TestNewRelayReportsAShowWithoutAHostAsNotStarted(t *testing.T) {
	t.Parallel()
	runDeployment(t, 1, func(t *testing.T, d *deployment) {
		for _, timeout := range []time.Duration{3 * tickInterval, recordRestoreTimeout + time.Second} {
			d.stopProcesses((*process).isRelay)()
			d.startViewers()
			time.Sleep(timeout)
			state := d.getProcess(0, 0, membership.RoleRelay).viewer.Load().ShowState()
			if err := compareStates(state, control.ShowStateNotStarted); err != nil {
				t.Errorf("after %s: %v", timeout, err)
			}
			d.stopProcesses(func(p *process) bool { return p.member.Role == membership.RoleStore })
		}
	})
}
