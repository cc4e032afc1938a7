package origin

import "time"

// An announcement can wait for any time, as in the socket of a paused process, and its ages then seem current. But all
// announcements of a generation state the age of one instant, its StartTime. One that puts that instant later than
// another did has waited for the difference.

const (
	// maxIgnoredDelay is the delay that needs no correction.
	maxIgnoredDelay = time.Second
	// maxDelayVariation is the difference up to which two announcements have the same delay.
	maxDelayVariation = maxIgnoredDelay / 2
)

// lateAnnouncement holds the times of the first in a series of announcements with the same delay.
type lateAnnouncement struct{ startTime, expiry time.Time }

// removeDelay moves the Expiry of c or of received, whichever has waited, back by that time. Both have one version.
func (c *CachedRecord) removeDelay(received *CachedRecord) {
	if c.Host == nil || received.Host == nil {
		return
	}
	switch delay := received.StartTime.Sub(c.StartTime); {
	case delay < -maxIgnoredDelay:
		c.Expiry = c.Expiry.Add(delay)
	case delay <= maxIgnoredDelay:
	case received.StartTime.Sub(c.firstLate.startTime).Abs() > maxDelayVariation:
		c.firstLate = lateAnnouncement{received.StartTime, received.Expiry}
		received.Expiry = received.Expiry.Add(-delay)
	case received.Expiry.Sub(c.firstLate.expiry) <= maxIgnoredDelay:
		received.Expiry = received.Expiry.Add(-delay)
	default:
		// The origin keeps refreshing its record at a constant delay. So its clock is slow, or has stood still while
		// its machine was suspended, and the announcement is current.
	}
}
