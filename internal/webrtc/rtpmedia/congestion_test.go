package rtpmedia

import (
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
)

func TestViewersShareABottleneck(t *testing.T) {
	const viewerCount, shareKbps = 8, 1200
	const warmUpDuration, duration = 15 * time.Second, 25 * time.Second
	cell := link.NewBottleneck(testStartTime.Add(warmUpDuration), viewerCount*shareKbps, 60_000)
	var viewers []*simulation
	for seed := range uint64(viewerCount) {
		s := newSimulation(t, standardShow, lowRendition)
		s.joinViewer(newTestParameters(), link.Parameters{RTT: time.Duration(30+5*seed) * millisecond, Cell: cell}, seed)
		viewers = append(viewers, s)
	}
	for step := range int((warmUpDuration + duration) / millisecond) {
		for index := range viewers {
			viewers[(step+index)%viewerCount].runFor(millisecond)
		}
	}
	measureShare := func(track media.Track, framesPerSecond float64) (share float64) {
		for _, s := range viewers {
			for _, frame := range s.received.tracks[track] {
				if frame.ArrivalTime.Sub(testStartTime) > warmUpDuration {
					share += 1 / (viewerCount * framesPerSecond * duration.Seconds())
				}
			}
		}
		return share
	}
	load := slices.Max(cell.LoadRatios())
	videoShare, audioShare := measureShare(media.FirstVideoTrack, 30), measureShare(media.AudioTrack, 50)
	t.Logf("highest load %.2f, video frames %.1f%%, audio frames %.1f%%", load, 100*videoShare, 100*audioShare)
	requireBetween(t, "highest load", load, 0.5, 1.25)
	requireBetween(t, "share of video frames", videoShare, 0.95, 1.02)
	requireBetween(t, "share of audio frames", audioShare, 0.98, 1.02)
}

func TestConstrainedPathsPlay(t *testing.T) {
	for name, test := range map[string]struct {
		show source.SyntheticOptions
		link link.Parameters
	}{
		"MTU of 1,240": {standardShow, link.Parameters{RTT: 40 * millisecond, MTU: 1240}},
		"500 kB keyframes": {source.SyntheticOptions{
			Kbps: 600, FPS: 15, GOP: 10 * time.Second, MinKeyframeBytes: 500_000,
		}, link.Parameters{RTT: 2 * millisecond}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, test.show)
			s.joinViewer(newTestParameters(), test.link, 1)
			s.runFor(22 * time.Second)
			frames := s.verifyVideo()
			requireBetween(t, "frame count", len(frames), 320, 660)
			for _, frame := range frames[len(frames)/4:] {
				requireBetween(t, "live delay", frame.getLiveDelay(), 0, 200*millisecond)
			}
		})
	}
}
