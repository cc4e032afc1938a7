package sender

import (
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

// relayHistory is how far back a new child's cache may start. With a GOP of 2 s it then covers at least
// the last second, so that a viewer who resumes on the child misses no frame.
const relayHistory = 3 * time.Second

// relaySchedule sends every frame of every track to a child relay as soon as it is cached.
type relaySchedule struct {
	stream  *media.Stream
	cursors [media.TrackCount]cursor
}

func newRelaySchedule(stream *media.Stream, continuation *chunk.Continuation) *relaySchedule {
	s := &relaySchedule{stream: stream}
	for track, next := range continuation.Next {
		s.cursors[track] = cursor{track: media.Track(track), next: next}
	}
	return s
}

func (s *relaySchedule) findFrame(track media.Track) *media.Frame {
	c := &s.cursors[track]
	// The keyframe is read first: a frame that is appended in between must not look like a gap.
	keyframe := c.getNewKeyframe(s.stream)
	if frame := c.getNextFrame(s.stream); frame != nil {
		return frame
	}
	if keyframe == nil || c.broken {
		return keyframe
	}
	newestTime, _ := s.stream.NewestCaptureOffset(track, track)
	if track == media.HeartbeatTrack {
		return keyframe
	}
	startTime := newestTime - relayHistory
	// The child's viewers start at the latest video keyframe, however old, and need the audio from there.
	for video := media.FirstVideoTrack; video <= media.LastVideoTrack && track == media.AudioTrack; video++ {
		if videoKeyframe := s.stream.GetLatestKeyframe(video); videoKeyframe != nil {
			startTime = min(startTime, videoKeyframe.CaptureOffset())
		}
	}
	return c.findEarliestKeyframe(s.stream, keyframe, startTime)
}

// takeOldest selects the frame with the earliest capture time among tracks.
func (s *relaySchedule) takeOldest(tracks ...media.Track) selection {
	var oldest *media.Frame
	for _, track := range tracks {
		if frame := s.findFrame(track); frame != nil && (oldest == nil || frame.CaptureTime < oldest.CaptureTime) {
			oldest = frame
		}
	}
	if oldest == nil {
		return selection{}
	}
	return s.cursors[oldest.Track].selectFrame(oldest)
}

func (s *relaySchedule) takeVideo(time.Duration) selection {
	return s.takeOldest(media.FirstVideoTrack, media.FirstVideoTrack+1, media.FirstVideoTrack+2, media.LastVideoTrack)
}

func (s *relaySchedule) takeAudio() selection {
	return s.takeOldest(media.AudioTrack, media.HeartbeatTrack)
}

func (s *relaySchedule) takeLiveEdge() (time.Duration, bool) { return 0, false }

func (s *relaySchedule) abandonVideo(frame *media.Frame) bool {
	return s.cursors[frame.Track].abandonFrame(s.stream, frame)
}

func (*relaySchedule) advanceTime(time.Duration, *congestion.Estimator, int) bool { return false }
func (*relaySchedule) confirmVideo(chunk.FrameID)                                 {}
func (*relaySchedule) finishPoll() time.Duration                                  { return never }
