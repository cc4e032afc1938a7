package sessionlimit

import "time"

const (
	// A delay that stays within delayTolerance for clockStepTimeout is a step or a drift of the sender's clock. The
	// delays of queued reports fall as the queue drains.
	delayTolerance   = 500 * time.Millisecond
	clockStepTimeout = 10 * time.Second
	// senderClockLifetime is how long the clock of a relay without reports is remembered.
	senderClockLifetime = time.Hour
)

// senderClock converts one relay's clock readings to local time, so that a report that has waited in a queue or
// during a pause does not count as current. It needs no synchronized clocks.
type senderClock struct {
	// baseReading was received at baseTime, with the least delay so far.
	baseReading int64
	baseTime    time.Time
	// The delay has been about steadyDelay since steadyTime.
	steadyDelay time.Duration
	steadyTime  time.Time
}

// findSendTime returns the latest local time at which the sender can have taken reading, which is in nanoseconds.
func (c *senderClock) findSendTime(now time.Time, reading int64) time.Time {
	delay := now.Sub(c.baseTime.Add(time.Duration(reading - c.baseReading)))
	if (delay - c.steadyDelay).Abs() > delayTolerance {
		c.steadyDelay, c.steadyTime = delay, now
	}
	if c.baseTime.IsZero() || delay <= 0 || now.Sub(c.steadyTime) >= clockStepTimeout {
		*c = senderClock{baseReading: reading, baseTime: now, steadyTime: now}
		return now
	}
	return now.Add(-delay)
}
