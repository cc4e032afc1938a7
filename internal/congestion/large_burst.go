package congestion

import (
	"time"

	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// A large burst saves sends, and needs a link whose buffer holds it. journal/bundles.md has the measurements.
const (
	// A large burst takes at most largeBurstDuration of the link.
	largeBurstDuration = 64 * time.Millisecond
	minLargeBurstSize  = MaxBurstPackets * udpio.MaxDatagramSize
	// maxLargeBurstSize is what one GSO send holds.
	maxLargeBurstSize = 44 * udpio.LargeDatagramSize
	// A full buffer drops the rest of a burst. Random loss seldom takes overflowRunLength packets in a row.
	overflowRunLength = 3
	// A shared queue that is full drops whole bursts, which count as one run each and so are a weak signal. After
	// heavyRunLength losses in a row, the sender needs small bursts for heavyLossMemory, which covers the next keyframe. Beside a
	// short queue, that run also scores as the two runs that small bursts would have lost.
	heavyRunLength  = 8
	heavyRunScore   = 4
	heavyLossMemory = usualGOP + 500*time.Millisecond
	// A burst of probedBurstShare of the limit that arrives raises the limit: by largeBurstStartFactor until the first
	// overflow, and then so slowly that it takes 36 bursts to undo one.
	probedBurstShare       = 0.7
	largeBurstStartFactor  = 1.3
	largeBurstGrowthFactor = 1.008
)

// burstMeter follows the bursts of reported packets, and learns how large one may be.
type burstMeter struct {
	// limit is in bytes. It is 0 unless the sender uses large bursts.
	limit float32
	// The latest burst has had byteCount bytes, and ends in runLength losses that began at runStart bytes.
	byteCount, runStart int32
	runLength           uint8
	// isLimited is true once a burst has overflowed, and isSettled once the latest burst has changed the limit.
	isLimited, isSettled bool
	// heavyLossEndTime is heavyLossMemory after the latest run of heavyRunLength.
	heavyLossEndTime time.Duration
	isInHeavyRun     bool
}

// addPacket takes packets in the order in which they were sent.
func (m *burstMeter) addPacket(packet Packet, startsBurst, isLost bool) {
	if startsBurst {
		if !m.isSettled && m.runLength == 0 && float32(m.byteCount) >= probedBurstShare*m.limit {
			factor := float32(largeBurstStartFactor)
			if m.isLimited {
				factor = largeBurstGrowthFactor
			}
			m.limit = min(factor*m.limit, maxLargeBurstSize)
		}
		m.byteCount, m.runLength, m.isSettled = 0, 0, false
	}
	if !isLost {
		m.runLength, m.isInHeavyRun = 0, false
	} else if m.runLength++; m.runLength == 1 {
		m.runStart = m.byteCount
	}
	m.byteCount += int32(packet.Size)
	if m.runLength == heavyRunLength && m.limit > 0 && packet.SendTime >= m.heavyLossEndTime {
		m.heavyLossEndTime, m.isInHeavyRun = packet.SendTime+heavyLossMemory, true
	}
	// A run from the burst's start is an outage.
	if m.runLength >= overflowRunLength && m.runStart > 0 && m.byteCount > minLargeBurstSize && !m.isSettled && m.limit > 0 {
		m.limit = max(min(float32(m.runStart), overflowFactor*m.limit), minLargeBurstSize)
		m.isLimited, m.isSettled = true, true
	}
}

// NeedsSmallBursts reports whether the path is congested, may be about to show that, or has a queue that other flows fill.
func (e *Estimator) NeedsSmallBursts(now time.Duration) bool {
	return e.IsCongested(now) || e.isQueueShared || now < e.bursts.heavyLossEndTime
}

// LargeBurstSize returns a size in bytes of at least BurstSize, which grows for as long as the link's buffer holds it.
// followsBurst says that an earlier burst may still be in that buffer.
func (e *Estimator) LargeBurstSize(now time.Duration, followsBurst bool) int {
	e.bursts.limit = max(e.bursts.limit, minLargeBurstSize)
	if e.HasShallowBuffer() || e.NeedsSmallBursts(now) {
		return e.BurstSize()
	}
	duration := largeBurstDuration
	if followsBurst {
		duration /= 2
	}
	return max(e.BurstSize(), int(min(float64(e.bursts.limit), e.Capacity()*duration.Seconds())))
}

// measureOwnDelay returns how long the latest packet has queued behind its own burst. With large bursts, that delay
// would pass for congestion.
func (e *Estimator) measureOwnDelay() time.Duration {
	if e.bursts.limit == 0 || e.NeedsSmallBursts(e.lastSendTime) {
		return 0
	}
	return min(time.Duration(float64(e.bursts.byteCount)/e.capacity*float64(time.Second)), largeBurstDuration)
}

// isFullQueueShared reports whether other flows explain a heavy run that the latest arrival has ended. previousDelay is
// the queue delay before the run. The sender's own start, a slow link and a longer route do not count.
func (e *Estimator) isFullQueueShared(previousDelay time.Duration) bool {
	return max(previousDelay, e.queueDelay) >= emptyQueueDelay && e.queueDelay < busyQueueDelay &&
		e.limit.age >= startDuration && e.capacity >= e.probeLimit
}
