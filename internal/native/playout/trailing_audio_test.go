package playout

import (
	"testing"
	"time"
)

// The first viewers of a show start with a buffer far below the target, and a fixed speed never fills it.
func TestOnFrameKeepsAudioThatFallsBehindTheBuffer(t *testing.T) {
	for _, audioLag := range []time.Duration{300 * millisecond, 400 * millisecond, 700 * millisecond, second} {
		h := newHarness(true, DefaultTargetDelay)
		h.runFor(5 * second)
		h.audioLag = audioLag
		h.runFor(20 * second)
		audioCount, startTime := len(h.outputs[Audio]), h.now
		h.runFor(10 * second)
		checkBetween(t, "audio packets at a lag of "+audioLag.String(), len(h.outputs[Audio])-audioCount, 499, 501)
		checkBetween(t, "lip sync", h.delay(Audio)-h.delay(Video), -15*millisecond, 15*millisecond)
		checkBetween(t, "video interruptions", h.countInterruptions(Video, startTime), 0, 0)
	}
}
