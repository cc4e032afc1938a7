package native

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

func TestFirstKeyframeHasPreciseTimers(t *testing.T) {
	h := newHarness(t, 10)
	h.publishKeyframe()
	h.joinViewer()
	if h.output.preciseWakeCount == 0 {
		t.Error("a join requested no precise wake-up")
	}
}

func TestOnlyAStreamThatExceedsTheBurstsKeepsPreciseTimers(t *testing.T) {
	const frameRate = 30
	for bitrate, expected := range map[int]bool{2_000_000: false, 8_000_000: true} {
		h := newHarness(t, 10)
		publishFrames := func(count int) {
			for range count {
				h.advanceTime(time.Second / frameRate)
				h.publication.AppendFrame(&media.Frame{
					Track: media.FirstVideoTrack, Data: make([]byte, bitrate/8/frameRate),
					CaptureTime: h.Now().UnixMicro(), ArrivalTime: h.Now(),
				})
			}
		}
		h.publishKeyframe()
		publishFrames(4 * frameRate)
		h.publishKeyframe()
		h.joinViewer()
		publishFrames(frameRate / 2)
		if len(h.connections) != 1 {
			t.Fatalf("%d connections, expected 1", len(h.connections))
		}
		for _, connection := range h.connections {
			if actual := connection.media.sender.NeedsPreciseTimers(); actual != expected {
				t.Errorf("NeedsPreciseTimers at %d bit/s = %t, expected %t", bitrate, actual, expected)
			}
		}
	}
}
