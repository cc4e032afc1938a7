package cascade

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/shows/audience"
)

func (d *deployment) countViewers() audience.RegionCount {
	return d.getProcess(0, 1, membership.RoleGateway).counts.CountViewers(d.ctx, testShow)["region-0"]
}

func (d *deployment) requireCompleteCount(phase string, expected int) {
	d.t.Helper()
	if count := d.countViewers(); !count.IsComplete || count.ViewerCount != expected {
		d.t.Errorf("%s: count = %+v, expected a complete one of %d", phase, count, expected)
	}
}

// The show's only viewer plays at the relay that is cut off.
func TestCompleteCountIncludesARelayThatIsCutOff(t *testing.T) {
	restartMajorityAfter := func(delay time.Duration) func(*deployment, *process) {
		return func(d *deployment, relay *process) {
			d.cutOffProcesses(relay.sharesMachine)
			time.Sleep(delay)
			d.stopProcesses(matchBoth(matchNot(isStore), matchNot(relay.sharesMachine)))()
		}
	}
	t.Parallel()
	for name, injectFault := range map[string]func(d *deployment, relay *process){
		"beside a store": func(d *deployment, relay *process) {
			d.cutOffProcesses(matchBoth(relay.sharesMachine, matchNot(isGateway)))
		},
		"after the majority restarts": restartMajorityAfter(30 * time.Second),
		"during a restart":            restartMajorityAfter(0),
	} {
		t.Run(name, func(t *testing.T) {
			runDeployment(t, oneRegion, func(d *deployment) {
				relay := d.getRelay(0, 0)
				first := d.startEncoder(relay, false)
				relay.viewer.Store(relay.Acquire(testShow))
				time.Sleep(5 * time.Second)
				injectFault(d, relay)
				time.Sleep(time.Minute)
				d.requireViewers("during the partition", isAny, stateLive, first)
				// At the end of the partition, the relay returns 3 s after its machine's other nodes.
				time.AfterFunc(time.Second, func() { d.cutOffProcesses(relay.sharesAddress) })
				time.AfterFunc(4*time.Second, d.healNetwork)
				for range 100 {
					if count := d.countViewers(); count.IsComplete && count.ViewerCount == 0 {
						d.t.Fatalf("at %s: count = %+v, expected the viewer or an incomplete count", formatClock(), count)
					}
					time.Sleep(100 * time.Millisecond)
				}
				d.requireCompleteCount("after the partition", 1)
			})
		})
	}
}

// A machine crashes and returns, while one gateway may be down. Its relay and gateway then stop, and all others restart.
func TestMachineThatHasReturnedDoesNotCountAsLost(t *testing.T) {
	t.Parallel()
	for _, missesReturn := range []bool{false, true} {
		t.Run(fmt.Sprint("gateway misses the return ", missesReturn), func(t *testing.T) {
			runDeployment(t, oneRegion, func(d *deployment) {
				isOnMachine, gateway := d.getRelay(0, 0).sharesMachine, d.getProcess(0, 1, membership.RoleGateway)
				restartMachine := d.stopProcesses(isOnMachine)
				time.Sleep(20 * time.Second)
				d.stopProcesses(isGateway)()
				if count := d.countViewers(); len(count.Unreachable) != 1 || count.Unreachable[0].Node != "relay-0-0" {
					d.t.Errorf("count at a restarted gateway = %+v, expected that relay-0-0 is unreachable", count)
				}
				restartGateway := d.stopProcesses(func(p *process) bool { return missesReturn && gateway.sharesAddress(p) })
				restartMachine()
				time.Sleep(3 * time.Second)
				for _, p := range d.listProcesses(matchBoth(isOnMachine, matchNot(isStore))) {
					if err := p.client.CloseSession(d.ctx); err != nil {
						d.t.Fatal(err)
					}
					p.kill()
				}
				d.stopProcesses(matchNot(isStore))()
				restartGateway()
				time.Sleep(time.Second)
				d.requireCompleteCount("after the removal", 0)
			})
		})
	}
}
