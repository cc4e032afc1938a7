package host

import "time"

// mediaClock is the clock on which a publisher captures frames, and dates its packets and sender reports.
type mediaClock struct {
	// origin is when it agrees with the true time.
	origin time.Time
	// drift is how much faster it runs, as a share.
	drift float64
}

// convertFromTrueTime returns what the clock shows at trueTime.
func (c mediaClock) convertFromTrueTime(trueTime time.Time) time.Time {
	return trueTime.Add(time.Duration(float64(trueTime.Sub(c.origin)) * c.drift))
}

// convertToTrueTime keeps the zero time, which stands for no deadline.
func (c mediaClock) convertToTrueTime(mediaTime time.Time) time.Time {
	if mediaTime.IsZero() {
		return mediaTime
	}
	return mediaTime.Add(-time.Duration(float64(mediaTime.Sub(c.origin)) * c.drift / (1 + c.drift)))
}
