package relay

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
)

// The audience grows so slowly that each path's proof has expired before many paths are congested at once.
func TestFleetDetectsAnUplinkThatFillsGradually(t *testing.T) {
	t.Parallel()
	const initialViewerCount, finalViewerCount, joinInterval, uplinkKbps = 30, 58, 4 * time.Second, 120_000
	runFleet(t, *firstSeed, fleetSize{relayCounts: [2]int{1}}, func(t *testing.T, f *fleet) {
		relay := f.relays[0]
		relay.cpu.speed, relay.cpu.quota = viewerScale, viewerScale
		f.startCellularAudience(initialViewerCount, []float64{2000, 800, 250})
		f.runFor(5 * time.Second)
		relay.limitUplink(uplinkKbps)
		for relay.process.group.Admission.Overload.Plan().Reason != availability.ReasonUplink {
			if len(f.viewers) == finalViewerCount {
				t.Fatalf("the relay has no uplink limit with %d viewers on %d kbit/s", finalViewerCount, uplinkKbps)
			}
			f.addViewer(f.regions[0])
			f.runFor(joinInterval)
		}
		t.Logf("detected with %d viewers", len(f.viewers))
	})
}
