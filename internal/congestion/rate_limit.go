package congestion

import (
	"time"

	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// journal/congestion-control.md has the measurements behind these values.
const (
	// Congestion is signalled when the score, a cumulative sum of the losses beyond a tolerated rate, reaches
	// minSignalScore plus signalScorePerLossRate times the background loss rate. The tolerated rate is twice the
	// background plus minToleratedLossRate, which is about what a TCP flow causes at 1 Mbit/s and 80 ms.
	minSignalScore         = 3
	signalScorePerLossRate = 50
	minToleratedLossRate   = 0.02
	// maxBackgroundLossRate keeps the drops of a policer, which come without a queue, from passing as background.
	maxBackgroundLossRate = 0.1
	// A new path is assumed to lose as much as the edge of a cell.
	initialBackgroundLossRate = 0.05
	// A radio fade loses a run of packets. maxScoredRunLength is below minSignalScore, so one run is no signal.
	maxScoredRunLength = 2
	// emptyQueueLossScore is the score of a loss without a queue delay. Other losses score 1.
	emptyQueueLossScore = 0.5

	// decreaseFactor is the inverse of maxPacingGain, so a single signal only ends the probing.
	decreaseFactor = 0.8
	// An overload also limits the rate to deliveryHeadroom times what arrives, which a sender that paces far above its
	// mean would take ten round trips to reach. It is a standing queue, or more lost bytes for each delivered one than
	// TCP flows sustain. After milder signals, that limit would keep a viewer on a low rendition.
	overloadLossRatio = 0.08
	deliveryHeadroom  = maxPacingGain
	deliveryInterval  = 400 * time.Millisecond
	// Losses of under mildLossRate bytes a second in a usualGOP come from the keyframe's burst: they flatten the
	// pacing, but do not take the rendition away. journal/sharing.md has the measurements.
	mildLossRate = 0.05 * megabit
	// A sender that starts behind a full queue takes that queue for the route, and its drops for the background. So
	// at a minimum RTT within these bounds, hiddenQueueLossRatio is congestion whatever the background. A longer RTT
	// more likely comes from a satellite or a slow uplink.
	minHiddenQueueRTT    = 320 * time.Millisecond
	maxHiddenQueueRTT    = 550 * time.Millisecond
	hiddenQueueLossRatio = 0.05
	// Of few packets, two random losses exceed hiddenQueueLossRatio.
	maxRandomLostBytes = 2 * udpio.MaxDatagramSize
	// A route change undoes the signals that its delay has caused, unless there is more loss than routeChangeLossRatio.
	routeChangeLossRatio = 0.01
	// startDuration covers a keyframe and a backlog.
	startDuration = 3 * time.Second
	// congestionMemory spans two keyframes. A show's keyframes reach all viewers at once and so test the limit.
	congestionMemory = 2*usualGOP + 500*time.Millisecond
	// Each second the limit grows by additiveIncrease while the path is congested, which makes shares converge, and
	// afterwards by the share multiplicativeIncrease.
	additiveIncrease       = 0.1 * megabit
	multiplicativeIncrease = 0.3
)

// limitState is what the signals of the last congestionMemory say about the path.
type limitState uint8

const (
	stateClear limitState = iota
	// stateOvershot follows a single signal within startDuration, which the first guess of the capacity explains.
	stateOvershot
	stateCongested
)

// signal is the evidence of congestion in one report.
type signal uint8

const (
	signalNone signal = iota
	signalLoss
	signalStandingQueue
)

// rateLimit is a sender's share of a congested path: additive increase, multiplicative decrease. The capacity
// estimate cannot serve for that, because each of many senders on a fast link measures the whole link.
type rateLimit struct {
	rate                          float64
	age, decreaseTime, updateTime time.Duration
	// reportGapTime is when a report last followed the previous one by more than deliveryInterval.
	reportGapTime time.Duration
	// routeChangeTime is when the minimum RTT was last forgotten.
	routeChangeTime time.Duration
	// background covers the packets that met no queue.
	background lossAverage
	score      float64
	// recent covers deliveryInterval. sustained covers usualGOP, and only the scored losses.
	recent, sustained deliveryWindow
	runLength         uint8
	state             limitState
	signal            signal
}

func newRateLimit() rateLimit {
	return rateLimit{
		rate:       maxPacingGain * maxCapacity,
		background: lossAverage{rate: initialBackgroundLossRate, sampleCount: lossWindow / 8},
	}
}

func (l *rateLimit) recordArrival(packet Packet, metQueue bool) {
	l.runLength = 0
	l.recent.deliveredBytes += float64(packet.Size)
	l.sustained.deliveredBytes += float64(packet.Size)
	if !metQueue {
		l.background.addSample(0)
	}
	if l.score > 0 {
		l.addScore(packet, 0)
	}
}

func (l *rateLimit) recordLoss(packet Packet, metQueue bool) {
	l.recent.lostBytes += float64(packet.Size)
	if l.runLength == maxScoredRunLength {
		return
	}
	l.runLength++
	l.sustained.lostBytes += float64(packet.Size)
	if metQueue {
		l.addScore(packet, 1)
	} else {
		l.background.addSample(1)
		l.addScore(packet, emptyQueueLossScore)
	}
}

// addScore ignores a packet from before the latest decrease, so there is at most one for each round trip.
func (l *rateLimit) addScore(packet Packet, score float64) {
	if packet.SendTime < l.decreaseTime {
		return
	}
	background := min(l.background.rate, maxBackgroundLossRate)
	l.score = max(l.score+score-2*background-minToleratedLossRate, 0)
	if l.score >= minSignalScore+signalScorePerLossRate*background {
		l.signal = signalLoss
	}
}

// finishReport applies the signal, if there is one. pacingRate is what the sender would use without the limit.
func (l *rateLimit) finishReport(now, rtt time.Duration, pacingRate, minRate float64) {
	elapsed := min(now-l.updateTime, deliveryInterval)
	if l.age > 0 && now-l.updateTime > deliveryInterval {
		l.reportGapTime = now
	}
	l.updateTime = now
	l.age += elapsed
	l.recent.duration += elapsed
	l.sustained.duration += elapsed
	if now-l.decreaseTime >= congestionMemory {
		l.state = stateClear
	}
	switch {
	case l.signal != signalNone:
		l.decreaseRate(now, pacingRate, minRate)
	case l.hasHiddenQueue(now, rtt) && now-l.decreaseTime > deliveryInterval:
		l.rate, l.state, l.decreaseTime = max(l.sustainedLimit(), minRate), stateCongested, now
	case l.state == stateCongested:
		l.rate += additiveIncrease * elapsed.Seconds()
	default:
		increase := max(additiveIncrease, multiplicativeIncrease*l.rate)
		l.rate = min(l.rate+increase*elapsed.Seconds(), maxPacingGain*maxCapacity)
	}
	l.recent.shorten(deliveryInterval)
	l.sustained.shorten(usualGOP)
}

// hasHiddenQueue requires regular reports, because rtt includes the time for which a stalled sender has not read them.
// Just after a route change, rtt may include the sender's own queue.
func (l *rateLimit) hasHiddenQueue(now, rtt time.Duration) bool {
	measuredDuration := min(l.age, now-l.reportGapTime, now-l.routeChangeTime)
	return rtt > minHiddenQueueRTT && rtt < maxHiddenQueueRTT && measuredDuration > usualGOP/2 &&
		l.sustained.lostBytes > maxRandomLostBytes && l.sustained.hasLossRatioAbove(hiddenQueueLossRatio)
}

func (l *rateLimit) sustainedLimit() float64 {
	return min(l.rate, deliveryHeadroom*l.sustained.deliveryRate())
}

func (l *rateLimit) decreaseRate(now time.Duration, pacingRate, minRate float64) {
	if l.state == stateClear && l.age < startDuration {
		l.state = stateOvershot
	} else {
		l.state = stateCongested
	}
	rate := decreaseFactor * min(l.rate, pacingRate)
	isOverloaded := l.signal == signalStandingQueue || l.recent.hasLossRatioAbove(overloadLossRatio)
	if l.state == stateCongested && isOverloaded {
		rate = min(rate, deliveryHeadroom*l.recent.deliveryRate())
	}
	if l.signal == signalLoss && l.sustained.lostBytes < mildLossRate*l.sustained.duration.Seconds() {
		rate = max(rate, l.sustainedLimit())
	}
	l.rate = max(rate, minRate)
	l.decreaseTime = now
	l.score = 0
	l.signal = signalNone
}
