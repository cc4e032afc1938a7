package replicated

import (
	"slices"
	"time"
)

// ClockTolerance is the largest difference at which two clocks count as equal. It covers the delay of a
// response on a busy node.
const ClockTolerance = 2 * time.Second

// listStoreTimes returns the current wall time of each store that the node follows.
func (l *Log[K, E]) listStoreTimes() (times []time.Time) {
	for _, value := range l.stores.states.Range {
		if state := value.(sourceState); !state.Time.IsZero() {
			times = append(times, state.Time.Add(time.Since(state.receiveTime)))
		}
	}
	return times
}

// ClockOffset returns how far the node's wall clock is ahead of the median of the stores' clocks. The node's
// own clock breaks a tie, so the offset is zero without a store.
func (l *Log[K, E]) ClockOffset() time.Duration {
	now := l.options.GetWallTime()
	times := l.listStoreTimes()
	if len(times)%2 == 0 {
		times = append(times, now)
	}
	slices.SortFunc(times, time.Time.Compare)
	return now.Sub(times[len(times)/2])
}

// RegionTime returns the time for a new entry: the node's, unless the stores' clocks contradict it.
func (l *Log[K, E]) RegionTime() time.Time {
	now := l.options.GetWallTime()
	if offset := l.ClockOffset(); offset.Abs() > ClockTolerance {
		return now.Add(-offset)
	}
	return now
}

// earliestTime returns the time of the slowest clock, so that no fast clock expires an entry.
func (l *Log[K, E]) earliestTime() time.Time {
	return slices.MinFunc(append(l.listStoreTimes(), l.options.GetWallTime()), time.Time.Compare)
}
