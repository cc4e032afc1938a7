package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
)

// A filter's match may be false, so the draining relay names the target. Its refusal must cost no viewer a frame.
func TestDrainKeepsItsViewersIfTheTargetLacksTheirShow(t *testing.T) {
	t.Parallel()
	runFleet(t, 1, fleetSize{relayCounts: [2]int{2, 0}, viewersPerRelay: 8}, func(t *testing.T, f *fleet) {
		region := f.regions[0]
		show := f.shows[0]
		viewers := slices.DeleteFunc(region.audience, func(v *fleetViewer) bool {
			if v.show != show {
				v.leave()
			}
			return v.hasLeft()
		})
		region.audience = nil // Ends the churn.
		source := viewers[0].relay
		target := region.servingRelays[1-source.index]
		target.process.group.Cascade.Acquire(show.name)
		target.isUpstreamCut = true
		f.runFor(10 * time.Second)
		if value := target.process.group.Admission.ShowAvailability(show.name); value.Reason != availability.ReasonShowCutOff {
			t.Fatalf("the target's availability = %+v, expected that it lacks the show", value)
		}
		f.runFor(2 * time.Second) // Gossip spreads the target's filter.
		requireRelay := func(phase string, expected *fleetRelay) {
			for _, v := range viewers {
				if v.relay != expected {
					t.Fatalf("%s: viewer %d is at %s, expected %s", phase, v.index, v.relay.member.Name, expected.member.Name)
				}
			}
		}

		startTime := f.Now()
		source.process.group.Admission.StartDrain()
		for range 50 {
			f.runFor(100 * time.Millisecond)
			requireRelay("while the target lacks the show", source)
		}
		duration := f.Now().Sub(startTime)
		target.isUpstreamCut = false
		f.runFor(5 * time.Second)
		requireRelay("once the target has the show", target)
		for _, v := range viewers {
			v.leave()
		}
		if totals := f.sumExperience(startTime, duration); totals.ImpairedPercent() > 0 {
			t.Errorf("expected no impairment %s", f.describeExperience(startTime, duration))
		}
	})
}
