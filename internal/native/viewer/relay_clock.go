package viewer

import (
	"iter"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// ConvertToRelayTime returns what the relays' clock read at localTime, or false before the relay has stated its time.
func (e *Engine) ConvertToRelayTime(localTime time.Time) (relayTime time.Time, isKnown bool) {
	return e.playout.ConvertToRelayTime(localTime)
}

// ListBufferedFrames returns the frames that await their presentation: the video and then the audio, oldest first.
func (e *Engine) ListBufferedFrames() iter.Seq[*media.Frame] { return e.playout.ListBufferedFrames }
