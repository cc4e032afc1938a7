package publisher

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/support/deque"
)

// maxBacklogDelay lets the backlog of a keyframe and a short outage drain, which costs viewers less than a discard.
const maxBacklogDelay = time.Second

// videoBacklog holds the frames of one adaptive layer that wait for the pacer. Audio never waits.
type videoBacklog struct {
	controller *RateController
	index      int
	source     source.Source
	frames     deque.Deque[*media.Frame]
	// needsKeyframe is true from a discarded frame to the next keyframe.
	needsKeyframe bool
}

func (b *videoBacklog) addFrame(frame *media.Frame) {
	switch {
	case b.index >= b.controller.layerCount:
		b.needsKeyframe = true
	case b.needsKeyframe && !frame.Keyframe:
		b.source.RequestKeyframe()
	default:
		b.needsKeyframe = false
		b.frames.PushBack(frame)
		return
	}
	b.controller.DiscardedFrameCount++
}

// discardLateFrames returns how long the oldest remaining frame has waited.
func (b *videoBacklog) discardLateFrames(now time.Time) time.Duration {
	isPaused := b.index >= b.controller.layerCount
	b.needsKeyframe = b.needsKeyframe || isPaused
	for hasDiscarded := false; b.frames.Len() > 0; hasDiscarded = true {
		oldest := *b.frames.At(0)
		if delay := now.Sub(oldest.ArrivalTime); delay <= maxBacklogDelay && !isPaused && (oldest.Keyframe || !hasDiscarded) {
			return delay
		}
		b.frames.PopFront()
		b.controller.DiscardedFrameCount++
		b.needsKeyframe = b.needsKeyframe || b.frames.Len() == 0
	}
	return 0
}
