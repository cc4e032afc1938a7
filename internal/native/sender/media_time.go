package sender

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// maxFrameInterval keeps a pause of the host from counting as media.
const maxFrameInterval = time.Second

// GetSentMediaTime returns the duration of the video or of the audio that has been sent, whichever is more. A frame
// that a restart has repeated counts again.
func (s *Sender) GetSentMediaTime() time.Duration {
	return max(s.sentMediaTimes[kindVideo], s.sentMediaTimes[kindAudio])
}

// measureFrameInterval returns 0 if the predecessor of frame is not cached.
func measureFrameInterval(stream *media.Stream, frame *media.Frame) time.Duration {
	previous := stream.GetFrame(frame.Track, frame.Position-1)
	if previous == nil {
		return 0
	}
	return min(max(frame.CaptureOffset()-previous.CaptureOffset(), 0), maxFrameInterval)
}
