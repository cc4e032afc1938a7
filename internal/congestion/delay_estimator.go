package congestion

import "time"

const (
	// minimumWindow is how long a minimum delay stays valid, at least.
	minimumWindow = 10 * time.Second
	// emptyQueueDelay is the queue delay below which the queue counts as empty.
	emptyQueueDelay = 30 * time.Millisecond
	// A queue that has not been empty for drainInterval is drained. Otherwise it would become part of the
	// minimum delay, and a new queue would build on top of it.
	drainInterval = 6 * time.Second
	// A delay belongs to the route if, over drainCheckInterval, it changes by less than drainTolerance and
	// the link is busy for less than maxIdleUtilization of the time.
	drainCheckInterval = 200 * time.Millisecond
	drainTolerance     = 25 * time.Millisecond
	maxIdleUtilization = 0.65
	// A queue that exceeds standingQueueDelay after standingQueueDuration has outlasted a radio stall and the sender's
	// draining, so others fill it too. It signals congestion once per standingQueueInterval. A threshold under 200 ms
	// would leave most of a link to TCP.
	standingQueueDelay    = 200 * time.Millisecond
	standingQueueDuration = 500 * time.Millisecond
	standingQueueInterval = 300 * time.Millisecond
)

// windowedMinimum is the minimum of the samples of the last 1 to 2 minimumWindow.
type windowedMinimum struct {
	current, previous, expiry time.Duration
}

func (m *windowedMinimum) addSample(now, sample time.Duration) time.Duration {
	if m.expiry == 0 {
		m.current = sample
	}
	if now >= m.expiry {
		m.previous, m.current, m.expiry = m.current, sample, now+minimumWindow
	}
	m.current = min(m.current, sample)
	return min(m.current, m.previous)
}

// linkUsage compares a sender's rate with the link's.
type linkUsage struct {
	// The burst fields cover the packets that left together with the one before, so the link spaced them.
	duration, burstDuration   time.Duration
	byteCount, burstByteCount int
}

func (u *linkUsage) addPacket(size int, gap time.Duration, isInBurst bool) {
	u.duration += gap
	u.byteCount += size
	if isInBurst {
		u.burstDuration += gap
		u.burstByteCount += size
	}
}

func (u *linkUsage) wasLinkIdle() bool {
	return float64(u.burstDuration)*float64(u.byteCount) < maxIdleUtilization*float64(u.duration)*float64(u.burstByteCount)
}

// drainCheck accumulates the packets of one drainCheckInterval.
type drainCheck struct {
	startSendTime, startDelay time.Duration
	linkUsage
}

// delayEstimator separates the queue delay from the route's one-way delay and the peer's clock offset.
type delayEstimator struct {
	minDelay windowedMinimum
	// These belong to the newest reported packet. arrivalTime is on the peer's clock.
	queueDelay, sendTime, arrivalTime time.Duration
	// emptyTime is when the latest packet left that met an empty queue.
	emptyTime time.Duration
	draining  bool
	check     drainCheck
	shared    sharedQueue
}

// addDelaySample returns the time since the previous arrival, or 0 if packet overtook it. ownDelay does not count
// as queue delay.
func (d *delayEstimator) addDelaySample(now time.Duration, packet Packet, arrivalTime, ownDelay time.Duration) (gap time.Duration) {
	delay := arrivalTime - packet.SendTime
	if d.minDelay.expiry == 0 {
		d.arrivalTime = arrivalTime
	}
	gap = max(arrivalTime-d.arrivalTime, 0)
	d.check.addPacket(int(packet.Size), gap, packet.SendTime == d.sendTime)
	d.shared.usage.addPacket(int(packet.Size), gap, packet.SendTime == d.sendTime)
	d.sendTime, d.arrivalTime = packet.SendTime, d.arrivalTime+gap
	d.queueDelay = max(delay-d.minDelay.addSample(now, delay)-ownDelay, 0)
	d.shared.addSample(packet.SendTime, d.queueDelay)
	if d.queueDelay < emptyQueueDelay {
		d.emptyTime, d.draining = packet.SendTime, false
	}
	return gap
}

func (d *delayEstimator) hasStandingQueue() bool {
	return d.queueDelay > standingQueueDelay && d.sendTime-d.emptyTime > standingQueueDuration
}

// hasKeyframeQueue reports whether the queue comes and goes with each GOP, so that its plateau is no longer route.
func (d *delayEstimator) hasKeyframeQueue() bool {
	return d.sendTime-d.emptyTime < usualGOP && d.shared.hadKeyframeQueue()
}

// updateDrain runs after each report. It returns true if the queue delay turned out to be a longer route.
func (d *delayEstimator) updateDrain() (routeChanged bool) {
	switch {
	case !d.draining:
		d.draining = d.sendTime-d.emptyTime >= drainInterval || d.queueDelay > targetQueueDelay
	case d.sendTime < d.check.startSendTime+drainCheckInterval:
		return false
	case (d.queueDelay-d.check.startDelay).Abs() < drainTolerance && d.check.wasLinkIdle() && !d.hasKeyframeQueue():
		*d = delayEstimator{shared: d.shared}
		return true
	}
	d.check = drainCheck{startSendTime: d.sendTime, startDelay: d.queueDelay}
	return false
}
