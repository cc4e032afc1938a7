package native

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/relay/shard"
)

func TestWakeIntervalIsShortOnlyWhileNeeded(t *testing.T) {
	h := newHarness(t, 10)
	h.publishKeyframe()
	var v *scriptedViewer
	for _, cause := range []struct {
		name string
		run  func()
	}{
		{"join", func() { v = h.joinViewer() }},
		{"restart", func() { v.send(v.buildRestart()) }},
		{"resume", func() { v.send(v.buildResume(1)) }},
		{"15 Mbit/s", func() {
			h.joinViewer()
			for range 120 {
				h.publishKeyframe()
				h.advanceTime(time.Second / 30)
			}
		}},
	} {
		h.advanceTime(shard.ShortWakeDuration)
		before := h.shard.WakeInterval(h.Now())
		cause.run()
		if after := h.shard.WakeInterval(h.Now()); before != shard.LongWakeInterval || after != shard.ShortWakeInterval {
			t.Errorf("%s: the interval went from %v to %v, expected %v to %v", cause.name, before, after, shard.LongWakeInterval, shard.ShortWakeInterval)
		}
	}
}

// Behind a shallow buffer a viewer gets 2 packets per wake-up, which is 3.3 Mbit/s at shard.LongWakeInterval.
func TestLongWakeIntervalNeedsAStreamThatFitsTheSmallestBurst(t *testing.T) {
	const frameRate = 30
	for bitrate, expected := range map[int]time.Duration{2_000_000: shard.LongWakeInterval, 3_000_000: shard.ShortWakeInterval} {
		h := newHarness(t, 10)
		h.publishKeyframe()
		h.joinViewer()
		for range 4 * frameRate {
			h.advanceTime(time.Second / frameRate)
			h.publication.AppendFrame(&media.Frame{
				Track: media.FirstVideoTrack, Data: make([]byte, bitrate/8/frameRate), CaptureTime: h.Now().UnixMicro(), ArrivalTime: h.Now(),
			})
		}
		if actual := h.shard.WakeInterval(h.Now()); actual != expected {
			t.Errorf("the interval at %d bit/s is %v, expected %v", bitrate, actual, expected)
		}
	}
}
