package origin

import (
	"time"

	"github.com/liverelay/liverelay/internal/shows/succession"
)

// This file tracks the relay's own faults, after which it must not trust what it observes of a show.

const (
	// After a gap of minPause between two ticks, a show's silence says nothing about its source.
	minPause = succession.StallTimeout / 2
	// After one of minBacklogPause, the frames of backlogDuration may have been queued at its start, and are no sign of life.
	minBacklogPause = 2 * time.Second
	backlogDuration = time.Second
	// registryReturnSpread is how much later than one relay another may reach the registry again, because of its redial interval.
	registryReturnSpread = 4 * time.Second
)

// pauseDetector notices pauses of this process. It keeps times, because a frame is judged by its arrival.
type pauseDetector struct{ tickTime, resumeTime, backlogEndTime time.Time }

func (d *pauseDetector) recordTick(now time.Time) {
	if gap := now.Sub(d.tickTime); !d.tickTime.IsZero() && gap >= minPause {
		d.resumeTime = now
		if gap >= minBacklogPause {
			d.backlogEndTime = now.Add(backlogDuration)
		}
	}
	d.tickTime = now
}

// limitSilence returns the part of a silence until now that has followed the latest pause.
func (d *pauseDetector) limitSilence(now time.Time, silence time.Duration) time.Duration {
	return min(silence, now.Sub(d.resumeTime))
}

// isAfterBacklog reports whether what arrives at arrivalTime was sent after the latest long pause.
func (d *pauseDetector) isAfterBacklog(arrivalTime time.Time) bool {
	return arrivalTime.After(d.backlogEndTime)
}

type contactState uint8

const (
	contactSteady contactState = iota
	// contactLost means that the registry's answers are overdue.
	contactLost
	// contactReturning means that the registry answers again, and may still lack the reports of other relays.
	contactReturning
)

// registryContact is the relay's contact with the registry.
type registryContact struct {
	state contactState
	// returnTime is the start of contactReturning.
	returnTime time.Time
}

// recordTick is the transition function. silence is for how long the registry has owed an answer.
func (c *registryContact) recordTick(now time.Time, silence time.Duration) {
	switch {
	case silence >= succession.RegistryTimeout:
		c.state = contactLost
	case c.state == contactLost:
		c.state, c.returnTime = contactReturning, now
	case c.state == contactReturning && now.Sub(c.returnTime) >= registryReturnSpread:
		c.state = contactSteady
	}
}
