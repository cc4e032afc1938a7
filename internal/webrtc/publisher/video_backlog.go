package publisher

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/support/deque"
)

const (
	// maxBacklogDelay lets the backlog of a keyframe and a short outage drain, which costs viewers less than a discard.
	maxBacklogDelay = time.Second
	// A frame that has started blocks its layer. So it is oversized if it takes over maxTransferDuration at the uplink's
	// estimate. A usual keyframe stays below that after the rate has fallen to a tenth.
	maxTransferDuration = 3 * time.Second
)

// videoBacklog holds the frames of one adaptive layer that wait for the pacer. Audio never waits.
type videoBacklog struct {
	controller *RateController
	index      int
	source     source.Source
	frames     deque.Deque[*media.Frame]
	// needsKeyframe is true from a discarded frame to the next keyframe.
	needsKeyframe bool
	// acceptsOversized is true from the discard of an oversized frame to the next keyframe of a usual size. An encoder
	// that makes only oversized keyframes would otherwise have no video.
	acceptsOversized bool
}

func (b *videoBacklog) addFrame(frame *media.Frame) {
	isOversized := 8*float64(len(frame.Data)) > maxTransferDuration.Seconds()*float64(b.controller.GetBitrate())
	switch {
	case b.index >= b.controller.layerCount:
		b.needsKeyframe = true
	case b.needsKeyframe && !frame.Keyframe:
		b.source.RequestKeyframe()
	case isOversized && !b.acceptsOversized:
		b.needsKeyframe, b.acceptsOversized = true, true
		b.source.RequestKeyframe()
	default:
		b.needsKeyframe = false
		b.acceptsOversized = b.acceptsOversized && (isOversized || !frame.Keyframe)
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
