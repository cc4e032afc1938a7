package replicated

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/support/periodic"
)

// ClockTolerance is the largest difference at which an issuer's clock counts as equal to the region's.
const ClockTolerance = 2 * time.Second

// clockSampleLifetime lets a sample outlast a partition. A clock with an error of 100 ppm drifts by 60 ms in that time.
const clockSampleLifetime = 10 * time.Minute

// clockPrecision exceeds the width of a sample that no pause has delayed.
const clockPrecision = 500 * time.Millisecond

// clockSample bounds a store's wall clock at receiveTime. The store read its clock between the request and the
// response, and either may have been delayed for any duration, so a delay widens the bounds and never moves them.
type clockSample struct {
	earliest, latest time.Time
	receiveTime      time.Time
}

// advanceTo returns the bounds at now, which is a reading of the monotonic clock.
func (s clockSample) advanceTo(now time.Time) clockSample {
	elapsed := now.Sub(s.receiveTime)
	return clockSample{s.earliest.Add(elapsed), s.latest.Add(elapsed), now}
}

// clampTime returns the time within the bounds that is closest to wallTime.
func (s clockSample) clampTime(wallTime time.Time) time.Time {
	switch {
	case wallTime.Before(s.earliest):
		return s.earliest
	case wallTime.After(s.latest):
		return s.latest
	default:
		return wallTime
	}
}

// storeClocks holds the latest sample of each store. Each frame of an origin reads them, so they are copied on write.
type storeClocks struct {
	samples atomic.Pointer[[]clockSample]
	median  atomic.Pointer[medianBounds]
	// mutex guards addresses, which has the store of each sample.
	mutex     sync.Mutex
	addresses []string
}

func (c *storeClocks) loadSamples() []clockSample {
	if samples := c.samples.Load(); samples != nil {
		return *samples
	}
	return nil
}

// recordSample narrows the store's bounds, or replaces them if its clock has stepped or drifted out of them.
func (c *storeClocks) recordSample(address string, state sourceState) {
	sample := clockSample{state.Time, state.Time.Add(state.receiveTime.Sub(state.minReadTime)), state.receiveTime}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	samples := slices.Clone(c.loadSamples())
	if index := slices.Index(c.addresses, address); index < 0 {
		c.addresses, samples = append(c.addresses, address), append(samples, sample)
	} else {
		previous := samples[index].advanceTo(sample.receiveTime)
		if !previous.earliest.After(sample.latest) && !previous.latest.Before(sample.earliest) {
			sample.earliest, sample.latest = previous.clampTime(sample.earliest), previous.clampTime(sample.latest)
		}
		samples[index] = sample
	}
	c.samples.Store(&samples)
}

// listSamples returns the current bounds of each store that has answered within clockSampleLifetime.
func (c *storeClocks) listSamples() []clockSample {
	return advanceSamples(c.samples.Load(), time.Now())
}

func advanceSamples(samples *[]clockSample, now time.Time) (current []clockSample) {
	if samples == nil {
		return nil
	}
	for _, sample := range *samples {
		if now.Sub(sample.receiveTime) < clockSampleLifetime {
			current = append(current, sample.advanceTo(now))
		}
	}
	return current
}

// medianBounds are the medians of the bounds in samples. The median of several clamped times is the time clamped to these.
type medianBounds struct {
	clockSample
	samples *[]clockSample
	count   int
}

// loadMedian computes the bounds at most once a second and for each new sample, because a relay needs them for each frame.
func (c *storeClocks) loadMedian(now time.Time) *medianBounds {
	median, samples := c.median.Load(), c.samples.Load()
	if median != nil && median.samples == samples && now.Sub(median.receiveTime) < time.Second {
		return median
	}
	current := advanceSamples(samples, now)
	median = &medianBounds{clockSample{receiveTime: now}, samples, len(current)}
	if len(current) > 0 {
		slices.SortFunc(current, func(a, b clockSample) int { return a.earliest.Compare(b.earliest) })
		median.earliest = current[(len(current)-1)/2].earliest
		slices.SortFunc(current, func(a, b clockSample) int { return a.latest.Compare(b.latest) })
		median.latest = current[len(current)/2].latest
	}
	c.median.Store(median)
	return median
}

// correctTime returns the median of the stores' clocks, each taken as close to the node's wallTime as its bounds
// allow. The node's clock breaks a tie, and a single store does not overrule it.
func (l *Log[K, E]) correctTime(wallTime time.Time) time.Time {
	now := time.Now()
	if median := l.clocks.loadMedian(now); median.count >= l.QuorumSize() {
		return median.advanceTo(now).clampTime(wallTime)
	}
	return wallTime
}

// HasStoreClocks reports whether RegionTime rests on the clocks of a majority of the stores. It takes no lock.
func (l *Log[K, E]) HasStoreClocks() bool { return len(l.clocks.listSamples()) >= l.QuorumSize() }

// hasPreciseStoreClocks is like HasStoreClocks, but omits each wide sample that would move the node's time to a bound.
func (l *Log[K, E]) hasPreciseStoreClocks() bool {
	samples, wallTime := l.clocks.listSamples(), l.options.GetWallTime()
	return len(slices.DeleteFunc(samples, func(sample clockSample) bool {
		return sample.latest.Sub(sample.earliest) > clockPrecision && sample.clampTime(wallTime).Sub(wallTime).Abs() > clockPrecision
	})) >= l.QuorumSize()
}

// WaitForStoreClocks returns nil once hasPreciseStoreClocks is true, or ErrNoQuorum when ctx ends.
func (l *Log[K, E]) WaitForStoreClocks(ctx context.Context) error {
	for ; !l.hasPreciseStoreClocks(); periodic.Sleep(ctx, minRetryDelay) {
		if ctx.Err() != nil {
			return ErrNoQuorum
		}
	}
	return nil
}

// ClockOffset returns how far the node's wall clock is ahead of RegionTime.
func (l *Log[K, E]) ClockOffset() time.Duration {
	now := l.options.GetWallTime()
	return now.Sub(l.correctTime(now))
}

// RegionTime returns the time for a new entry: the node's, unless the stores' clocks contradict it. It takes no lock.
func (l *Log[K, E]) RegionTime() time.Time { return l.correctTime(l.options.GetWallTime()) }

// earliestTime returns the time of the slowest clock, so that no fast clock expires an entry.
func (l *Log[K, E]) earliestTime() time.Time {
	times := []time.Time{l.options.GetWallTime()}
	for _, sample := range l.clocks.listSamples() {
		times = append(times, sample.earliest)
	}
	return slices.MinFunc(times, time.Time.Compare)
}
