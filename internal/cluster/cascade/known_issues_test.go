package cascade

import (
	"fmt"
	"slices"
	"testing"
	"time"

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
