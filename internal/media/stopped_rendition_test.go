package media

import (
	"testing"
	"time"
)

// buildStreamWithStoppedRendition returns 30 s of audio, and of the second rendition if hasLiveRendition. The first
// rendition stops after 5 s.
func buildStreamWithStoppedRendition(hasLiveRendition bool) *Stream {
	stream := NewStream()
	appendFrame := func(track Track, index, gopLength int) {
		frame := buildFrame(index, gopLength, []byte{1})
		frame.Track = track
		stream.Append(frame)
	}
	for index := range 750 {
		appendFrame(AudioTrack, index, 1)
		if index < 125 {
			appendFrame(FirstVideoTrack, index, 50)
		}
		if hasLiveRendition {
			appendFrame(FirstVideoTrack+1, index, 50)
		}
	}
	return stream
}

func requireRecentFrame(t *testing.T, stream *Stream, frame *Frame) {
	t.Helper()
	if age := getCaptureInterval(frame, stream.GetLatest(AudioTrack)); age > relayHistory {
		t.Fatalf("track %d starts with a frame that is %v old, expected at most %v", frame.Track, age, relayHistory)
	}
}

func TestNewChildGetsNothingOfAStoppedRendition(t *testing.T) {
	stream := buildStreamWithStoppedRendition(true)
	if frame := stream.FindFrameForRelay(FirstVideoTrack, 0); frame != nil {
		t.Errorf("the stopped rendition starts at %v, expected no frame", frame.CaptureOffset())
	}
	requireRecentFrame(t, stream, stream.FindFrameForRelay(FirstVideoTrack+1, 0))
	requireRecentFrame(t, stream, stream.FindFrameForRelay(AudioTrack, 0))

	next := buildFrame(125, 50, []byte{1})
	next.CaptureTime = (30 * time.Second).Microseconds()
	stream.Append(next)
	if frame := stream.FindFrameForRelay(FirstVideoTrack, 0); frame != stream.GetLatestKeyframe(FirstVideoTrack) {
		t.Errorf("the continued rendition starts with %+v, expected its latest keyframe", frame)
	}
}

func TestNewChildGetsAStillPictureWithLiveAudio(t *testing.T) {
	stream := buildStreamWithStoppedRendition(false)
	if stream.FindFrameForRelay(FirstVideoTrack, 0) == nil {
		t.Error("the only rendition has no start frame")
	}
	requireRecentFrame(t, stream, stream.FindFrameForRelay(AudioTrack, 0))
}

func TestNewGenerationStartsWithoutAStoppedRendition(t *testing.T) {
	stream := buildStreamWithStoppedRendition(true)
	frames := stream.ListStartFrames()
	if len(frames) != 100 {
		t.Errorf("%d start frames, expected 50 of video and 50 of audio", len(frames))
	}
	for _, frame := range frames {
		requireRecentFrame(t, stream, frame)
	}
}
