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
	// The shards also sample that often from twice the mean share of usualLossDuration, plus minLossRise.
	usualLossDuration = 10 * time.Second
	minLossRise       = 0.01

	// arrivalShare corrects the first measurement, for which the losses have brought reports forward.
	arrivalShare = 0.95
	// limitDelay is the time until the reports cover only packets that were sent under a new limit.
	limitDelay = 350 * time.Millisecond
	// A limit is corrected for onsetDuration, which reaches the next keyframe. One that stayed below the only rendition
	// would impair all viewers.
	onsetDuration = 2500 * time.Millisecond
	// Later, only heavyLossShare corrects it. The senders' memories of the onset end together, and all then speed up.
	heavyLossShare = 1.5 * overflowLossShare
	// limitGrowthRate is the share by which the limit grows each second. It ends at maxLimitGain times the demand, once
	// the uplink is no longer full.
	limitGrowthRate = 0.2
	maxLimitGain    = 3
	// While the uplink is full, sends of maxBurstGain times its rate bring the limit back to burstLimitGain
	// times that. The losses would show the same burst half a second later.
	maxBurstGain, burstLimitGain = 1.2, 1.15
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

func (d *delivery) moveToward(other delivery, weight float64) {
	d.arrivedBitrate += weight * (other.arrivedBitrate - d.arrivedBitrate)
	d.lostBitrate += weight * (other.lostBitrate - d.lostBitrate)
}

func (d *delivery) hasLossShareAbove(share float64) bool {
	return d.lostBitrate > share*(d.arrivedBitrate+d.lostBitrate)
}

// lossMonitor notices a loss that may be the start of an overflow.
type lossMonitor struct {
	usual     delivery
	isSuspect bool
}

func (m *lossMonitor) update(latest delivery, duration time.Duration) {
	usualShare := m.usual.lostBitrate / max(m.usual.arrivedBitrate+m.usual.lostBitrate, 1)
	m.isSuspect = latest.hasLossShareAbove(min(2*usualShare+minLossRise, suspectLossShare))
	m.usual.moveToward(latest, min(float64(duration)/float64(usualLossDuration), 1))
}

// uplinkLimit caps the total sending rate at what an overflowing uplink delivers. The senders' separate controllers
// need two seconds for that, because each sees only its own losses. They take over as the limit grows.
type uplinkLimit struct {
	// bitrate is 0 without a limit. It was first set at startTime, and last at setTime, to setBitrate.
	bitrate, setBitrate float64
	startTime, setTime  time.Time
	// overflow is the mean over overflowDuration, in which the loss has averaged more than overflowLossShare.
	// sentBitrate covers the same time.
	overflow         delivery
	sentBitrate      float64
	overflowDuration time.Duration
}

func (l *uplinkLimit) update(now time.Time, total *Sample, isFull bool, usual delivery) {
	if l.bitrate == 0 {
		l.startTime = now
	}
	l.measureOverflow(now, total)
	presentBitrate := total.convertToBitrate(total.unsuspendedLoad)
	linkBitrate := max(l.setBitrate/arrivalShare, usual.arrivedBitrate)
	isStillFull := isFull && l.bitrate > 0 && now.Sub(l.setTime) < uplinkMemory
	switch {
	// A keyframe synchronizes the viewers' reports, so a shorter overflow may cover all of them or none.
	case isFull && l.overflowDuration >= congestion.MaxReportInterval:
		minBitrate := minLimitDecrease * min(cmp.Or(l.bitrate, presentBitrate), presentBitrate)
		bitrate := max(arrivalShare*l.estimateLinkBitrate(), minBitrate, minSpeed*presentBitrate)
		*l = uplinkLimit{bitrate: bitrate, setBitrate: bitrate, startTime: l.startTime, setTime: now}
	case isStillFull && total.sentBitrate > maxBurstGain*linkBitrate:
		l.bitrate = min(growCapacity(l.bitrate, limitGrowthRate, total.Duration), burstLimitGain*linkBitrate)
	case l.bitrate > maxLimitGain*total.convertToBitrate(total.demand):
		if !isStillFull {
			l.bitrate = 0
		}
	default:
		l.bitrate = growCapacity(l.bitrate, limitGrowthRate, total.Duration)
	}
}

func (l *uplinkLimit) measureOverflow(now time.Time, total *Sample) {
	l.overflowDuration += total.Duration
	weight := float64(total.Duration) / float64(max(l.overflowDuration, 1))
	l.overflow.moveToward(total.paths.delivery, weight)
	l.sentBitrate += weight * (total.sentBitrate - l.sentBitrate)
	minLossShare := overflowLossShare
	if now.Sub(l.startTime) >= onsetDuration {
		minLossShare = heavyLossShare
	}
	if now.Sub(l.setTime) <= limitDelay || !l.overflow.hasLossShareAbove(minLossShare) {
		l.overflow, l.overflowDuration = delivery{}, 0
	}
}

// estimateLinkBitrate requires an overflow. Reports that come in a burst overstate the arrivals, but not their share.
func (l *uplinkLimit) estimateLinkBitrate() float64 {
	arrivedBitrate := l.overflow.arrivedBitrate
	return arrivedBitrate * min(l.sentBitrate/(arrivedBitrate+l.overflow.lostBitrate), 1)
}

// computeMaxSpeed shares the limit in proportion to the present renditions, so that all playout buffers drain alike.
func (l *uplinkLimit) computeMaxSpeed(total *Sample) float64 {
	return l.bitrate / max(total.convertToBitrate(total.unsuspendedLoad), 1)
}

// convertToBitrate takes a load of all viewers.
func (c *census) convertToBitrate(load int) float64 {
	return float64(load - (baseLoad-congestion.BaseBitrate)*c.viewerCount)
}
