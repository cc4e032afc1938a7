package playout

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

func TestQueuedFramesPlayAfterCaptureTimesGoBack(t *testing.T) {
	for _, clockStep := range []time.Duration{-second, -time.Minute} {
		h := newHarness(false, DefaultTargetDelay)
		h.runFor(fillDuration)
		stepTime, frameCount := h.now, len(h.outputs[Video])
		h.clockStep = clockStep
		h.runFor(DefaultTargetDelay / 2)
		checkBetween(t, "frames after the step", len(h.outputs[Video])-frameCount, 10, 10)
		checkBetween(t, "audio interruptions", h.countInterruptions(Audio, stepTime), 0, 0)
		checkBetween(t, "video interruptions", h.countInterruptions(Video, stepTime), 0, 0)
		h.runFor(2 * fillDuration)
		h.checkSteady(t, DefaultTargetDelay)
	}
}

func TestTracksShareTheirClockIfANewGenerationBeginsWithOlderVideo(t *testing.T) {
	var b buffer
	addFrame := func(kind Kind, generation media.Generation, captureTime time.Duration) time.Duration {
		frame := &Frame{}
		frame.Track, frame.Generation, frame.CaptureTime, frame.Data = media.Track(kind), generation, captureTime.Microseconds(), []byte{0xf8}
		b.addFrame(0, frame)
		return frame.time
	}
	addFrame(Audio, 1, second)
	previous := addFrame(Video, 1, second)
	audioPosition := addFrame(Audio, 2, time.Minute)
	for age := second; age >= 0; age -= 40 * millisecond {
		position := addFrame(Video, 2, time.Minute-age)
		checkBetween(t, "video position", position, previous, audioPosition)
		previous = position
	}
	checkBetween(t, "position of the audio's capture time", previous, audioPosition, audioPosition)
}
