package publisher

import (
	"math"
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
)

// Rates are in bits per second of RTP. journal/phone-publisher.md has the measurements behind the values.
const (
	startRate = 800_000
	minRate   = 100_000
	// A queue of busyDelay exceeds the jitter of mobile links. While it lasts, the link delivers at its capacity.
	busyDelay = 70 * time.Millisecond
	// A measurement of the capacity takes measurementDuration, without a gap of stallDuration between two reports.
	measurementDuration = 200 * time.Millisecond
	stallDuration       = 200 * time.Millisecond
	// A delay that changes by less than minDelayChange during a measurement may belong to a longer route.
	minDelayChange = 30 * time.Millisecond
	// capacityShare leaves room for keyframes.
	capacityShare = 0.88
	// The rate grows by these factors each second: before the first measurement, around the measured capacity, and elsewhere.
	startGrowth, nearGrowth, farGrowth = 2, 1.04, 1.4
	// shallowGrowth replaces farGrowth where only loss shows an excess, which costs frames.
	shallowGrowth = 1.1
	// The rate is near the capacity up to this multiple.
	nearCapacityGain = 1.1
	// Over lossInterval, more than maxRandomLoss means a buffer that overflows before its delay shows.
	lossInterval       = 400 * time.Millisecond
	minLossPacketCount = 100
	maxRandomLoss      = 0.09
	// repairDuration is how long the repairs last after an overflow or a gap in the reports.
	repairDuration = time.Second
	lossWeight     = 0.4
)

// uplinkReport holds the totals at one feedback message.
type uplinkReport struct {
	congestion.Delivery
	queueDelay time.Duration
	sent       sentTotals
}

// sentTotals covers all layers. Only the first has feedback for each packet, so the repairs show the others' loss.
type sentTotals struct{ byteCount, packetCount, repairCount uint64 }

type timedReport struct {
	uplinkReport
	time time.Time
}

// uplinkState is what the latest report says about the uplink's queue.
type uplinkState uint8

const (
	// uplinkUnknown precedes a path's first report.
	uplinkUnknown uplinkState = iota
	uplinkClear
	// uplinkBusy has a queue, and uplinkMeasured has had it for a whole measurement.
	uplinkBusy
	uplinkMeasured
)

// uplinkEstimator finds the rate that an uplink sustains without a queue, from the queue delay and the delivered bytes of
// a congestion.Estimator. That type's capacity needs feedback for whole packet trains, which only the first layer has.
type uplinkEstimator struct {
	rate float64
	// capacity is the latest measurement, or 0 before the first.
	capacity float64
	state    uplinkState
	// The current measurement of the capacity began at busyStart, and that of lossShare and sendRate at lossStart.
	latest, busyStart, lossStart timedReport
	lossShare, sendRate          float64
	// Until repairEndTime, losses and repairs belong to an outage or an earlier overflow.
	repairEndTime    time.Time
	hasShallowBuffer bool
}

// resetPath keeps the capacity, because a fast rise would compete with the repairs of the change.
func (e *uplinkEstimator) resetPath() { *e = uplinkEstimator{rate: e.rate, capacity: e.capacity} }

// recordReport raises the rate up to maxRate.
func (e *uplinkEstimator) recordReport(report timedReport, maxRate float64) {
	if report.Delivery == e.latest.Delivery {
		return
	}
	interval := report.time.Sub(e.latest.time)
	e.latest = report
	switch {
	case e.state == uplinkUnknown:
		e.state, e.lossStart = uplinkClear, report
	case report.queueDelay < busyDelay:
		e.state = uplinkClear
		e.rate = max(e.rate, min(e.rate*math.Pow(e.getGrowth(), min(interval, stallDuration).Seconds()), maxRate))
	case e.state == uplinkClear:
		e.state, e.busyStart = uplinkBusy, report
	case interval > stallDuration:
		e.busyStart = report
	case report.time.Sub(e.busyStart.time) >= measurementDuration:
		if e.state == uplinkBusy || (report.queueDelay-e.busyStart.queueDelay).Abs() >= minDelayChange {
			arrivedSize := float64(report.ArrivedByteCount - e.busyStart.ArrivedByteCount)
			e.recordCapacity(8 * arrivedSize / report.time.Sub(e.busyStart.time).Seconds())
		}
		e.state, e.busyStart, e.hasShallowBuffer = uplinkMeasured, report, false
	}
	if interval > stallDuration {
		e.repairEndTime = report.time.Add(repairDuration)
	}
	if report.time.Before(e.repairEndTime) {
		e.lossStart = report
	} else if report.time.Sub(e.lossStart.time) >= lossInterval && report.sent.packetCount-e.lossStart.sent.packetCount >= minLossPacketCount {
		e.measureLoss()
	}
}

func (e *uplinkEstimator) measureLoss() {
	start, end := e.lossStart.sent, e.latest.sent
	lostSize := float64(e.latest.LostByteCount - e.lossStart.LostByteCount)
	lossShare := max(float64(end.repairCount-start.repairCount)/float64(end.packetCount-start.packetCount),
		lostSize/(lostSize+float64(e.latest.ArrivedByteCount-e.lossStart.ArrivedByteCount)))
	e.sendRate = 8 * float64(end.byteCount-start.byteCount) / e.latest.time.Sub(e.lossStart.time).Seconds()
	e.lossStart = e.latest
	// A fade loses much in one interval, and an overflow in each.
	e.lossShare += (min(lossShare, 2*maxRandomLoss) - e.lossShare) * lossWeight
	if e.lossShare > maxRandomLoss && lossShare > maxRandomLoss {
		e.hasShallowBuffer, e.repairEndTime = true, e.latest.time.Add(repairDuration)
		e.recordCapacity(min(e.sendRate*(1-lossShare), e.rate))
	}
}

func (e *uplinkEstimator) recordCapacity(capacity float64) {
	e.capacity = capacity
	// A draining queue shows the capacity as well as a growing one, so the rate may also rise.
	e.rate = max(min(capacityShare*e.capacity, farGrowth*e.rate), minRate)
}

func (e *uplinkEstimator) getGrowth() float64 {
	switch {
	case e.capacity == 0:
		return startGrowth
	case e.rate >= capacityShare*e.capacity && e.rate < nearCapacityGain*e.capacity:
		return nearGrowth
	case e.hasShallowBuffer:
		return shallowGrowth
	default:
		return farGrowth
	}
}

// getStandingDelay returns the delay of a queue that has outlasted a measurement, or 0.
func (e *uplinkEstimator) getStandingDelay() time.Duration {
	if e.state != uplinkMeasured {
		return 0
	}
	return e.latest.queueDelay
}
