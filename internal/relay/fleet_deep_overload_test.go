package relay

import (
	"testing"
	"time"
)

func TestFleetKeepsTheSoundWith30PercentOfItsCPU(t *testing.T) {
	t.Parallel()
	// A collapse damages a quarter of the sound or more. The limit is a tenth.
	const duration, maxAudioDamageMsPerMinute = 15 * time.Second, 6000
	runFleet(t, *firstSeed, brownoutFleet, func(t *testing.T, f *fleet) {
		start, usedCores := f.Now(), f.measureUsedCores()
		for _, relay := range f.regions[0].servingRelays {
			f.scheduleLimit(&relay.cpu.quota, 0.3*usedCores, 0, duration)
		}
		f.runFor(duration)
		if err := f.checkRecovery(); err != nil {
			t.Error(err)
		}
		t.Log(f.describeExperience(start, duration))
		if totals := f.sumExperience(start, duration); totals.AudioDamageMsPerMinute() > maxAudioDamageMsPerMinute {
			t.Errorf("expected at most %d ms of audio damaged per minute", maxAudioDamageMsPerMinute)
		}
	})
}
