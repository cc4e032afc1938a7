package rtpmedia

import (
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/h264"
	"github.com/liverelay/liverelay/internal/media/source"
)

// highProfileSource states the High profile in each SPS.
type highProfileSource struct{ source.Source }

func (s highProfileSource) ReadFrame(now time.Time) (*media.Frame, time.Time) {
	frame, nextTime := s.Source.ReadFrame(now)
	if frame != nil && frame.Keyframe {
		const profileOffset, highProfile = 5, 100
		frame.Data = slices.Clone(frame.Data)
		frame.Data[profileOffset] = highProfile
	}
	return frame, nextTime
}

func newHighProfileSimulation(t *testing.T, renditions ...source.SyntheticOptions) *simulation {
	s := newSimulation(t, renditions...)
	s.tracks[1].source = highProfileSource{s.tracks[1].source}
	return s
}

func (s *simulation) countHighProfileKeyframes() (count int) {
	for _, frame := range s.received.tracks[media.FirstVideoTrack] {
		if h264.ExceedsBaseline(frame.Data) {
			count++
		}
	}
	return count
}

func TestBaselineViewerGetsNoHighProfileFrame(t *testing.T) {
	for _, joinTime := range []time.Duration{0, 5 * time.Second} {
		s := newHighProfileSimulation(t, standardShow, lowRendition)
		s.tracks[2].delay = 100 * time.Millisecond // Each generation begins with the High rendition.
		s.runFor(joinTime)
		s.joinViewer(newTestParameters(), cleanLink, 1)
		s.sender.SetBaselineOnly(true)
		s.runFor(10 * time.Second)
		s.startGeneration()
		s.runFor(10 * time.Second)
		requireBetween(t, "frames", len(s.verifyVideo()), 585, 660)
		requireBetween(t, "High keyframes", s.countHighProfileKeyframes(), 0, 0)
		repairCount := s.sender.GetStatistics().RepairCount
		s.runFor(10 * time.Second)
		requireBetween(t, "probe packets", s.sender.GetStatistics().RepairCount-repairCount, 0, 0)
		load, _ := s.sender.MeasureLoad(s.Now())
		if expected := s.stream.GetBitrate(s.tracks[2].track); load.MaxBitrate != expected {
			t.Errorf("load.MaxBitrate = %d, expected the Baseline rendition's %d", load.MaxBitrate, expected)
		}

		s.sender.SetBaselineOnly(false)
		s.runFor(10 * time.Second)
		requireBetween(t, "High keyframes without the restriction", s.countHighProfileKeyframes(), 1, 10)
	}
}

func TestShowWithoutBaselineReachesABaselineViewer(t *testing.T) {
	for joinTime, maxDelay := range map[time.Duration]time.Duration{0: 450 * time.Millisecond, 4010 * time.Millisecond: 150 * time.Millisecond} {
		s := newHighProfileSimulation(t, standardShow)
		s.runFor(joinTime)
		s.joinViewer(newTestParameters(), cleanLink, 1)
		s.sender.SetBaselineOnly(true)
		s.runFor(maxDelay)
		requireBetween(t, "High keyframes", s.countHighProfileKeyframes(), 1, 2)
	}
}
