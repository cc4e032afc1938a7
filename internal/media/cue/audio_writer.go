package cue

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

const (
	// videoTimeout is how long audio arrives without video before it carries the cues.
	videoTimeout = 200 * time.Millisecond
	// roundInterval is the time from the end of one round to the next, which is for viewers who have just joined.
	roundInterval = time.Second
)

// audioRounds writes a show's cues into consecutive audio packets, one each, while there is no video.
type audioRounds struct {
	// startTime is the arrival of the first audio packet since the latest video frame, or zero.
	startTime time.Time
	// nextIndex is the index of the cue that is due. Once it is past the last cue, a round starts at roundTime.
	nextIndex int
	roundTime time.Time
}

func (r *audioRounds) writeCue(now, cueTime time.Time, frame *media.Frame, cues []Cue, presentationDelay time.Duration) {
	if r.startTime.IsZero() {
		r.startTime = now
	}
	if now.Sub(r.startTime) < videoTimeout {
		return
	}
	if r.nextIndex >= len(cues) && !now.Before(r.roundTime) {
		r.nextIndex = 0
	}
	previousID := ""
	for index, cue := range cues {
		if cue.IsExpired(cueTime) {
			continue
		}
		if index < r.nextIndex {
			previousID = cue.ID
			continue
		}
		message := cue.buildMessage(cueTime)
		message.WriteTimeMillis, message.PreviousID, message.DelayMillis = now.UnixMilli(), previousID, presentationDelay.Milliseconds()
		if data := appendToAudio(frame.Data, message); data != nil {
			frame.Data, r.nextIndex, r.roundTime = data, index+1, now.Add(roundInterval)
		}
		return
	}
	r.nextIndex = len(cues)
}
