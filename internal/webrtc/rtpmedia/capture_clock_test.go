package rtpmedia

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// Capture times that trail the arrivals would take that time from the buffer of every viewer under a deadline.
func TestCaptureTimesKeepUpWithTimestampsThatStepBack(t *testing.T) {
	const interval = 20 * time.Millisecond
	for _, track := range []media.Track{media.AudioTrack, media.FirstVideoTrack} {
		for _, step := range []time.Duration{50 * time.Millisecond, 500 * time.Millisecond, time.Minute} {
			clock := captureClock{track: track}
			for elapsed := time.Duration(0); elapsed < 2*time.Second; elapsed += interval {
				hostTime := time.Hour + elapsed
				if elapsed >= time.Second {
					hostTime -= step
				}
				arrivalTime := testStartTime.Add(elapsed).UnixMicro()
				captureTime := clock.addFrame(uint32(track.ConvertToTicks(hostTime.Microseconds())), arrivalTime)
				if captureTime != arrivalTime {
					t.Fatalf("track %d, step of %v: the capture time after %v is off by %d µs", track, step, elapsed, captureTime-arrivalTime)
				}
			}
		}
	}
}
