package viewer

import (
	"iter"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// relayClock is the wall time in the latest answer to a check. A delayed answer makes it slow, never fast.
type relayClock struct {
	// wallTime is zero if the relay's release does not send it.
	wallTime, receiveTime time.Time
}

// ConvertToRelayTime returns what the relay's wall clock read at localTime, or zero if the relay does not tell. It
// returns false before the first answer to a check.
func (e *Engine) ConvertToRelayTime(localTime time.Time) (relayTime time.Time, hasAnswer bool) {
	clock := e.relayClock
	if clock.wallTime.IsZero() {
		return time.Time{}, !clock.receiveTime.IsZero()
	}
	return clock.wallTime.Add(localTime.Sub(clock.receiveTime)), true
}

// ListBufferedVideo returns the video frames that await their presentation, oldest first.
func (e *Engine) ListBufferedVideo() iter.Seq[*media.Frame] { return e.playout.ListBufferedVideo }
