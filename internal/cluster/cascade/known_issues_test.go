package cascade

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

func TestPartitionSendsNoEndOfALiveShow(t *testing.T) {
	runWithHost(t, 2, func(d *deployment, relay *process, _ *encoder) {
		d.cutOffProcesses(relay.sharesRegion)
		time.Sleep(endTimeout)
		d.requireLiveBackend(time.Second)
		events := d.backend.listEvents()
		var violation error
		if slices.ContainsFunc(events, func(event backendEvent) bool { return event.state == stateEnded }) {
			violation = fmt.Errorf("events = %v, expected no end while the host is sending", events)
		}
		testtool.ExpectFailure(d.t, "the other side of a partition sends show.ended for a live show", violation)
	})
}

func TestGatewayReportsEachHostFromBeforeItsStart(t *testing.T) {
	t.Parallel()
	runDeployment(t, 1, func(t *testing.T, d *deployment) {
		const hostCount = 2
		restart := d.stopProcesses((*process).isGateway)
		for range hostCount {
			host := d.startEncoder(d.getProcess(0, 0, membership.RoleRelay), false)
			time.Sleep(3 * time.Second)
			host.stop()
			time.Sleep(endTimeout)
		}
		restart()
		time.Sleep(15 * time.Second)
		if err := compareStates(d.backend.getState(), stateEnded); err != nil {
			t.Fatal(err)
		}
		liveEvents := slices.DeleteFunc(d.backend.listEvents(), func(event backendEvent) bool { return event.state != stateLive })
		var violation error
		if len(liveEvents) < hostCount {
			violation = fmt.Errorf("events = %v, expected show.live for each of %d hosts", d.backend.listEvents(), hostCount)
		}
		testtool.ExpectFailure(t, "without a gateway, only a show's last host is reported", violation)
	})
}
