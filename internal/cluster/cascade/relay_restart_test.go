package cascade

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// reconnectBothHosts returns an error unless leaderHost stays active after the reconnection of waitingHost.
func reconnectBothHosts(t *testing.T, leaderRelay, waitingRelay *node, leaderHost, waitingHost origin.Host) error {
	t.Helper()
	leader := leaderRelay.startHostAs(testShow, makeReconnection(leaderHost))
	time.Sleep(time.Second)
	checkState(t, "leader before the waiting host's return", leader, origin.StateActive)
	waitingRelay.startHostAs(testShow, makeReconnection(waitingHost))
	time.Sleep(10 * time.Second)
	if state := leader.State(); state != origin.StateActive {
		return fmt.Errorf("the leader's state is %v, expected %v", state, origin.StateActive)
	}
	return nil
}

func TestHostsKeepTheirOrderWithoutAnyLookupResult(t *testing.T) {
	runFleet(t, 3, []int{3}, func(t *testing.T, f *fleet) {
		leaderHost := makeHost(2)
		time.Sleep(time.Second)
		waitingHost := makeHost(1)
		time.Sleep(5 * time.Second)
		testtool.ExpectFailure(t, "a waiting host without a lookup stops the leader after all relays restart",
			reconnectBothHosts(t, f.regions[0][1], f.regions[0][0], leaderHost, waitingHost))
	})
}

func TestHostsKeepTheirOrderAfterBothLookupsTimeOut(t *testing.T) {
	t.Parallel()
	runDeployment(t, 1, func(t *testing.T, d *deployment) {
		relay := d.getProcess(0, 0, membership.RoleRelay)
		d.offerHost(relay, 1, false)
		leaderHost := d.offerHost(relay, 2, true)
		waitingHost := d.offerHost(relay, 1, true)
		if err := d.restartRelaysAndReconnect(leaderHost, waitingHost); err != nil {
			t.Error(err)
		}
	})
}

func TestReplacedHostStopsNoLeaderWhoseLookupTimedOut(t *testing.T) {
	t.Parallel()
	runDeployment(t, 1, func(t *testing.T, d *deployment) {
		relay := d.getProcess(0, 0, membership.RoleRelay)
		replacedHost := d.offerHost(relay, 1, false)
		leaderHost := d.offerHost(relay, 2, true)
		if err := d.restartRelaysAndReconnect(leaderHost, replacedHost); err != nil {
			t.Error(err)
		}
	})
}

func TestStoresKeepTheOrderOfHostsWithoutAnyLookupResult(t *testing.T) {
	t.Parallel()
	runDeployment(t, 1, func(t *testing.T, d *deployment) {
		relay := d.getProcess(0, 0, membership.RoleRelay)
		d.offerHost(relay, 1, false)
		leaderHost := d.offerHost(relay, 2, false)
		waitingHost := d.offerHost(relay, 1, false)
		waitingHost.HadReplacedToken = false
		if err := d.restartRelaysAndReconnect(leaderHost, waitingHost); err != nil {
			t.Error(err)
		}
	})
}

func (d *deployment) restartRelaysAndReconnect(leaderHost, waitingHost origin.Host) error {
	d.stopProcesses((*process).isRelay)()
	time.Sleep(time.Second)
	relays := d.listProcesses((*process).isRelay)
	return reconnectBothHosts(d.t, relays[1].node, relays[0].node, leaderHost, waitingHost)
}

func TestHostsKeepTheirOrderAfterAllRelaysAndStoresRestart(t *testing.T) {
	for staleStoreCount := range machineCount {
		t.Run(fmt.Sprint(staleStoreCount, " stale files"), func(t *testing.T) {
			t.Parallel()
			runDeployment(t, 1, func(t *testing.T, d *deployment) {
				isStore := func(p *process) bool { return p.member.Role == membership.RoleStore }
				relay := d.getProcess(0, 0, membership.RoleRelay)
				replacedHost := d.offerHost(relay, 1, false)
				restartStaleStores := d.stopProcesses(func(p *process) bool { return isStore(p) && p.machineIndex < staleStoreCount })
				leaderHost := d.offerHost(relay, 2, true)
				d.stopProcesses(func(p *process) bool { return !p.isGateway() })()
				restartStaleStores()
				if err := d.restartRelaysAndReconnect(leaderHost, replacedHost); err != nil {
					t.Error(err)
				}
			})
		})
	}
}
