package e2e

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/mediasim"
	"github.com/liverelay/liverelay/internal/media/audio"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/native/playout"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/webrtc/publisher"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
	"github.com/liverelay/liverelay/mobile"
)

// The real sender, receiver and player run in virtual time, so the result does not depend on the machine.
func TestFlashClipAcrossCatchUpAndCrash(t *testing.T) {
	t.Parallel()
	const watchDuration = 20 * time.Second
	show := mediasim.RecordShow(encodeFlashClip(t), 2*watchDuration)
	weakLink := link.Parameters{RTT: 110 * time.Millisecond, LossPercent: 3, DownKbps: 700, BufferBytes: 48_000}
	goodLink := link.Parameters{RTT: 55 * time.Millisecond, LossPercent: 1, DownKbps: 15_000, BufferBytes: 400_000}
	for name, test := range map[string]struct {
		link        link.Parameters
		keyframeAge time.Duration
		// The audio gains from minGain to maxGain on real time by stretching.
		minGain, maxGain time.Duration
	}{
		"fast playback": {weakLink, 1500 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second},
		"slow playback": {goodLink, 0, -time.Second, -300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			var output presentation
			var gain time.Duration
			var steps []audio.Step
			joinTime := 2*time.Second + test.keyframeAge
			result := mediasim.RunTrial(mediasim.Trial{
				Show: show, Link: test.link, JoinTime: joinTime, EndTime: joinTime + watchDuration + time.Second,
				Fault: mediasim.Fault{Time: joinTime + watchDuration/2, Crash: true},
				OnVideo: func(frame playout.VideoFrame) {
					output.addVideo(frame.Data, frame.PresentationTime, !frame.IsDecodeOnly)
				},
				OnAudio: func(heardTime time.Time, step playout.AudioStep) {
					if len(steps) == 0 {
						output.soundTime = heardTime
					}
					if step.Packet != nil {
						gain += step.MediaDuration - audio.SampleDuration(step.SampleCount)
					}
					step.Packet = slices.Clone(step.Packet)
					step.NextPacket = slices.Clone(step.NextPacket)
					steps = append(steps, step.Step)
				},
			})
			requireNoError(t, result.Err)
			t.Log("impairments:", result.Experience.Impairments)
			output.pcm = make([]int16, audio.CountSamples(watchDuration)*audio.ChannelCount)
			audio.NewRenderer().Render(output.pcm, func(time.Duration) audio.Step {
				step := steps[0]
				steps = steps[1:]
				return step
			})
			if gain < test.minGain || gain > test.maxGain {
				t.Errorf("stretching gained %v, expected %v to %v", gain, test.minGain, test.maxGain)
			}
			output.checkTone(t, watchDuration-time.Second)
			output.checkLipSync(t, 14)
		})
	}
}

// Long buffers in the SDK and in the device let this test pass on a machine that stalls its processes.
func TestFlashClipAcrossARealRelayCrash(t *testing.T) {
	t.Parallel()
	const show, pullInterval, deviceBuffer = "flashes", 10 * time.Millisecond, 500 * time.Millisecond
	cluster := startSDKCluster(t, nil)
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	host := publisher.Options{
		URL:     signaling.BuildEndpointURL(cluster.GetGatewayURL(), show, signaling.WHIP),
		Token:   signToken(t, cluster.Cluster, show, auth.RolePublisher),
		Sources: []source.Source{encodeFlashClip(t)}, PacketBytes: 1200, Logger: slog.New(slog.DiscardHandler),
	}
	goroutines.Go(func() { _ = publisher.Publish(ctx, host) }) // A failure leaves the viewers without frames.
	startViewer := func(onVideo func(client.VideoFrame)) *client.Viewer {
		viewer, err := client.New(client.Options{
			Bootstrap: cluster.fetchBootstrap(), Show: show,
			Token:       signToken(t, cluster.Cluster, show, auth.RoleViewer),
			TargetDelay: playout.MaxTargetDelay, OnVideo: onVideo,
		})
		requireNoError(t, err)
		goroutines.Go(func() { _ = viewer.Run(ctx) })
		return viewer
	}
	waitForFrames := func(viewer *client.Viewer, frameCount uint64) {
		frameCount += viewer.GetStatistics().VideoFrameCount
		waitUntil(t, func() error {
			if statistics := viewer.GetStatistics(); statistics.VideoFrameCount < frameCount {
				return fmt.Errorf("statistics = %+v, expected %d frames", statistics, frameCount)
			}
			return nil
		})
	}
	// A keyframe that is 1 s old gives the second viewer that much buffer from its start.
	waitForFrames(startViewer(nil), 30)

	output := presentation{soundTime: time.Now().Add(deviceBuffer)}
	viewer := startViewer(func(frame client.VideoFrame) {
		// A frame that a stall of this process has delayed is dropped, as a display would do.
		isInTime := time.Until(frame.PresentationTime) > 0
		output.addVideo(frame.Data, frame.PresentationTime, !frame.IsDecodeOnly && isInTime)
	})
	goroutines.Go(func() {
		pcm := make([]int16, audio.CountSamples(pullInterval)*client.ChannelCount)
		for heardTime := output.soundTime; ; heardTime = heardTime.Add(pullInterval) {
			time.Sleep(time.Until(heardTime) - deviceBuffer)
			viewer.ReadAudio(pcm, time.Until(heardTime))
			if ctx.Err() != nil {
				return
			}
			output.pcm = append(output.pcm, pcm...)
		}
	})
	waitForFrames(viewer, 150)
	cluster.findRelay(viewer.GetStatistics().Relay).Kill()
	waitForFrames(viewer, 150)
	cancel()
	goroutines.Wait()
	output.checkTone(t, 8*time.Second)
	output.checkLipSync(t, 5)
}

func TestWatchRecordsBothTracks(t *testing.T) {
	t.Parallel()
	cluster := startSDKCluster(t, nil)
	outputPath := filepath.Join(t.TempDir(), "output.TS")
	watch, _ := cluster.startClient("watch", auth.RoleViewer, "--output", outputPath)
	waitUntil(t, func() error {
		if info, err := os.Stat(outputPath); err != nil || info.Size() < 300_000 {
			return fmt.Errorf("the recording is too short: %v", info)
		}
		return nil
	})
	requireNoError(t, watch.Process.Signal(syscall.SIGINT))
	requireNoError(t, watch.Wait())
	recording, err := os.ReadFile(outputPath)
	requireNoError(t, err)
	frameCount := len(runFFmpeg(t, recording, "-i - -vf scale=1:1 -pix_fmt gray -f rawvideo"))
	videoDuration := time.Duration(frameCount) * time.Second / 30
	audioDuration := audio.SampleDuration(len(runFFmpeg(t, recording, "-i - -af aresample=async=1 -ac 1 -f s8")))
	if videoDuration < time.Second || (videoDuration-audioDuration).Abs() > 300*time.Millisecond {
		t.Errorf("the recording has %v of video and %v of audio", videoDuration, audioDuration)
	}
}

// videoSink is a mobile.VideoSink.
type videoSink struct {
	frameCount, latestSize atomic.Int64
	startsWithKeyframe     atomic.Bool
}

func (s *videoSink) OnVideo(data []byte, _, _ int64, isKeyframe, _ bool) {
	if s.frameCount.Load() == 0 {
		s.startsWithKeyframe.Store(isKeyframe)
	}
	if !isKeyframe {
		s.latestSize.Store(int64(len(data)))
	}
	s.frameCount.Add(1)
}

func TestMobilePlayerLimitsTheRendition(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{startCluster(t, localcluster.Options{}), t}
	cluster.startClient("publish", auth.RolePublisher, "--kbps", "1500,200", "--gop", "1s")
	sink := &videoSink{}
	player, err := mobile.StartPlayer(&mobile.Options{
		Bootstrap: string(cluster.fetchBootstrap()), Show: sdkShow, VideoSink: sink,
		Token: signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer),
	}, &mobileApp{})
	requireNoError(t, err)
	defer player.Stop()
	for _, maxBitrate := range []int{0, 500_000} {
		player.SetMaxBitrate(maxBitrate)
		waitUntil(t, func() error {
			if size := sink.latestSize.Load(); (size > 2000) != (maxBitrate == 0) {
				return fmt.Errorf("a frame has %d bytes with maxBitrate %d", size, maxBitrate)
			}
			return nil
		})
	}
}

func TestMobilePlayerPausesAndResumes(t *testing.T) {
	t.Parallel()
	cluster := startSDKCluster(t, nil)
	sink := &videoSink{}
	player, err := mobile.StartPlayer(&mobile.Options{
		Bootstrap: string(cluster.fetchBootstrap()), Show: sdkShow, VideoSink: sink,
		Token: signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer),
	}, &mobileApp{})
	requireNoError(t, err)
	defer player.Stop()
	waitForPlayback := func(isExpected bool) {
		t.Helper()
		waitUntil(t, func() error {
			hasSound := slices.Max(player.ReadAudio(mobile.SampleRate/50, 0)) > 0
			viewerCount := 0.0
			for _, relay := range cluster.ListNodes(config.RoleRelay, "") {
				count, _ := relay.GetMetric(t.Context(), "liverelay_viewers")
				viewerCount += count
			}
			if hasSound != isExpected || (viewerCount > 0) != isExpected || isExpected && sink.frameCount.Load() == 0 {
				return fmt.Errorf("hasSound = %v, with %v viewers", hasSound, viewerCount)
			}
			return nil
		})
	}
	waitForPlayback(true)
	player.Pause()
	waitForPlayback(false)
	paused := player.GetStatistics()
	if frameCount := sink.frameCount.Swap(0); paused.VideoFrameCount != frameCount {
		t.Errorf("statistics = %+v, expected %d frames", paused, frameCount)
	}
	player.Resume()
	waitForPlayback(true)
	statistics := player.GetStatistics()
	if !sink.startsWithKeyframe.Load() || statistics.JoinCount <= paused.JoinCount {
		t.Errorf("statistics = %+v, expected another join that starts with a keyframe", statistics)
	}
}
