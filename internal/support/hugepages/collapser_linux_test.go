package hugepages

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// simulatedLoad lasts for duration. Its counts are per second.
type simulatedLoad struct {
	duration                      time.Duration
	cores                         float64
	newSessionCount, memoryGrowth uint64
}

// countCollapses returns the number of collapses that began during each load. A pass takes about 2 s.
func countCollapses(t *testing.T, loads ...simulatedLoad) []int {
	counts := make([]int, len(loads))
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		// replayLoads returns the totals so far, and the index of the present load.
		replayLoads := func() (total activity, index int) {
			total.memorySize = 100 << 20
			for remaining := time.Since(startTime); ; index++ {
				load := loads[index]
				elapsed := min(remaining, load.duration)
				total.cpuTime += time.Duration(load.cores * float64(elapsed))
				total.newSessionCount += uint64(float64(load.newSessionCount) * elapsed.Seconds())
				total.memorySize += uint64(float64(load.memoryGrowth) * elapsed.Seconds())
				if remaining -= load.duration; remaining < 0 || index == len(loads)-1 {
					return total, index
				}
			}
		}
		var duration time.Duration
		for _, load := range loads {
			duration += load.duration
		}
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		c := collapser{
			readActivity: func() activity { total, _ := replayLoads(); return total },
			listRanges:   func() []uintptr { return make([]uintptr, 20) },
			collapseRange: func(uintptr) {
				_, index := replayLoads()
				counts[index]++
				time.Sleep(5 * time.Millisecond)
			},
		}
		c.run(ctx)
	})
	return counts
}

func TestCollapsesWaitForASteadyLoad(t *testing.T) {
	// The first pass is in progress when steady ends.
	steady := simulatedLoad{duration: collapseInterval + time.Second, cores: 0.5, newSessionCount: 20}
	for name, load := range map[string]simulatedLoad{
		"herd":   {duration: 12 * time.Second, cores: 1, newSessionCount: 1000},
		"growth": {duration: 12 * time.Second, cores: 0.5, memoryGrowth: 1 << 30},
	} {
		counts := countCollapses(t, steady, load, steady)
		if counts[0] == 0 || counts[1] > 1 || counts[2] == 0 {
			t.Errorf("collapses before, during and after the %s = %v, expected some, at most 1, and some", name, counts)
		}
	}
	if counts := countCollapses(t, simulatedLoad{duration: time.Minute, cores: 0.01}); counts[0] != 0 {
		t.Errorf("collapses of an idle process = %d, expected 0", counts[0])
	}
}
