package sender

import "time"

const (
	// bufferLead is how much media a starting viewer gets ahead of real time to fill its playout buffer.
	bufferLead = 300 * time.Millisecond
	// fillSpeed applies until the clock has gained bufferLead, and catchUpSpeed from then on. The viewer
	// has to play at catchUpSpeed, because its buffer is full.
	fillSpeed    = 3.0
	catchUpSpeed = 1.25
	// maxClockLead is how far the clock runs ahead of the cache. That much media passes without delay when
	// the upstream link delivers it in a burst.
	maxClockLead = 600 * time.Millisecond
)

// mediaClock is the capture time up to which frames are due for one viewer. It spreads a cached backlog
// over time. Once it has passed the newest frame, each new frame is due on arrival.
type mediaClock struct {
	started                       bool
	captureTime, startCaptureTime time.Duration
	updateTime                    time.Duration
	// missingLead is the part of bufferLead that the clock has yet to gain.
	missingLead time.Duration
	speed       float64
}

func (c *mediaClock) start(now, captureTime time.Duration) {
	*c = mediaClock{started: true, captureTime: captureTime, startCaptureTime: captureTime, updateTime: now, missingLead: bufferLead}
}

func (c *mediaClock) advanceTime(now, newestCaptureTime time.Duration) {
	elapsed := now - c.updateTime
	step := time.Duration(float64(elapsed) * c.speed)
	c.missingLead = max(c.missingLead-max(step-elapsed, 0), 0)
	c.captureTime = min(c.captureTime+step, newestCaptureTime+maxClockLead)
	c.updateTime = now
}

// getTopSpeed returns the speed for a viewer whose link keeps up with the clock.
func (c *mediaClock) getTopSpeed() float64 {
	if c.missingLead > 0 {
		return fillSpeed
	}
	return catchUpSpeed
}

// getDueTime returns when the clock reaches captureTime.
func (c *mediaClock) getDueTime(captureTime time.Duration) time.Duration {
	if c.speed == 0 || captureTime == never {
		return never
	}
	return c.updateTime + time.Duration(float64(captureTime-c.captureTime)/c.speed) + time.Microsecond
}
