package egress

import "time"

const (
	// minimumWindow is how long a minimum delay stays valid, at least.
	minimumWindow = 10 * time.Second
	// emptyQueueDelay is the queue delay below which the queue counts as empty.
	emptyQueueDelay = 30 * time.Millisecond
	// A queue that has not been empty for drainInterval is drained. Otherwise it would become part of the
	// minimum delay, and a new queue would build on top of it.
	drainInterval = 6 * time.Second
	// A delay that changes by less than drainTolerance in drainCheckInterval plus the RTT, while the
	// queue is being drained, belongs to the route.
	drainCheckInterval = 400 * time.Millisecond
	drainTolerance     = 25 * time.Millisecond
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

// delayEstimator separates the queue delay from the route's one-way delay and the peer's clock offset.
type delayEstimator struct {
	minDelay              windowedMinimum
	queueDelay            time.Duration
	sampleTime, emptyTime time.Duration
	// While draining, checkDelay is the queue delay at checkTime.
	draining              bool
	checkTime, checkDelay time.Duration
}

// addDelaySample takes a packet's arrival time on the peer's clock minus its send time.
func (d *delayEstimator) addDelaySample(now, delay time.Duration) {
	d.sampleTime = now
	if d.queueDelay = delay - d.minDelay.addSample(now, delay); d.queueDelay < emptyQueueDelay {
		d.emptyTime, d.draining = now, false
	}
}

// updateDrain runs after each report. It returns true if the queue delay turned out to be a longer route.
func (d *delayEstimator) updateDrain(rtt time.Duration) (routeChanged bool) {
	now := d.sampleTime
	switch {
	case !d.draining:
		d.draining = now-d.emptyTime >= drainInterval || d.queueDelay > targetQueueDelay
	case now < d.checkTime+drainCheckInterval+rtt:
		return false
	case (d.queueDelay - d.checkDelay).Abs() < drainTolerance:
		*d = delayEstimator{sampleTime: now, emptyTime: now}
		return true
	}
	d.checkTime, d.checkDelay = now, d.queueDelay
	return false
}
