package multihost

import (
	"sync/atomic"
	"time"
)

const (
	// maxSlew is the fastest that a correction changes the reference clock's speed. It exceeds any drift, and stays far
	// below the 3% at which the scorer counts a change of the playback speed.
	maxSlew = 0.005
	// maxWallClockError is the error from which a host steps its wall clock, if its plan says so.
	maxWallClockError = 20 * time.Millisecond
)

// referenceClock estimates the first host's wall clock from this host's monotonic clock. One goroutine adds
// samples, and any may read.
type referenceClock struct {
	line atomic.Pointer[clockLine]
	// best has the shortest round trip since windowStart.
	best        clockSample
	windowStart time.Time
}

// clockLine maps localTime to referenceTime, and adds correction evenly over the next clockWindow.
type clockLine struct {
	localTime, referenceTime time.Time
	correction               time.Duration
}

func (s clockSample) getRoundTrip() time.Duration { return s.receiveTime.Sub(s.sendTime) }

// estimateRemoteTime returns what the other clock showed at receiveTime, within half the round trip.
func (s clockSample) estimateRemoteTime() time.Time { return s.remoteTime.Add(s.getRoundTrip() / 2) }

// measureWallClockError returns the least by which this host's wall clock was behind the other's, or ahead if negative.
func (s clockSample) measureWallClockError() time.Duration {
	estimate, uncertainty := s.estimateRemoteTime().Sub(s.receiveTime.Round(0)), s.getRoundTrip()/2
	return estimate - min(max(estimate, -uncertainty), uncertainty)
}

// read returns this host's own wall time before the first sample.
func (c *referenceClock) read(now time.Time) time.Time {
	line := c.line.Load()
	if line == nil {
		return now.Round(0)
	}
	elapsed := now.Sub(line.localTime)
	progress := min(max(elapsed.Seconds()/clockWindow.Seconds(), 0), 1)
	return line.referenceTime.Add(elapsed + time.Duration(progress*float64(line.correction)))
}

// addSample returns the best sample of each clockWindow when that has ended. Without canJump, the estimate is continuous.
func (c *referenceClock) addSample(sample clockSample, canJump bool) (best clockSample, hasWindowEnded bool) {
	now := sample.receiveTime
	if c.line.Load() == nil {
		c.line.Store(&clockLine{localTime: now, referenceTime: sample.estimateRemoteTime()})
		c.windowStart = now
	}
	if c.best.sendTime.IsZero() || sample.getRoundTrip() <= c.best.getRoundTrip() {
		c.best = sample
	}
	if now.Sub(c.windowStart) < clockWindow {
		return best, false
	}
	best, c.best, c.windowStart = c.best, clockSample{}, now
	estimate, limit := c.read(now), time.Duration(maxSlew*float64(clockWindow))
	difference := best.estimateRemoteTime().Add(now.Sub(best.receiveTime)).Sub(estimate)
	if canJump {
		estimate, difference = estimate.Add(difference), 0
	}
	c.line.Store(&clockLine{now, estimate, min(max(difference, -limit), limit)})
	return best, true
}
