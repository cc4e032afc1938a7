package playout

import "time"

// clock maps the Player's time to positions on its timeline.
type clock struct {
	// The clock shows anchorPosition at anchorTime.
	anchorTime, anchorPosition time.Duration
	speed                      float64
}

func (c clock) positionAt(moment time.Duration) time.Duration {
	return c.anchorPosition + time.Duration(float64(moment-c.anchorTime)*c.speed)
}

func (c clock) timeOf(position time.Duration) time.Duration {
	return c.anchorTime + time.Duration(float64(position-c.anchorPosition)/c.speed)
}

// shiftedBy returns a clock that is ahead of c by offset.
func (c clock) shiftedBy(offset time.Duration) clock {
	c.anchorPosition += offset
	return c
}
