package receiver

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/playout"
)

const (
	// minQueueDelay exceeds a sender's batch and the jitter of a mobile link.
	minQueueDelay = 200 * time.Millisecond
	// After a late frame of the host or a retransmission, the late frames arrive at once. A slow link spreads them over
	// minQueueDuration.
	minQueueDuration = 300 * time.Millisecond
	// queueMemory is several GOPs, because a slow link may queue only at keyframes.
	queueMemory = 10 * time.Second
	// baseDelayDivisor makes the base delay follow a lasting rise by 1 ms in each 20 ms.
	baseDelayDivisor = 20
)

// queueDetector notices frames that arrive later after their capture than the earlier frames of their kind did.
type queueDetector struct {
	// baseDelays include the offset between the two clocks. Each applies at its updateTimes, which is 0 before a frame.
	baseDelays, updateTimes [playout.KindCount]time.Duration
	// lateTimes are the starts of the present series of late frames, or 0.
	lateTimes    [playout.KindCount]time.Duration
	queueEndTime time.Duration
}

// startPath keeps the backlog of an outage from counting as a queue.
func (d *queueDetector) startPath() { clear(d.updateTimes[:]) }

func (d *queueDetector) recordFrame(now time.Duration, kind int, captureTime time.Duration) {
	delay := now - captureTime
	baseDelay := d.baseDelays[kind] + (now-d.updateTimes[kind])/baseDelayDivisor
	if d.updateTimes[kind] == 0 || delay < baseDelay {
		baseDelay = delay
	}
	switch {
	case delay-baseDelay <= minQueueDelay:
		d.lateTimes[kind] = 0
	case d.lateTimes[kind] == 0:
		d.lateTimes[kind] = now
	case now-d.lateTimes[kind] >= minQueueDuration:
		d.queueEndTime = now + queueMemory
	}
	d.baseDelays[kind], d.updateTimes[kind] = baseDelay, now
}

// HasQueued reports whether frames have recently waited on their way, as they do on a link that is too slow.
func (r *Receiver) HasQueued() bool { return r.lastTime < r.queueing.queueEndTime }
