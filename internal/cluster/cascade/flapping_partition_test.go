package cascade

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
)

// partitionSide matches the processes on the origin's side of a partition.
type partitionSide func(*process) bool

// runWithPartition cuts off the host's machine in one region, and its region in two.
func runWithPartition(t *testing.T, regionCount int, test func(d *deployment, isOnSide partitionSide, host *encoder)) {
	runWithHost(t, regionCount, func(d *deployment, relay *process, host *encoder) {
		isOnSide := relay.sharesRegion
		if regionCount == 1 {
			isOnSide = relay.sharesMachine
		}
		d.cutOffProcesses(isOnSide)
		test(d, isOnSide, host)
	})
}

// restoreLinkBriefly models a return of the link that the gateways on the origin's side miss.
func (d *deployment) restoreLinkBriefly(isOnSide partitionSide) {
	d.isLinkCut.Store(new(func(a, b *process) bool { return a.isGateway() && isOnSide(a) && !isOnSide(b) }))
	time.Sleep(6 * time.Second)
	d.cutOffProcesses(isOnSide)
}

func TestBriefReturnOfTheLinkEndsNoShow(t *testing.T) {
	for name, test := range map[string]struct {
		regionCount          int
		returnTime, duration time.Duration
	}{
		"machine, after a repetition":  {1, 3 * time.Minute, 16 * time.Minute},
		"region, before the inference": {2, 15 * time.Second, 5 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPartition(t, test.regionCount, func(d *deployment, isOnSide partitionSide, _ *encoder) {
				time.Sleep(test.returnTime)
				d.restoreLinkBriefly(isOnSide)
				d.requireLiveBackend(test.duration)
			})
		})
	}
}

func TestBriefReturnOfTheLinkDoesNotEndALaterHostsShow(t *testing.T) {
	runWithPartition(t, 2, func(d *deployment, isOnSide partitionSide, host *encoder) {
		time.Sleep(20 * time.Second)
		d.startEncoder(host.relay.Load(), false)
		time.Sleep(5 * time.Second)
		d.restoreLinkBriefly(isOnSide)
		d.requireLiveBackend(endTimeout)
	})
}

func TestSideThatDiesAfterABriefReturnGetsItsEnd(t *testing.T) {
	runWithPartition(t, 2, func(d *deployment, isOnSide partitionSide, host *encoder) {
		time.Sleep(15 * time.Second)
		d.restoreLinkBriefly(isOnSide)
		host.crash()
		d.stopProcesses(isOnSide)
		time.Sleep(5 * time.Minute)
		if d.backend.getState() != stateEnded {
			d.t.Errorf("events = %v, expected that the last is an end", d.backend.listEvents())
		}
	})
}

func TestGatewayThatRestartsAfterABriefReturnEndsNoShow(t *testing.T) {
	for _, regionCount := range []int{1, 2} {
		t.Run(fmt.Sprint(regionCount, " regions"), func(t *testing.T) {
			runWithPartition(t, regionCount, func(d *deployment, isOnSide partitionSide, host *encoder) {
				time.Sleep(3 * time.Minute)
				d.restoreLinkBriefly(isOnSide)
				time.Sleep(20 * time.Second)
				d.stopProcesses(func(p *process) bool { return p.isGateway() && !isOnSide(p) })()
				d.requireLiveBackend(5 * time.Minute)
				if regionCount == 1 {
					host.crash()
					d.stopProcesses(isOnSide)
					time.Sleep(13 * time.Minute)
					d.requireBackendState(stateEnded)
				}
			})
		})
	}
}

func TestDeadRegionsShowEndsAfterItsPeersDiedAndItsHostStalled(t *testing.T) {
	runWithHost(t, 2, func(d *deployment, relay *process, host *encoder) {
		host.stop()
		host = d.startEncoder(d.startProcess(0, machineCount, membership.RoleRelay), false)
		time.Sleep(2 * time.Second)
		d.stopProcesses(func(p *process) bool { return p.isRelay() && relay.sharesRegion(p) && p.machineIndex < machineCount })
		time.Sleep(30 * time.Second)
		host.isMuted.Store(true)
		time.Sleep(30 * time.Second)
		host.isMuted.Store(false)
		time.Sleep(40 * time.Second)
		host.crash()
		d.stopProcesses(relay.sharesRegion)
		time.Sleep(endTimeout)
		if d.backend.getState() != stateEnded {
			d.t.Errorf("events = %v, expected that the last is an end", d.backend.listEvents())
		}
	})
}
