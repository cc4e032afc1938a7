package admission

import (
	"math"
	"sync/atomic"
)

const (
	// New publishers may fill newPublisherLoad of the CPU time and of the cache. The room up to returningPublisherLoad
	// is for the running shows of an origin that has died.
	newPublisherLoad       = 0.65
	returningPublisherLoad = 0.85
	// Fewer than minMeasuredPublishers are a small part of any load, so refusing them cannot help.
	minMeasuredPublishers = 16
	// A load below minMeasuredLoad is mostly fixed costs and handshakes, and says little about the limit.
	minMeasuredLoad = newPublisherLoad / 2
	// publisherSmoothingGain averages samples of 100 ms over about 2 s, which spans a keyframe of every show.
	publisherSmoothingGain = 0.05
	// The gossiped capacity changes only by more than capacityHysteresis.
	capacityHysteresis = 0.1
)

// publisherLimit derives how many publishers like the present ones a relay can take. It compares that number with the
// slots in use, so it also counts the publishers whose media has not begun.
type publisherLimit struct {
	// load and count are smoothed alike. Only recordSample uses them.
	load, count float64
	// fullCount is the number of publishers at a load of 1, or 0 without a measured limit.
	fullCount atomic.Int64
}

// recordSample takes the used share of the scarcest resource, and the publishers that cause it.
func (l *publisherLimit) recordSample(load float64, count, maxCount int) {
	l.load += publisherSmoothingGain * (load - l.load)
	l.count += publisherSmoothingGain * (float64(count) - l.count)
	fullCount := l.count / l.load
	if l.count < minMeasuredPublishers || max(load, l.load) < minMeasuredLoad || fullCount*newPublisherLoad >= float64(maxCount) {
		l.fullCount.Store(0)
	} else if math.Abs(fullCount-float64(l.fullCount.Load())) > capacityHysteresis*fullCount {
		l.fullCount.Store(int64(fullCount))
	}
}

func (l *publisherLimit) computeCapacity(maxLoad float64, maxCount int) int {
	if fullCount := l.fullCount.Load(); fullCount > 0 {
		return min(maxCount, max(minMeasuredPublishers, int(float64(fullCount)*maxLoad)))
	}
	return maxCount
}

// UpdatePublisherCapacity must be called by one goroutine, every 100 ms, with the used share of the CPU time that the shards
// can get. It returns the number of publishers from which the relay refuses new ones.
func (c *Controller) UpdatePublisherCapacity(cpuShare float64) int {
	load := max(cpuShare, c.options.Cascade.GetCacheShare())
	c.publishers.recordSample(load, c.slots[RoleHost].UsedCount(), c.options.MaxHostCount)
	return c.publishers.computeCapacity(newPublisherLoad, c.options.MaxHostCount)
}

func (c *Controller) hasRoomForPublisher(need Need) bool {
	maxLoad := newPublisherLoad
	if need == NeedResume {
		maxLoad = returningPublisherLoad
	}
	return c.slots[RoleHost].UsedCount() < c.publishers.computeCapacity(maxLoad, c.options.MaxHostCount)
}
