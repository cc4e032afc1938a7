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

// maxClockSampleAge lets the check of a join or resume cover the backlog that follows it.
const maxClockSampleAge = time.Second

// VerifyRelayTime reports whether the relay has stated its time at about localTime or later. If not, the next Poll asks
// for it. The relays' clock may have stepped since the latest routine check.
func (e *Engine) VerifyRelayTime(now, localTime time.Time) bool {
	c := e.current
	if c == nil {
		return false
	}
	isVerified := localTime.Sub(c.clockSampleTime) <= maxClockSampleAge
	if !isVerified && !c.checkTime.IsZero() {
		c.checkTime = now
	}
	return isVerified
}

// ListBufferedFrames returns the frames that await their presentation: the video and then the audio, oldest first.
func (e *Engine) ListBufferedFrames() iter.Seq[*media.Frame] { return e.playout.ListBufferedFrames }
