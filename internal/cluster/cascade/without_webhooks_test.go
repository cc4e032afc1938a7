package cascade

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
)

// endShowAndRestartRelays ends a show by its host's absence, and returns 5 s after viewers have joined the new relays.
func (d *deployment) endShowAndRestartRelays() {
	host := d.startEncoder(d.getProcess(0, 0, membership.RoleRelay), false)
	time.Sleep(3 * time.Second)
	host.stop()
	time.Sleep(endTimeout)
	d.stopProcesses((*process).isGateway) // Only the stores can supply the end.
	d.stopProcesses((*process).isRelay)()
	d.startViewers()
	time.Sleep(5 * time.Second)
}

func TestEndedShowOutlastsARestartOfAllRelaysWithoutWebhooks(t *testing.T) {
	t.Parallel()
	runDeployment(t, 1, func(t *testing.T, d *deployment) {
		d.areWebhooksDisabled.Store(true)
		d.endShowAndRestartRelays()
		for _, relay := range d.listProcesses((*process).isRelay) {
			if err := compareStates(relay.viewer.Load().ShowState(), stateEnded); err != nil {
				t.Errorf("the viewer of %s: %v", relay.member.Name, err)
			}
		}
		if events := d.backend.listEvents(); len(events) != 0 {
			t.Errorf("delivered events = %v, expected none", events)
		}
	})
}

func TestEndedShowOutlastsARestartOfAllRelaysWithoutGateways(t *testing.T) {
	t.Parallel()
	runDeployment(t, 1, func(t *testing.T, d *deployment) {
		d.stopProcesses((*process).isGateway)
		d.endShowAndRestartRelays()
		state := d.getProcess(0, 0, membership.RoleRelay).viewer.Load().ShowState()
		if err := compareStates(state, stateEnded); err != nil {
			t.Error(err)
		}
	})
}

func TestEndedShowOutlastsARestartOfAllRelaysAndStoresWithoutGateways(t *testing.T) {
	t.Parallel()
	runDeployment(t, 1, func(t *testing.T, d *deployment) {
		d.stopProcesses((*process).isGateway)
		d.endShowAndRestartRelays()
		d.stopProcesses(func(p *process) bool { return !p.isGateway() })()
		d.startViewers()
		time.Sleep(5 * time.Second)
		state := d.getProcess(0, 0, membership.RoleRelay).viewer.Load().ShowState()
		if err := compareStates(state, stateEnded); err != nil {
			t.Error(err)
		}
	})
}

func TestStaleFileOfTheOnlyRunningStoreEndsNoLiveShow(t *testing.T) {
	t.Parallel()
	runDeployment(t, 1, func(t *testing.T, d *deployment) {
		d.stopProcesses((*process).isGateway)
		d.endShowAndRestartRelays()
		isStore := func(p *process) bool { return p.member.Role == membership.RoleStore }
		restartStaleStore := d.stopProcesses(func(p *process) bool { return isStore(p) && p.machineIndex == 0 })
		d.startEncoder(d.getProcess(0, 0, membership.RoleRelay), false)
		time.Sleep(3 * time.Second)
		d.stopProcesses(func(*process) bool { return true })
		restartStaleStore()
		records, _ := d.getProcess(0, 0, membership.RoleStore).log.HandleRecordLookup(t.Context(), []string{testShow})
		if len(records) != 0 {
			t.Errorf("records = %+v, expected none", records)
		}
	})
}
