package rtpmedia

import (
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
)

func TestRenditionFollowsTheViewersMaxBitrate(t *testing.T) {
	s := newSimulation(t, standardShow, lowRendition)
	s.runFor(5 * time.Second)
	s.joinViewer(newTestParameters(), cleanLink, 1)
	for _, phase := range []struct {
		maxBitrate   uint32
		expectedShow string
	}{{1_000_000, "low"}, {0, "high"}, {1, "low"}, {5_000_000, "high"}} {
		s.sender.SetRenditionLimits(RenditionLimits{MaxBitrate: phase.maxBitrate})
		s.runFor(5 * time.Second)
		frameCount, repairCount := len(s.verifyVideo()), s.sender.GetStatistics().RepairCount
		s.runFor(10 * time.Second)
		frames := slices.DeleteFunc(s.verifyVideo()[frameCount:], func(frame viewedFrame) bool { return frame.info.Show != phase.expectedShow })
		requireBetween(t, "frames of rendition "+phase.expectedShow, len(frames), 298, 302)
		requireBetween(t, "probe packets", s.sender.GetStatistics().RepairCount-repairCount, 0, 0)
	}
}

func TestViewerGetsTheSmallestRenditionThatCoversItsDisplay(t *testing.T) {
	const large, small = media.FirstVideoTrack, media.FirstVideoTrack + 1
	stream, startTime := media.NewStream(), time.Now()
	for index, layer := range source.NewDemoLayers() {
		layer.Restart(startTime)
		frame, _ := layer.ReadFrame(startTime.Add(time.Second))
		for !frame.Track.IsVideo() {
			frame, _ = layer.ReadFrame(startTime.Add(time.Second))
		}
		frame.Track, frame.Generation, frame.Position = large+media.Track(index), 1, 1
		stream.Append(frame)
	}
	smallSize := uint16(measureLongerSide(stream.GetLatestKeyframe(small).Data))
	for limits, expected := range map[RenditionLimits]media.Track{
		{DisplaySize: 1}: small, {DisplaySize: smallSize + smallSize/10}: small, {DisplaySize: smallSize + smallSize/5}: large,
		{DisplaySize: 4000}: large, {DisplaySize: 4000, MaxBitrate: 1}: small, {DisplaySize: 1280, MaxBitrate: 1}: small,
	} {
		maxBitrate := (&renditionLimiter{RenditionLimits: limits}).computeMaxBitrate(0, stream)
		if maxBitrate == 0 {
			maxBitrate = 1 << 30
		}
		if track, _ := congestion.PickRendition(stream, maxBitrate); track != expected {
			t.Errorf("%+v: track = %d, expected %d", limits, track, expected)
		}
	}
}

func TestVideoCutoffLeavesOnlySound(t *testing.T) {
	s := newSimulation(t, standardShow, lowRendition)
	s.runFor(5 * time.Second)
	s.joinViewer(newTestParameters(), cleanLink, 1)
	for _, cutoff := range []uint32{1_000_000, 1000, 1_000_000, 1000} {
		s.sender.SetRenditionLimits(RenditionLimits{MaxBitrate: cutoff, VideoCutoff: cutoff})
		s.runFor(3 * time.Second)
		frameCount, audioCount := len(s.verifyVideo()), s.sender.audio.packetCount
		s.runFor(10 * time.Second)
		bitrates, expectedCount := s.sender.MeasureBitrates(), 0
		if bitrates.Lowest <= int(cutoff) {
			expectedCount = 300
		}
		requireBetween(t, "video frames", len(s.verifyVideo())-frameCount, expectedCount*99/100, expectedCount*101/100)
		requireBetween(t, "audio packets", int(s.sender.audio.packetCount-audioCount), 498, 502)
		requireBetween(t, "the lowest bitrate", bitrates.Lowest, 100_000, 1_000_000)
		if hasEstimate := bitrates.Link > 0; hasEstimate != (expectedCount > 0) {
			t.Errorf("cutoff %d: bitrates = %+v, expected a link's estimate only with video", cutoff, bitrates)
		}
	}
}

func TestReservedBitrateLowersTheRendition(t *testing.T) {
	s := newSimulation(t, standardShow, lowRendition)
	s.runFor(5 * time.Second)
	s.joinViewer(newTestParameters(), cleanLink, 1)
	for _, phase := range []struct {
		reservedBitrate uint32
		expectedShow    string
	}{{90_000, "high"}, {1_000_000_000, "low"}, {0, "high"}} {
		s.sender.SetRenditionLimits(RenditionLimits{ReservedBitrate: phase.reservedBitrate})
		s.runFor(20 * time.Second)
		if frames := s.verifyVideo(); frames[len(frames)-1].info.Show != phase.expectedShow {
			t.Errorf("%+v: the rendition is %s", phase, frames[len(frames)-1].info.Show)
		}
	}
}
