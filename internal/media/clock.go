package media

const microsecondsPerSecond = 1_000_000

// GetClockRate returns the rate of the track's RTP timestamps in Hz.
func (t Track) GetClockRate() int64 {
	if t == AudioTrack {
		return 48_000
	}
	return 90_000
}

// ConvertToTicks converts microseconds to RTP timestamp units. It does not overflow for a Unix time.
func (t Track) ConvertToTicks(microseconds int64) int64 {
	rate := t.GetClockRate()
	return microseconds/microsecondsPerSecond*rate + microseconds%microsecondsPerSecond*rate/microsecondsPerSecond
}

// ConvertToMicroseconds converts a difference of RTP timestamps to microseconds.
func (t Track) ConvertToMicroseconds(ticks int64) int64 {
	return ticks * microsecondsPerSecond / t.GetClockRate()
}
