package playout

import (
	"testing"
	"time"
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
