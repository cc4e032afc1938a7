package relay

import "time"

// viewerScale is the number of real viewers for which one simulated viewer stands. It multiplies the cost of each of
// its operations, and divides a shard's batches and queues.
const viewerScale = 21

// The CPU time of a real relay's operations. See journal/fleet-simulation.md.
const (
	stepCost = 5 * time.Microsecond
	// sendCost is for consecutive UDP datagrams to one address, and includes the poll that made them.
	sendCost             = 12 * time.Microsecond
	sentDatagramCost     = 1500 * time.Nanosecond
	receivedDatagramCost = 6 * time.Microsecond
	handshakeCost        = 700 * time.Microsecond
)

const quotaPeriod = 100 * time.Millisecond

// simulatedCPU is the one core of a relay. Work takes effect at once, and the next work waits until it is paid for.
type simulatedCPU struct {
	// speed is below 1 while time is stolen. quota is the share of each quotaPeriod in which the process may run.
	speed, quota float64

	// pendingWork, remainingQuota and remainingTickTime are CPU times.
	pendingWork, remainingQuota, remainingTickTime time.Duration
	periodEnd                                      time.Time
	// now is the time within the present tick up to which work is paid for.
	now time.Time
	// usedTime and availableTime are totals.
	usedTime, availableTime time.Duration
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

func (c *simulatedCPU) startTick(now time.Time) {
	if !now.Before(c.periodEnd) {
		c.periodEnd, c.remainingQuota = now.Add(quotaPeriod), scaleDuration(quotaPeriod, c.quota)
	}
	c.now, c.remainingTickTime = now, min(scaleDuration(fleetTick, c.speed), c.remainingQuota)
	c.availableTime += scaleDuration(fleetTick, min(c.speed, c.quota))
}

// finishWork reports whether the pending work ends within the tick.
func (c *simulatedCPU) finishWork() bool {
	paid := min(c.pendingWork, c.remainingTickTime)
	c.pendingWork -= paid
	c.remainingTickTime -= paid
	c.remainingQuota -= paid
	c.usedTime += paid
	c.now = c.now.Add(scaleDuration(paid, 1/c.speed))
	return c.remainingTickTime > 0
}
