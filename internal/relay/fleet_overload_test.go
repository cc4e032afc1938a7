package relay

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

var (
	fleetSeedCount = flag.Uint64("fleet-seeds", 3, "number of seeds of TestFleetRecoversFromRandomFaults")
	brownoutShare  = flag.Float64("brownout-share", 0.6, "CPU quota of TestFleetPlaysThroughBrownout, over the use")
)

var (
	twoRegionFleet = fleetSize{relayCounts: [2]int{3, 3}, viewersPerRelay: 38}
	// brownoutFleet is scale cores8 of scenarios/brownout.toml.
	brownoutFleet = fleetSize{relayCounts: [2]int{2, 0}, viewersPerRelay: 38}
)

func TestFleetRecoversFromRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*fleetSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runFleet(t, seed, twoRegionFleet, func(t *testing.T, f *fleet) {
				start := f.Now()
				duration, descriptions := f.scheduleRandomFaults()
				t.Log(strings.Join(descriptions, "; "))
				f.runFor(duration)
				if err := f.checkRecovery(); err != nil {
					t.Errorf("trace with -first-seed %d -fleet-seeds 1 -print-events:\n%v", seed, err)
				}
				t.Log(f.describeExperience(start, duration))
				t.Logf("seed %d: normal after %v; degraded with spare CPU for %v",
					seed, &f.recovery, &f.spareDegradation)
			})
		})
	}
}

func (f *fleet) describeExperience(start time.Time, duration time.Duration) string {
	totals := f.sumExperience(start, duration)
	return fmt.Sprintf("during the faults: %.1f%% of seconds impaired, %.0f ms of audio damaged per minute, "+
		"%.0f kbit/s; attempts: %d joins, %d restarts, %d resumes",
		totals.ImpairedPercent(), totals.AudioDamageMsPerMinute(), totals.VideoKbps(),
		f.attemptCounts[control.KindJoin], f.attemptCounts[control.KindRestart], f.attemptCounts[control.KindResume])
}

// TestFleetPlaysThroughBrownout has the first fault of scenarios/brownout.toml, and its limits.
func TestFleetPlaysThroughBrownout(t *testing.T) {
	t.Parallel()
	const duration, maxImpairedPercent, maxAudioDamageMsPerMinute = 25 * time.Second, 35, 3000
	runFleet(t, *firstSeed, brownoutFleet, func(t *testing.T, f *fleet) {
		start, usedCores := f.Now(), f.measureUsedCores()
		for _, relay := range f.regions[0].servingRelays {
			f.scheduleLimit(&relay.cpu.quota, *brownoutShare*usedCores, 0, duration)
		}
		f.runFor(duration)
		if err := f.checkRecovery(); err != nil {
			t.Error(err)
		}
		t.Logf("%.2f cores per relay before; %s", usedCores, f.describeExperience(start, duration))
		totals := f.sumExperience(start, duration)
		if totals.ImpairedPercent() > maxImpairedPercent ||
			totals.AudioDamageMsPerMinute() > maxAudioDamageMsPerMinute {
			t.Errorf("expected at most %d%% impaired, and %d ms of audio damaged per minute",
				maxImpairedPercent, maxAudioDamageMsPerMinute)
		}
	})
}
