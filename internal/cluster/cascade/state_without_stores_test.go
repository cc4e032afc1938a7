package cascade

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/native/control"
)

func TestStateThatOnlyTheStoresKnowIsUnknownWithoutTheirAnswer(t *testing.T) {
	t.Parallel()
	runDeployment(t, 1, func(t *testing.T, d *deployment) {
		checkAudienceState := func(condition string, expected control.ShowState) {
			time.Sleep(5 * time.Second)
			if err := compareStates(d.getProcess(0, 0, membership.RoleGateway).fetchAudienceState(), expected); err != nil {
				t.Errorf("%s: %v", condition, err)
			}
		}
		checkAudienceState("before the first host", control.ShowStateNotStarted)
		host := d.startEncoder(d.getProcess(0, 0, membership.RoleRelay), false)
		time.Sleep(3 * time.Second)
		host.stop()
		time.Sleep(endTimeout)
		d.stopProcesses((*process).isRelay)()
		checkAudienceState("after the relays' restart", stateEnded)
		restartStores := d.stopProcesses(func(p *process) bool { return p.member.Role == membership.RoleStore })
		checkAudienceState("without stores", control.ShowStateUnknown)
		restartStores()
		checkAudienceState("after the stores' restart", stateEnded)
	})
}

func TestStoreThatIsNotReadyDoesNotDenyAShow(t *testing.T) {
	t.Parallel()
	runDeployment(t, 1, func(t *testing.T, d *deployment) {
		host := d.startEncoder(d.getProcess(0, 0, membership.RoleRelay), false)
		time.Sleep(3 * time.Second)
		host.stop()
		time.Sleep(endTimeout)
		d.stopProcesses(func(p *process) bool { return !p.isRelay() })
		d.directory = filepath.Join(d.directory, "empty")
		d.stopProcesses((*process).isRelay)()
		d.startProcess(0, 0, membership.RoleStore)
		time.Sleep(5 * time.Second)
		if err := compareStates(d.getProcess(0, 0, membership.RoleRelay).fetchAudienceState(), control.ShowStateUnknown); err != nil {
			t.Error(err)
		}
	})
}
