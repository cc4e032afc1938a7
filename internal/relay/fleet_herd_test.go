package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// checkHerdRecovery crashes a relay that has all viewers. The other one has speedFactor times the CPU time that they
// used. The limit is that of scenarios/crash-herd.toml.
func checkHerdRecovery(t *testing.T, speedFactor float64) (err error) {
	const herdRecoveryLimit = 2 * time.Second
	runFleet(t, *firstSeed, fleetSize{relayCounts: [2]int{2, 0}}, func(t *testing.T, f *fleet) {
		region := f.regions[0]
		crashed, survivor := region.servingRelays[0], region.servingRelays[1]
		survivor.killProcess()
		f.runFor(10 * time.Second)
		for range 24 {
			f.addViewer(region)
			f.runFor(100 * time.Millisecond)
		}
		f.runFor(2 * time.Second)
		survivor.startProcess()
		f.runFor(5 * time.Second)
		survivor.cpu.speed = speedFactor * crashed.usage.usedCores
		crashed.killProcess()
		deadline := sinceUnixEpoch(f.Now()) + herdRecoveryLimit
		f.runFor(2 * herdRecoveryLimit)
		// Stalls would include the slower playback by which a player refills its buffer.
		isLateFreeze := func(impairment experience.Impairment) bool {
			return impairment.Cause == experience.Frozen && impairment.End > deadline
		}
		lateCount := 0
		for _, v := range f.viewers {
			v.leave()
			if slices.ContainsFunc(v.result.Impairments, isLateFreeze) {
				lateCount++
			}
		}
		if lateCount > 0 {
			err = fmt.Errorf("%d of %d viewers were frozen over %v after the crash", lateCount, len(f.viewers), herdRecoveryLimit)
		}
	})
	return err
}

func TestKnownIssueSlowHerdWithLittleSpareCPU(t *testing.T) {
	t.Parallel()
	testtool.ExpectFailure(t, "slow recovery of a herd with little spare CPU time", checkHerdRecovery(t, 1.4))
}

func TestHerdRecoversWithSpareCPU(t *testing.T) {
	t.Parallel()
	if err := checkHerdRecovery(t, 5); err != nil {
		t.Error(err)
	}
}
