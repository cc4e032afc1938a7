package rtpmedia

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/loadtest/link"
)

func TestOverloadedRelayKeepsVideoWithinThePlayoutDelay(t *testing.T) {
	for _, parameters := range []link.Parameters{
		{RTT: 25 * millisecond, Jitter: 5 * millisecond, LossPercent: 0.5, DownKbps: 30_000, BufferBytes: 200_000},
		{RTT: 55 * millisecond, Jitter: 10 * millisecond, LossPercent: 1, DownKbps: 15_000, BufferBytes: 400_000},
		{RTT: 110 * millisecond, Jitter: 20 * millisecond, LossPercent: 3, DownKbps: 5000, BufferBytes: 48_000},
	} {
		s := newSimulation(t, standardShow)
		s.joinViewer(newTestParameters(), parameters, 1)
		s.runFor(5 * time.Second)
		s.sender.SetServiceLimits(congestion.ServiceLimits{UsesLargeBatches: true})
		startCount := len(s.verifyVideo())
		for range 200 {
			s.isSenderPaused = true
			s.runFor(99 * millisecond)
			s.isSenderPaused = false
			s.runFor(millisecond)
		}
		timelyCount := 0
		for _, frame := range s.verifyVideo()[startCount:] {
			if frame.getLiveDelay() <= parameters.RTT/2+s.sender.playoutDelay.current {
				timelyCount++
			}
		}
		if timelyCount < 540 {
			t.Errorf("RTT %v: %d of 600 frames arrived in time, expected at least 540", parameters.RTT, timelyCount)
		}
	}
}

func TestMaxSpeedCapsTheSendingRate(t *testing.T) {
	s := newSimulation(t, standardShow)
	s.joinViewer(newTestParameters(), link.Parameters{RTT: 40 * millisecond, DownKbps: 30_000}, 1)
	s.runFor(5 * time.Second)
	measureBytes := func(maxSpeed float64) float64 {
		s.sender.SetServiceLimits(congestion.ServiceLimits{MaxSpeed: maxSpeed})
		startCount := s.sender.statistics.ByteCount
		s.runFor(2 * time.Second)
		return float64(s.sender.statistics.ByteCount - startCount)
	}
	usual, capped, restored := measureBytes(0), measureBytes(0.7), measureBytes(0)
	if capped < 0.6*usual || capped > 0.8*usual || restored < 0.95*usual {
		t.Errorf("sent %.0f bytes before, %.0f at a MaxSpeed of 0.7, and %.0f afterwards", usual, capped, restored)
	}
}

func TestLatenessStaysVisibleAfterASkip(t *testing.T) {
	s := newSimulation(t, standardShow)
	s.joinViewer(newTestParameters(), cleanLink, 1)
	s.runFor(5500 * millisecond)
	s.isSenderPaused = true
	s.runFor(900 * millisecond)
	s.isSenderPaused = false
	s.runFor(millisecond)
	load, _ := s.sender.MeasureLoad(s.Now())
	requireBetween(t, "skip count", s.sender.GetStatistics().SkipCount, 1, 1)
	requireBetween(t, "lateness", load.Lateness, 300*millisecond, 400*millisecond)
}
