package playout

import (
	"testing"
	"time"
)

// underrunWithoutVideo empties the buffer of a playing viewer, and lets only the audio return. It returns that time.
func (h *harness) underrunWithoutVideo() time.Duration {
	h.runFor(3 * second)
	h.intervals[Video] = 0
	h.isLinkUp = func() bool { return false }
	h.runFor(DefaultTargetDelay + 100*millisecond)
	h.isLinkUp = func() bool { return true }
	return h.now
}

func TestAudioRestartsAtOnceWhileVideoIsSuspended(t *testing.T) {
	h := newHarness(false, DefaultTargetDelay)
	returnTime := h.underrunWithoutVideo()
	h.player.SuspendVideo(testOrigin.Add(h.now), 3*second)
	h.runFor(200 * millisecond)
	if last := h.outputs[Audio][len(h.outputs[Audio])-1]; last.time < returnTime+100*millisecond {
		t.Errorf("audio was last heard at %v, expected it to play from its return at %v", last.time, returnTime)
	}
}

func TestAudioHoleBehindQueuedAudioIsSkippedWhileVideoHasStopped(t *testing.T) {
	h := newHarness(false, DefaultTargetDelay)
	h.underrunWithoutVideo()
	entryPoint := h.inFlight[len(h.inFlight)-1]
	entryPoint.ArrivalTime = testOrigin.Add(h.now)
	h.inFlight, h.intervals[Audio] = h.inFlight[10:12], 0
	h.runFor(100 * millisecond)
	if h.player.state == statePlaying || h.player.buffer.tracks[Audio].frames.Len() == 0 {
		t.Fatalf("state = %d, expected a stopped player with queued audio", h.player.state)
	}
	if skipTime := h.player.SkipTime(entryPoint); skipTime.IsZero() || skipTime.Sub(entryPoint.ArrivalTime) > 2*second {
		t.Errorf("SkipTime = %v, expected at most 2 s after the arrival at %v", skipTime, entryPoint.ArrivalTime)
	}
}
