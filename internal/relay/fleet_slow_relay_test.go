package relay

import (
	"testing"
	"time"
)

// TestFleetEmptiesASlowRelay has the fault of scenarios/slow-relays.toml: one relay runs for a tenth of every 200 ms.
func TestFleetEmptiesASlowRelay(t *testing.T) {
	t.Parallel()
	const pause, period, duration = 180 * time.Millisecond, 200 * time.Millisecond, 6 * time.Second
	runFleet(t, *firstSeed, fleetSize{relayCounts: [2]int{6, 0}, viewersPerRelay: 22}, func(t *testing.T, f *fleet) {
		slowRelay, start := f.regions[0].servingRelays[0], f.Now()
		countViewers := func() (count int) {
			for _, v := range f.viewers {
				if !v.hasLeft() && v.relay == slowRelay {
					count++
				}
			}
			return count
		}
		for _, relay := range f.regions[0].servingRelays {
			if relay.process.viewerCount() > slowRelay.process.viewerCount() {
				slowRelay = relay
			}
		}
		initialCount := countViewers()
		for pauseStart := time.Duration(0); pauseStart < duration; pauseStart += period {
			f.schedulePause(slowRelay, pauseStart, pauseStart+pause)
		}
		f.runFor(duration)
		if count := countViewers(); count > 0 {
			t.Errorf("%d of %d viewers are still on the slow relay, expected none", count, initialCount)
		}
		if err := f.checkRecovery(); err != nil {
			t.Error(err)
		}
		t.Log(f.describeExperience(start, duration))
	})
}
