package relaylink

import "time"

const (
	// measurementInterval holds two acknowledgements.
	measurementInterval = 2 * keepaliveInterval
	// maxMeasurementWeight keeps one interval, however long, from making a link congested.
	maxMeasurementWeight = 3 * keepaliveInterval
	// overloadLossRatio is the loss from which a path with a queue is overloaded. A full buffer delays every packet that
	// it does not drop, so loss without minFullBufferDelay is random.
	overloadLossRatio  = 0.15
	minFullBufferDelay = 8 * time.Millisecond
	// maxRandomLossRatio is the loss from which a path without a queue is overloaded too, as behind a policer.
	// Retransmissions add to a full bottleneck's load, so there the loss grows until it passes any threshold.
	maxRandomLossRatio = 0.55
	// minExcessLoss is the number of losses beyond overloadLossRatio which random loss of 10% reaches once in 10,000
	// tries.
	minExcessLoss = 8
	// lossRatioWindow is the number of packets over which lossRatio is a mean: one second of one show.
	lossRatioWindow = 200
	// overloadDelay is the queueing delay from which a growing queue is an overload, where buffers are deep.
	overloadDelay = 2 * queueDelay
	// queueDelay and queueLossRatio are the early signs of an overload. queueDelay exceeds the wake intervals of both
	// relays, and the ratio counts from minQueueLossCount losses.
	queueDelay        = 30 * time.Millisecond
	queueLossRatio    = 0.05
	minQueueLossCount = 3
	// minDrain is the decrease of the queueing delay in one interval that counts as a drain: 5% of the capacity.
	minDrain = measurementInterval / 20
)

// signal is what one interval says about the path.
type signal uint8

const (
	signalNone signal = iota
	// signalQueue is a standing queue or moderate loss. A longer route or random loss gives it too.
	signalQueue
	// signalDrain is a queue that has become shorter.
	signalDrain
	// signalLongQueue and signalHeavyLoss are an overload: the path does not carry what the links send.
	signalLongQueue
	signalHeavyLoss
)

type measurement struct {
	signal   signal
	duration time.Duration
	// deliveredRate is in bytes per second.
	deliveredRate float64
	// transit is the interval's lowest, and baseTransit that of an empty queue.
	transit, baseTransit time.Duration
}

// intervalTotals describes the packets that were resolved in one interval.
type intervalTotals struct {
	packetCount, lostCount, deliveredSize int
	minTransit                            time.Duration
	hasTransit                            bool
}

// congestionDetector turns transit times and losses into one signal per measurementInterval.
type congestionDetector struct {
	startTime time.Time
	totals    intervalTotals

	baseTransit baseTransitFilter
	randomLoss  randomLossEstimator
	// peakDelay is the highest queueing delay since it was last below overloadDelay.
	peakDelay, previousDelay time.Duration
	// excessLoss is the cumulative sum (CUSUM) of the losses beyond the ratio that means an overload.
	excessLoss float64
	lossRatio  float64
}

// hasRandomLoss reports whether the path loses many packets although it has no queue, or did so before its queue.
func (d *congestionDetector) hasRandomLoss() bool {
	return d.lossRatio > queueLossRatio && (d.previousDelay < minFullBufferDelay || d.randomLoss.getRatio(d.startTime) > 0)
}

// recordTransit takes a packet's one-way delay plus the offset between the two clocks. A round trip would also grow
// when a busy parent reads its acknowledgements late.
func (d *congestionDetector) recordTransit(transit time.Duration) {
	if !d.totals.hasTransit || transit < d.totals.minTransit {
		d.totals.minTransit = transit
		d.totals.hasTransit = true
	}
}

func (d *congestionDetector) recordPacket(size int, isDelivered bool) {
	d.totals.packetCount++
	d.lossRatio -= d.lossRatio / lossRatioWindow
	if isDelivered {
		d.totals.deliveredSize += size
	} else {
		d.totals.lostCount++
		d.lossRatio += 1.0 / lossRatioWindow
	}
}

// takeMeasurement ends the interval if it is long enough. Without acknowledgements it goes on.
func (d *congestionDetector) takeMeasurement(now time.Time, isCongested bool) (measurement, bool) {
	totals := d.totals
	duration := now.Sub(d.startTime)
	if duration < measurementInterval || !totals.hasTransit {
		return measurement{}, false
	}
	d.startTime = now
	d.totals = intervalTotals{}
	deliveredRate := float64(totals.deliveredSize) / duration.Seconds()
	signal := d.classifyInterval(now, totals, isCongested)
	return measurement{signal, duration, deliveredRate, totals.minTransit, totals.minTransit - d.previousDelay}, true
}

func (d *congestionDetector) classifyInterval(now time.Time, totals intervalTotals, isCongested bool) signal {
	lostCount, packetCount := float64(totals.lostCount), float64(totals.packetCount)
	hasLoss := lostCount >= max(queueLossRatio*packetCount, minQueueLossCount)
	delay := d.baseTransit.measureDelay(now, totals.minTransit, hasLoss || isCongested)
	// On a route that has become longer, jitter must not pass for a growing queue.
	minGrowth := queueDelay
	if isCongested {
		minGrowth = 0
	}
	isQueueGrowing := delay > overloadDelay && delay > d.peakDelay+minGrowth
	if isQueueGrowing || delay <= overloadDelay {
		d.peakDelay = delay
	}
	isQueueDraining := delay < d.previousDelay-minDrain
	d.previousDelay = delay
	d.randomLoss.addInterval(now, totals, delay >= minFullBufferDelay || isCongested)
	excessLoss := lostCount - maxRandomLossRatio*packetCount
	if delay >= minFullBufferDelay {
		excessLoss = lostCount - min(d.randomLoss.getRatio(now)+overloadLossRatio, maxRandomLossRatio)*packetCount
	}
	d.excessLoss = min(max(d.excessLoss+excessLoss, 0), 2*minExcessLoss)
	switch {
	case isQueueGrowing:
		return signalLongQueue
	case excessLoss > 0 && d.excessLoss >= minExcessLoss:
		return signalHeavyLoss
	case delay > queueDelay && isQueueDraining:
		return signalDrain
	case delay > queueDelay || hasLoss:
		return signalQueue
	default:
		return signalNone
	}
}
