package sender

import (
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/native/control"
)

// keyframeSchedule sends a prepared connection the lowest rendition's newest keyframe, at most once per
// control.PreparedKeyframeInterval, and nothing else.
type keyframeSchedule struct {
	stream *media.Stream
	// selected is the latest selected keyframe, or nil.
	selected *media.Frame
	// nextTime is the earliest next selection. The keepalives cause the Poll that makes it.
	nextTime time.Duration
}

func (s *keyframeSchedule) takeVideo(now time.Duration) selection {
	if now < s.nextTime {
		return selection{}
	}
	track, ok := congestion.PickRendition(s.stream, 0)
	keyframe := s.stream.GetLatestKeyframe(track)
	if !ok || keyframe == nil || keyframe == s.selected {
		return selection{}
	}
	s.selected = keyframe
	s.nextTime = now + control.PreparedKeyframeInterval
	return selection{frame: keyframe, payloadType: chunk.TypeStartChunk}
}

func (s *keyframeSchedule) abandonVideo(frame *media.Frame, hasTimedOut bool) bool {
	return hasTimedOut && frame != s.selected
}

func (*keyframeSchedule) advanceTime(time.Duration, *congestion.Estimator, int) bool { return false }
func (*keyframeSchedule) canBundle() bool                                            { return false }
func (*keyframeSchedule) peekVideo() (int, time.Duration)                            { return 0, 0 }
func (*keyframeSchedule) isLive() bool                                               { return false }
func (*keyframeSchedule) takeAudio() selection                                       { return selection{} }
func (*keyframeSchedule) takeLiveEdge() (time.Duration, bool)                        { return 0, false }
func (*keyframeSchedule) confirmVideo(chunk.FrameID)                                 {}
func (*keyframeSchedule) finishPoll() time.Duration                                  { return never }
