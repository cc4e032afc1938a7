package receiver

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/native/playout"
)

// GetStartProgressTime returns when a missing chunk of a video keyframe last arrived. isIncomplete is false before the
// first such chunk, and from the first decodable video frame.
func (r *Receiver) GetStartProgressTime() (progressTime time.Time, isIncomplete bool) {
	video := &r.sequencers[playout.Video]
	if video.started {
		return time.Time{}, false
	}
	var latest time.Duration
	for _, a := range video.pending {
		if a.payloadType == chunk.TypeStartChunk {
			latest, isIncomplete = max(latest, a.updateTime), true
		}
	}
	return r.origin.Add(latest), isIncomplete
}
