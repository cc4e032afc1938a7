package sender

import (
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

// relaySchedule sends every frame of every track to a child relay of version 0.1.0 as soon as it is cached.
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
	if c.broken {
		return c.getNewKeyframe(s.stream)
	}
	return s.stream.FindFrameForRelay(track, c.next)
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
