package rtpmedia

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// maxTimelineLead is how far a frame's presentation time may be ahead of its arrival. More than this
// exceeds jitter: the frames that set the offset were old, as when a relay starts pulling a show.
const maxTimelineLead = 150 * time.Millisecond

// timeline maps capture times to presentation times, which are on the Sender's own clock. RTP
// timestamps and sender reports both derive from that clock, so their relation never changes, and a
// viewer keeps its A/V sync across generations and renditions.
type timeline struct {
	generation media.Generation
	// offset is the presentation time minus the capture time.
	offset    time.Duration
	hasOffset bool
	// isFixed is for a host, whose presentation time is its capture time.
	isFixed bool
}

func (t *timeline) getPresentationTime(frame *media.Frame) time.Duration {
	return getCaptureTime(frame) + t.offset
}

// observeFrame takes a track's newest frame, and the time when it arrived.
func (t *timeline) observeFrame(frame *media.Frame, arrivalTime time.Duration) {
	if t.isFixed || frame.Generation < t.generation {
		return
	}
	if !t.hasOffset || frame.Generation > t.generation || t.getPresentationTime(frame) > arrivalTime+maxTimelineLead {
		t.generation, t.offset, t.hasOffset = frame.Generation, arrivalTime-getCaptureTime(frame), true
	}
}

func getCaptureTime(frame *media.Frame) time.Duration {
	return time.Duration(frame.CaptureTime) * time.Microsecond
}

func getCaptureInterval(first, last *media.Frame) time.Duration {
	return getCaptureTime(last) - getCaptureTime(first)
}
