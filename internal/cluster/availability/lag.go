package availability

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/support/decay"
)

// A relay's lag is the mean time for which its pauses delay a request that arrives at a random instant. A pause is any
// time in which a shard has work and does not run: throttling, stolen time, or a wait for a core.
// journal/slow-machines.md has the measurements behind these values.
const (
	lagBucketDuration = 100 * time.Millisecond
	// The lag is the higher of two windows' results. The short one finds an onset early, and the long one rarer pauses.
	shortBucketCount = 10
	lagBucketCount   = 30
	// A window's longest pauses count only as long as the pause of rank minPauseCount. One suspension of the process,
	// or two, does not predict another.
	minPauseCount = 3
	// lagHalfLife lets a result outlast its pauses, which often end only because the relay is avoided. Each return of a
	// relay that is still slow delays its share of a second's joins.
	lagHalfLife = 15 * time.Second
	// Results are powers of two milliseconds from minReportedLag to maxReportedLag, so they rarely change.
	minReportedLag = 4 * time.Millisecond
	maxReportedLag = 256 * time.Millisecond

	// MinSlowLag equals a pause of 57 ms in every 100 ms, or of 180 ms in every second.
	MinSlowLag = 16 * time.Millisecond
	// slowLagRatio is two steps of the results, so that rounding separates no relays with equal pauses.
	slowLagRatio = 4
)

// LagMeter measures a relay's lag. It is safe for concurrent use, and the zero value is ready to use.
type LagMeter struct {
	mutex     sync.Mutex
	startTime time.Time
	// pauses holds the longest pause that has ended in each bucket, up to bucket number latestBucket. All shards report
	// a pause of the process, and it counts once.
	pauses       [lagBucketCount]time.Duration
	latestBucket int
	peak         decay.Peak
}

// RecordPause records a pause that has ended at about now.
func (m *LagMeter) RecordPause(now time.Time, pause time.Duration) {
	if pause < minReportedLag {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.startTime.IsZero() {
		m.startTime = now
	}
	bucket := max(int(now.Sub(m.startTime)/lagBucketDuration), m.latestBucket)
	for expired := max(m.latestBucket, bucket-lagBucketCount) + 1; expired <= bucket; expired++ {
		m.pauses[expired%lagBucketCount] = 0
	}
	m.latestBucket = bucket
	m.pauses[bucket%lagBucketCount] = max(m.pauses[bucket%lagBucketCount], pause)
	lag := min(max(m.computeWindowLag(shortBucketCount), m.computeWindowLag(lagBucketCount)), maxReportedLag)
	m.peak = m.peak.SelectHigher(decay.Peak{Value: lag, HalfLife: lagHalfLife, Time: now})
}

// computeWindowLag uses that a pause of length p delays the requests of p seconds by p/2 on average.
func (m *LagMeter) computeWindowLag(bucketCount int) time.Duration {
	sorted := make([]time.Duration, 0, lagBucketCount)
	for age := range bucketCount {
		sorted = append(sorted, m.pauses[(m.latestBucket+lagBucketCount-age)%lagBucketCount])
	}
	slices.Sort(sorted)
	delaySum := 0.0
	for _, pause := range sorted {
		length := float64(min(pause, sorted[bucketCount-minPauseCount]))
		delaySum += length * length / 2
	}
	return time.Duration(delaySum / float64(bucketCount) / float64(lagBucketDuration))
}

// GetLag returns the recent lag, rounded down to a power of two milliseconds, or 0 below minReportedLag.
func (m *LagMeter) GetLag(now time.Time) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	lag := m.peak.ComputeValue(now)
	if lag < minReportedLag {
		return 0
	}
	return time.Millisecond << (bits.Len64(uint64(lag.Milliseconds())) - 1)
}

// ComputeSlowLag returns the lag from which a relay is slow, in a region whose serving relays have lags. At most half of
// those reach it. It sorts lags.
func ComputeSlowLag(lags []time.Duration) time.Duration {
	if len(lags) == 0 {
		return MinSlowLag
	}
	slices.Sort(lags)
	return max(MinSlowLag, slowLagRatio*lags[(len(lags)-1)/2])
}
