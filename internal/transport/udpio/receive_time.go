package udpio

import "time"

// maxClockDrift separates a step of the wall clock from the time between time.Now's readings of its two clocks.
const maxClockDrift = time.Millisecond

// GetReceiveTime returns ReceiveTime, or now for a datagram that no Conn has received, as in a simulation.
func (d *Datagram) GetReceiveTime(now time.Time) time.Time {
	if d.ReceiveTime.IsZero() {
		return now
	}
	return d.ReceiveTime
}

// receiveClock converts the kernel's receive timestamps, which are wall times, to the monotonic clock.
type receiveClock struct {
	// emptyTime and emptyWallTime are when the socket was last empty, which precedes all queued datagrams.
	emptyTime     time.Time
	emptyWallTime time.Duration
}

// getWallTime returns the time since the Unix epoch.
func getWallTime(now time.Time) time.Duration { return time.Duration(now.UnixNano()) }

func (c *receiveClock) markEmpty(now time.Time) { c.emptyTime, c.emptyWallTime = now, getWallTime(now) }

// convertTimestamp returns now if the wall clock may have stepped since timestamp.
func (c *receiveClock) convertTimestamp(now time.Time, timestamp time.Duration) time.Time {
	wallTime := getWallTime(now)
	if step := wallTime - c.emptyWallTime - now.Sub(c.emptyTime); step.Abs() > maxClockDrift {
		return now
	}
	return now.Add(min(timestamp-wallTime, 0))
}
