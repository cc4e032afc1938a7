package rtpmedia

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/shows"
)

func TestPlayoutDelayFollowsTheShowsPresentationDelay(t *testing.T) {
	s := newSimulation(t, standardShow)
	s.tracks[1].delay = 90 * millisecond
	s.joinViewer(newTestParameters(), link.Parameters{RTT: 60 * millisecond, DownKbps: 20_000}, 1)
	s.sender.SetReportStartTime(s.Now())
	for _, delay := range []time.Duration{400 * millisecond, 2 * time.Second, 300 * millisecond} {
		s.stream.SetSettings(shows.Settings{PresentationDelayMillis: int(delay.Milliseconds())})
		s.runFor(30 * time.Second)
		total := getLast(s.verifyVideo()).getLiveDelay() + s.sender.playoutDelay.current
		requireBetween(t, "arrival plus playout delay", total, delay-deadlineMargin-20*millisecond, delay)
	}
	s.stream.SetSettings(shows.Settings{})
	s.runFor(30 * time.Second)
	requireBetween(t, "playout delay without a deadline", s.sender.playoutDelay.current, 0, 50*millisecond)
}

func TestViewerOnASlowLossyLinkTrailsTheDeadlineByOneRepair(t *testing.T) {
	s := newSimulation(t, standardShow)
	s.stream.SetSettings(shows.Settings{PresentationDelayMillis: 300})
	s.joinViewer(newTestParameters(), link.Parameters{RTT: 200 * millisecond, LossPercent: 3, DownKbps: 20_000}, 1)
	s.runFor(10 * time.Second)
	requireBetween(t, "playout delay", s.sender.playoutDelay.current, 330*millisecond, 400*millisecond)
}
