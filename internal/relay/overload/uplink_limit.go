package overload

import (
	"cmp"
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
)

// journal/full-uplink.md has the measurements behind these values.
const (
	// overflowLossShare exceeds the mean random loss of any audience. Each sender's congestion control handles less.
	overflowLossShare = 0.08
	// From suspectLossShare, the shards sample in each maintenance interval, and a viewer counts as lossy for
	// lossMemory, which covers two reports.
	suspectLossShare = overflowLossShare / 2
	lossMemory       = 2 * congestion.MaxReportInterval

	// arrivalShare corrects the first measurement, for which the losses have brought reports forward.
	arrivalShare = 0.95
	// limitDelay is the time until the reports cover only packets that were sent under a new limit.
	limitDelay = 350 * time.Millisecond
	// A limit is corrected for onsetDuration, which reaches the next keyframe. One that stayed below the only rendition
	// would impair all viewers.
	onsetDuration = 2500 * time.Millisecond
	// limitGrowthRate is the share by which the limit grows each second. It ends at maxLimitGain times the demand.
	limitGrowthRate = 0.2
	maxLimitGain    = 3
	// minLimitDecrease bounds the harm of an outage that passes for an overflow.
	minLimitDecrease = 0.5
	// minSpeed leaves room for the audio of any rendition.
	minSpeed = 0.25
)

// delivery is what viewers' reports have covered, in bits per second.
type delivery struct{ arrivedBitrate, lostBitrate float64 }

// measureDelivery returns the zero value if the path has started over since previous.
func measureDelivery(previous, latest congestion.Delivery, duration time.Duration) delivery {
	if latest.ArrivedByteCount < previous.ArrivedByteCount || latest.LostByteCount < previous.LostByteCount {
		return delivery{}
	}
	return delivery{
		arrivedBitrate: 8 * float64(latest.ArrivedByteCount-previous.ArrivedByteCount) / duration.Seconds(),
		lostBitrate:    8 * float64(latest.LostByteCount-previous.LostByteCount) / duration.Seconds(),
	}
}

func (d *delivery) add(other delivery) {
	d.arrivedBitrate += other.arrivedBitrate
	d.lostBitrate += other.lostBitrate
}

func (d *delivery) hasLossShareAbove(share float64) bool {
	return d.lostBitrate > share*(d.arrivedBitrate+d.lostBitrate)
}

// uplinkLimit caps the total sending rate at what an overflowing uplink delivers. The senders' separate controllers
// need two seconds for that, because each sees only its own losses. They take over as the limit grows.
type uplinkLimit struct {
	// bitrate is 0 without a limit. It was first set at startTime, and last at setTime.
	bitrate            float64
	startTime, setTime time.Time
	// overflow is the mean over overflowDuration, in which the loss has averaged more than overflowLossShare.
	overflow         delivery
	overflowDuration time.Duration
}

func (l *uplinkLimit) update(now time.Time, total *Sample, isFull bool) {
	if l.bitrate == 0 {
		l.startTime = now
	}
	l.measureOverflow(now, total)
	presentBitrate := total.convertToBitrate(total.unsuspendedLoad)
	switch {
	// A keyframe synchronizes the viewers' reports, so a shorter overflow may cover all of them or none.
	case isFull && l.overflowDuration >= congestion.MaxReportInterval:
		minBitrate := minLimitDecrease * min(cmp.Or(l.bitrate, presentBitrate), presentBitrate)
		bitrate := max(arrivalShare*l.overflow.arrivedBitrate, minBitrate, minSpeed*presentBitrate)
		*l = uplinkLimit{bitrate: bitrate, startTime: l.startTime, setTime: now}
	case l.bitrate > maxLimitGain*total.convertToBitrate(total.demand):
		l.bitrate = 0
	default:
		l.bitrate = growCapacity(l.bitrate, limitGrowthRate, total.Duration)
	}
}

func (l *uplinkLimit) measureOverflow(now time.Time, total *Sample) {
	l.overflowDuration += total.Duration
	weight, latest := float64(total.Duration)/float64(max(l.overflowDuration, 1)), total.paths.delivery
	l.overflow.arrivedBitrate += weight * (latest.arrivedBitrate - l.overflow.arrivedBitrate)
	l.overflow.lostBitrate += weight * (latest.lostBitrate - l.overflow.lostBitrate)
	canCorrect := now.Sub(l.setTime) > limitDelay && now.Sub(l.startTime) < onsetDuration
	if !canCorrect || !l.overflow.hasLossShareAbove(overflowLossShare) {
		l.overflow, l.overflowDuration = delivery{}, 0
	}
}

// computeMaxSpeed shares the limit in proportion to the present renditions, so that all playout buffers drain alike.
func (l *uplinkLimit) computeMaxSpeed(total *Sample) float64 {
	return l.bitrate / max(total.convertToBitrate(total.unsuspendedLoad), 1)
}

// convertToBitrate takes a load of all viewers.
func (c *census) convertToBitrate(load int) float64 {
	return float64(load - (baseLoad-congestion.BaseBitrate)*c.viewerCount)
}
