package rtpmedia

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
)

func TestHostSendsEveryFrameAfterAShortPause(t *testing.T) {
	for pause, expectsSkip := range map[time.Duration]bool{
		600 * time.Millisecond: false, 1800 * time.Millisecond: false, 3 * time.Second: true,
	} {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			s := newSimulation(t, source.SyntheticOptions{})
			s.joinViewer(newTestParameters(), link.Parameters{RTT: 20 * time.Millisecond}, 1)
			s.sender = NewHostSender(s.Now(), newTestParameters(), s.stream, HostOptions{MaxPacketSize: 1200})
			// The pause includes the keyframe at 4 s.
			s.runFor(3700 * time.Millisecond)
			s.isSenderPaused = true
			s.runFor(pause)
			s.isSenderPaused = false
			s.runFor(2 * time.Second)
			statistics := s.sender.GetStatistics()
			if (statistics.SkipCount > 0) != expectsSkip || (statistics.LateAudioCount > 0) != expectsSkip {
				t.Errorf("%d video skips and %d skipped audio frames, expectsSkip = %v",
					statistics.SkipCount, statistics.LateAudioCount, expectsSkip)
			}
			sentCount := int(s.stream.GetLatest(media.FirstVideoTrack).Position) - int(s.generation) + 1
			if !expectsSkip {
				requireBetween(t, "received frames", len(s.verifyVideo()), sentCount-2, sentCount)
			}
		})
	}
}
