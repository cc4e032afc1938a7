package relay

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// The relays have no uplink limit. Only the viewers' cells are slower than the show.
func TestCongestedCellsDoNotCloseTheRegion(t *testing.T) {
	const viewerCount, viewersPerCell = 100, 10
	f := newSimulationFixture(t)
	for len(f.tokens) < viewerCount {
		f.tokens = append(f.tokens, f.tokens[0])
	}
	s := f.startSimulation(scenario.NewRandom(0, 0), typicalShowOptions)
	var cell *link.Bottleneck
	for index := range viewerCount {
		if index%viewersPerCell == 0 {
			cell = link.NewBottleneck(s.GetTime(), 12_000, 150_000)
		}
		s.addViewer(link.Parameters{RTT: 55 * time.Millisecond, Cell: cell})
		s.AdvanceTime(20 * time.Millisecond)
	}
	for second := range 14 {
		s.AdvanceTime(time.Second)
		for _, relay := range s.relays {
			if value, _ := relay.process.Availability(); value.State != availability.Open {
				t.Fatalf("second %d: relay %d has %+v, expected it to be open", second, relay.index, value)
			}
		}
	}
}
