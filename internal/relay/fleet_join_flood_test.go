package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
)

// TestFleetPlaysThroughJoinFlood offers a relay more joins than its core serves. Each joiner leaves after its first frame.
func TestFleetPlaysThroughJoinFlood(t *testing.T) {
	t.Parallel()
	const (
		duration, tapInterval, giveUpTimeout = 8 * time.Second, 16 * time.Millisecond, time.Second
		playingCount, maxImpairedPercent     = 8, 2
	)
	runFleet(t, *firstSeed, fleetSize{relayCounts: [2]int{1, 0}}, func(t *testing.T, f *fleet) {
		region := f.regions[0]
		for range playingCount {
			f.addViewer(region)
			f.runFor(100 * time.Millisecond)
		}
		f.runFor(10 * time.Second)
		cpu := &region.servingRelays[0].cpu
		start, usedTime, servedCount := sinceUnixEpoch(f.Now()), cpu.usedTime, 0
		var joiners []*fleetViewer
		for range duration / tapInterval {
			joiners = append(joiners, f.addViewer(region))
			f.ScheduleEvent(giveUpTimeout, joiners[len(joiners)-1].leave)
			f.runFor(tapInterval)
			joiners = slices.DeleteFunc(joiners, func(v *fleetViewer) bool {
				if v.engine.GetStatistics().FirstFrameTime != 0 {
					servedCount++
					v.leave()
				}
				return v.hasLeft()
			})
		}
		var totals experience.Totals
		for _, v := range f.viewers[:playingCount] {
			v.leave()
			totals.AddResult(v.result, experience.Interval{Start: start, End: start + duration}, nil)
		}
		busyShare, tapCount := float64(cpu.usedTime-usedTime)/float64(duration), len(f.viewers)-playingCount
		t.Logf("busy share %.2f, %d of %d taps served, %.1f%% of the playing viewers' seconds impaired",
			busyShare, servedCount, tapCount, totals.ImpairedPercent())
		if busyShare < 0.9 || servedCount < tapCount/5 || totals.ImpairedPercent() > maxImpairedPercent {
			t.Errorf("expected a busy share of at least 0.9, a fifth of the taps served, and at most %d%% impaired", maxImpairedPercent)
		}
	})
}
