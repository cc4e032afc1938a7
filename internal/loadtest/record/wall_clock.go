package record

import (
	"cmp"
	"slices"
	"time"
)

// WallClockSample relates the monotonic clock of the records to the wall clock of the stores' histories.
type WallClockSample struct {
	Time time.Duration
	// Drift is how much the wall clock has gained on the monotonic clock since Run.StartTime was computed.
	Drift time.Duration
}

// findLatestWallTime returns the latest time that the wall clock can have shown at offset: a step can have occurred
// at any time between two samples.
func (r *Run) findLatestWallTime(offset time.Duration) time.Time {
	samples := r.WallClockSamples
	if len(samples) == 0 {
		return r.StartTime.Add(offset)
	}
	index, _ := slices.BinarySearchFunc(samples, offset, func(sample WallClockSample, target time.Duration) int {
		return cmp.Compare(sample.Time, target)
	})
	previous, next := samples[max(index-1, 0)], samples[min(index, len(samples)-1)]
	return r.StartTime.Add(offset + max(previous.Drift, next.Drift))
}
