package record

import "time"

// SharedClock converts a machine's times to the clock of the run's first machine. Across machines, clocks drift apart
// by up to 1.5 ms a second.
type SharedClock struct {
	// StartTime is time 0 on this machine.
	StartTime time.Time
	// ReadReference returns what the first machine's wall clock shows at a time of this machine. It is nil if there is
	// only one.
	ReadReference func(now time.Time) time.Time
}

// GetOffset returns now as an offset from time 0 on the shared clock.
func (c SharedClock) GetOffset(now time.Time) time.Duration {
	if c.ReadReference == nil {
		return now.Sub(c.StartTime)
	}
	return c.ReadReference(now).Sub(c.StartTime)
}

// GetSkew returns how far the shared clock is ahead of this machine's at now.
func (c SharedClock) GetSkew(now time.Time) time.Duration {
	return c.GetOffset(now) - now.Sub(c.StartTime)
}

// GetLabelTime returns the capture time that a publisher writes into a frame that it captures at now.
func (c SharedClock) GetLabelTime(now time.Time) time.Time { return c.StartTime.Add(c.GetOffset(now)) }

// ConvertToLocal returns when the shared clock shows offset, if the skew stays as it is now.
func (c SharedClock) ConvertToLocal(offset time.Duration) time.Time {
	return c.StartTime.Add(offset - c.GetSkew(time.Now()))
}
