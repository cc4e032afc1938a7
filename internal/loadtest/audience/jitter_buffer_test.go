package audience

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
)

func TestVideoJitterBufferHidesOnlyTheDelaysThatItExpects(t *testing.T) {
	const frameInterval, repairedIndex = 40 * time.Millisecond, 420
	for name, test := range map[string]struct {
		repairDelay, minPlayoutDelay time.Duration
		expectsSmooth                bool
	}{
		"keyframes":                        {0, 0, true},
		"a repair":                         {200 * time.Millisecond, 0, false},
		"a repair within the relay's hint": {200 * time.Millisecond, 250 * time.Millisecond, true},
	} {
		var buffer videoJitterBuffer
		var arrivalTime, renderTime, maxDeviation time.Duration
		reception := rtpmedia.ReceiverStatistics{MinPlayoutDelay: test.minPlayoutDelay}
		for index := range 500 {
			frame := &media.Frame{Track: media.FirstVideoTrack, Timestamp: uint32(index * 3600), Data: make([]byte, 8000)}
			if index%50 == 0 {
				frame.Data = make([]byte, 40_000)
			}
			transit := time.Duration(len(frame.Data)) * time.Microsecond
			if index == repairedIndex {
				transit += test.repairDelay
				reception.RepairedPacketCount++
			}
			arrivalTime = max(arrivalTime, time.Duration(index)*frameInterval+transit)
			previous := renderTime
			if renderTime = buffer.scheduleFrame(arrivalTime, frame, reception); index > 125 {
				maxDeviation = max(maxDeviation, (renderTime - previous - frameInterval).Abs())
			}
		}
		if isSmooth := maxDeviation < 5*time.Millisecond; isSmooth != test.expectsSmooth {
			t.Errorf("%s: frame intervals deviate by %v, but expectsSmooth = %v", name, maxDeviation, test.expectsSmooth)
		}
	}
}

func TestAudioJitterBufferReachesThePictureWithoutAGap(t *testing.T) {
	const transit, videoDelay = 30 * time.Millisecond, 400 * time.Millisecond
	var buffer audioJitterBuffer
	end := transit + minAudioBuffer
	for captureTime := time.Duration(0); captureTime < 8*time.Second; captureTime += source.AudioPacketDuration {
		start, duration := buffer.schedulePacket(captureTime+transit, captureTime, captureTime+videoDelay)
		if start != end {
			t.Fatalf("a packet starts at %v, expected %v", start, end)
		}
		end += duration
	}
	if (buffer.delay - videoDelay).Abs() > syncTolerance {
		t.Errorf("delay = %v, expected %v", buffer.delay, videoDelay)
	}
}
