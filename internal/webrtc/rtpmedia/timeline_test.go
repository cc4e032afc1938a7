package rtpmedia

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
)

var slideShow = source.SyntheticOptions{FPS: 1, Kbps: 100, GOP: 250 * time.Second}

func TestAudioThatArrivesWithEachSlideIsSent(t *testing.T) {
	s := newSimulation(t, slideShow)
	s.joinViewer(newTestParameters(), cleanLink, 1)
	s.runFor(2 * time.Second)
	for range 10 {
		s.AdvanceTime(800 * millisecond)
		for range 100 { // The whole burst precedes the next Poll.
			s.captureFrames(s.tracks[media.AudioTrack])
		}
		s.runFor(200 * millisecond)
	}
	requireBetween(t, "audio frames of 600", len(s.received.tracks[media.AudioTrack]), 599, 600)
}

func TestViewerOfSlidesReachesLiveQuickly(t *testing.T) {
	s := newSimulation(t, slideShow)
	s.runFor(200 * time.Second)
	s.joinViewer(newTestParameters(), cleanLink, 1)
	s.runFor(4 * time.Second)
	requireBetween(t, "live delay", getLast(s.verifyVideo()).getLiveDelay(), 0, 100*millisecond)
}

// After a suspension, ffmpeg continues its timestamps where they stopped, and catches up at 1.05 times real time.
func TestTimestampsFollowRealTimeAfterTheHostWasSuspended(t *testing.T) {
	const suspension = 4 * time.Second
	s := newSimulation(t, lowRendition)
	s.joinViewer(newTestParameters(), cleanLink, 1)
	s.runFor(2 * time.Second)
	s.AdvanceTime(suspension)
	audioCount := len(s.received.tracks[media.AudioTrack])
	for delay := suspension; delay > suspension/2; delay -= millisecond {
		s.tracks[0].delay, s.tracks[1].delay = delay, delay
		s.runFor(20 * millisecond)
	}
	frames := s.verifyVideo()
	for _, frame := range frames {
		timestampOffset := time.Duration(frame.Timestamp-frames[0].Timestamp) * time.Second / 90_000
		if drift := frame.ArrivalTime.Sub(frames[0].ArrivalTime) - timestampOffset; drift.Abs() > 100*millisecond {
			t.Fatalf("frame %d arrives %v after its timestamp", frame.info.FrameNumber, drift)
		}
	}
	audio := s.received.tracks[media.AudioTrack][audioCount+1:]
	requireBetween(t, "audio frames of 2,100", len(audio), 2058, 2064)
	for index, frame := range audio[1:] {
		if step := frame.Timestamp - audio[index].Timestamp; step != 960 {
			t.Fatalf("audio frame %d has timestamp step %d, expected 960", index, step)
		}
	}
	requireBetween(t, "sync error", s.getSyncError().Abs(), 0, 60*millisecond)
}

func TestPlayoutDelayCoversRepairsAtTheOrigin(t *testing.T) {
	s := newSimulation(t, lowRendition)
	s.joinViewer(newTestParameters(), cleanLink, 1)
	for _, delay := range []time.Duration{0, 200 * millisecond, 0} {
		s.tracks[1].delay = delay
		s.runFor(time.Second)
	}
	requireBetween(t, "playout delay after a stall", s.sender.playoutDelay.current, 180*millisecond, 250*millisecond)
	s.runFor(time.Minute)
	requireBetween(t, "playout delay a minute later", s.sender.playoutDelay.current, 0, 40*millisecond)
}

func TestSkippedAudioIsCounted(t *testing.T) {
	s := newSimulation(t, lowRendition)
	s.runFor(time.Second)
	s.joinViewer(newTestParameters(), cleanLink, 1)
	s.runFor(2 * time.Second)
	requireBetween(t, "LateAudioCount after the join", int(s.sender.GetStatistics().LateAudioCount), 0, 0)
	countUnsentFrames := func() int {
		return int(s.stream.GetLatest(media.AudioTrack).Position) - int(s.sender.audio.packetCount)
	}
	initialCount := countUnsentFrames()
	s.isSenderPaused = true
	s.runFor(2 * time.Second)
	s.isSenderPaused = false
	s.runFor(time.Second)
	skippedCount := countUnsentFrames() - initialCount
	requireBetween(t, "skipped audio frames", skippedCount, 95, 105)
	requireBetween(t, "LateAudioCount", int(s.sender.GetStatistics().LateAudioCount), skippedCount, skippedCount)
}

func TestVideoTimestampsAreCaptureTimes(t *testing.T) {
	s := newSimulation(t, standardShow)
	s.tracks[0].delay, s.tracks[1].delay = 120*millisecond, 150*millisecond
	s.runFor(1500 * millisecond)
	s.joinViewer(newTestParameters(), cleanLink, 1)
	for range 2 {
		s.runFor(2 * time.Second)
		frame := getLast(s.verifyVideo())
		expected := uint32(frame.Track.ConvertToTicks(frame.info.CaptureTime.UnixMicro()))
		requireBetween(t, "timestamp minus capture time, in ticks", int(int32(frame.Timestamp-expected)), -2, 2)
		s.startGeneration()
	}
}

func TestAudioStaysContiguousWhileTheOriginCorrectsCaptureTimes(t *testing.T) {
	s := newSimulation(t, lowRendition)
	s.joinViewer(newTestParameters(), cleanLink, 1)
	for range 200 {
		s.clockOffset -= 333 * time.Microsecond
		s.runFor(20 * millisecond)
	}
	audio := s.received.tracks[media.AudioTrack]
	requireBetween(t, "audio frames of 200", len(audio), 198, 200)
	for index, frame := range audio[1:] {
		requireBetween(t, "timestamp step", int(frame.Timestamp-audio[index].Timestamp), 960, 960)
	}
}
