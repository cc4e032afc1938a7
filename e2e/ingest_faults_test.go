package e2e

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/pion/opus"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/ingest/timeline/timelinetest"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

var (
	ingestFirstSeed = flag.Uint64("ingest-first-seed", 0, "first seed of TestIngestSurvivesEncoderFaults")
	ingestSeedCount = flag.Uint64("ingest-seeds", 1, "number of random hosts in TestIngestSurvivesEncoderFaults")
)

const (
	// Playback must be complete from ingestSettleTime after each fault, until ingestLeadTime before the next. The
	// frames that ffmpeg holds when a pause starts are never shown.
	ingestSettleTime   = 2 * time.Second
	ingestLeadTime     = 700 * time.Millisecond
	maxIngestSyncError = 80 * time.Millisecond
	// maxIngestDelay includes the viewer's buffer.
	maxIngestDelay = 2500 * time.Millisecond
	// A packet that holds the end of one tone and the start of another can be located in the wrong second. So can
	// the packets at a change of format.
	maxMislocatedToneCount = 2
)

func newHostScript(duration time.Duration, faults ...timelinetest.Fault) hostScript {
	return hostScript{
		duration: duration, firstTimestamp: 2 * time.Hour, faults: faults,
		videoFormats: []videoFormat{{0, 160, 96, 30}}, audioFormats: []audioFormat{{0, 44_100, 2}},
	}
}

func generateHostScript(seed uint64) hostScript {
	random := rand.New(rand.NewPCG(seed, 0))
	faults := timelinetest.GenerateFaults(random, 3, 4*time.Second, 3500*time.Millisecond)
	script := newHostScript(faults[len(faults)-1].EndTime()+4*time.Second, faults...)
	pickValue := func(values ...int) int { return values[random.IntN(len(values))] }
	pickInterval := func() time.Duration { return time.Duration(10+random.IntN(60)) * 100 * time.Millisecond }
	for startTime := pickInterval(); startTime < script.duration-time.Second; startTime += pickInterval() {
		script.videoFormats = append(script.videoFormats,
			videoFormat{startTime, pickValue(64, 96, 160), pickValue(64, 96, 160), pickValue(10, 15, 25, 30, 60)})
	}
	for startTime := pickInterval(); startTime < script.duration-time.Second; startTime += pickInterval() {
		script.audioFormats = append(script.audioFormats,
			audioFormat{startTime, pickValue(16_000, 32_000, 44_100, 48_000), pickValue(1, 2)})
	}
	return script
}

// TestIngestSurvivesEncoderFaults is not parallel: an ingest server that lacks CPU skips video by design.
func TestIngestSurvivesEncoderFaults(t *testing.T) {
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, GatewayCount: 1}}
	cluster := sdkCluster{startCluster(t, localcluster.Options{Regions: regions}), t}
	startIngest := func(ffmpeg string) ingestProcess {
		return cluster.startIngest("--max-shows", "100", "--renditions", "160:300",
			"--ffmpeg", testtool.FindProgram(t, ffmpeg))
	}
	latest, debian := startIngest("ffmpeg"), startIngest("/usr/bin/ffmpeg")
	// The shows play together. The test's own encoding and decoding precede and follow them.
	var shows []*scriptedShow
	addShow := func(name string, connect func(*testing.T, string) func(hostFrame), script hostScript) {
		shows = append(shows, &scriptedShow{name: name, connect: connect, script: script})
	}
	newFault := func(kind timelinetest.Kind, tracks timelinetest.Tracks, startSecond, seconds int) timelinetest.Fault {
		return timelinetest.Fault{
			Kind: kind, Tracks: tracks,
			StartTime: time.Duration(startSecond) * time.Second, Duration: time.Duration(seconds) * time.Second,
		}
	}

	addShow("phone-call", debian.connectRTMP,
		newHostScript(21*time.Second, newFault(timelinetest.Pause, timelinetest.Audio, 2, 15)))
	addShow("background", latest.connectSRT,
		newHostScript(19*time.Second, newFault(timelinetest.Pause, timelinetest.Video, 3, 12)))
	addShow("jump-and-restart", latest.connectRTMP, newHostScript(12*time.Second,
		newFault(timelinetest.Jump, timelinetest.Both, 4, 8), newFault(timelinetest.Jump, timelinetest.Both, 8, -7216)))
	addShow("late-audio", debian.connectSRT,
		newHostScript(10*time.Second, newFault(timelinetest.Pause, timelinetest.Audio, 0, 6)))
	wrapping := newHostScript(6 * time.Second)
	wrapping.firstTimestamp = -3 * time.Second
	addShow("timestamp-wrap", debian.connectSRT, wrapping)
	rotating := newHostScript(10 * time.Second)
	rotating.videoFormats = []videoFormat{{0, 64, 32, 10}, {4 * time.Second, 160, 96, 30}, {7 * time.Second, 96, 160, 30}}
	addShow("rotation", latest.connectRTMP, rotating)

	connectors := []func(*testing.T, string) func(hostFrame){
		debian.connectRTMP, latest.connectSRT, latest.connectRTMP, debian.connectSRT,
	}
	for seed := *ingestFirstSeed; seed < *ingestFirstSeed+*ingestSeedCount; seed++ {
		addShow(fmt.Sprint("seed-", seed), connectors[seed%uint64(len(connectors))], generateHostScript(seed))
	}

	runPhase := func(phase string, runShow func(*testing.T, *scriptedShow)) {
		var runs sync.WaitGroup
		for _, show := range shows {
			runs.Go(func() { t.Run(show.name+"/"+phase, func(t *testing.T) { runShow(t, show) }) })
		}
		runs.Wait()
	}
	runPhase("encode", func(t *testing.T, show *scriptedShow) { show.sent = show.script.encodeFrames(t) })
	runPhase("play", func(t *testing.T, show *scriptedShow) { sdkCluster{cluster.Cluster, t}.playShow(show) })
	runPhase("check", func(t *testing.T, show *scriptedShow) {
		t.Logf("script: %v", show.script)
		checkPlayback(t, show.script, show.played)
	})
}

// A busy machine starts ffmpeg slowly. Here each start takes 3 s more, from a second before a change of format.
func TestPictureStaysInSyncWhileFFmpegStartsSlowly(t *testing.T) {
	t.Parallel()
	const changeTime = 4 * time.Second
	ffmpegPath := filepath.Join(t.TempDir(), "ffmpeg")
	wrapper := fmt.Sprintf("#!/bin/sh\n[ -e \"$0.slow\" ] && sleep 3\nexec %s \"$@\"\n", testtool.FindProgram(t, "ffmpeg"))
	requireNoError(t, os.WriteFile(ffmpegPath, []byte(wrapper), 0o700))
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, GatewayCount: 1}}
	cluster := sdkCluster{startCluster(t, localcluster.Options{Regions: regions}), t}
	ingest := cluster.startIngest("--renditions", "160:300", "--ffmpeg", ffmpegPath)
	show := &scriptedShow{name: sdkShow, connect: ingest.connectRTMP, script: newHostScript(2 * changeTime)}
	show.script.videoFormats = append(show.script.videoFormats, videoFormat{changeTime, 96, 160, 30})
	show.sent = show.script.encodeFrames(t)
	timer := time.AfterFunc(changeTime-time.Second, func() { _ = os.WriteFile(ffmpegPath+".slow", nil, 0o600) })
	defer timer.Stop()
	cluster.playShow(show)

	video, audio := decodeBarcodes(t, show.played), decodeTones(t, show.played)
	locateTones(audio)
	videoCount, videoDelay := measureInterval(video, changeTime, changeTime+time.Second)
	_, audioDelay := measureInterval(audio, changeTime, changeTime+time.Second)
	var violation error
	if videoCount == 0 || (videoDelay-audioDelay).Abs() > maxIngestSyncError {
		violation = fmt.Errorf("%.0f pictures with videoDelay = %v, audioDelay = %v", videoCount, videoDelay, audioDelay)
	}
	testtool.ExpectFailure(t, "the picture is late while a new ffmpeg starts", violation)
}

type scriptedShow struct {
	name    string
	connect func(t *testing.T, streamKey string) (sendFrame func(hostFrame))
	script  hostScript
	sent    []hostFrame
	played  []playedFrame
}

// playedFrame has its times on the host's clock.
type playedFrame struct {
	client.Frame
	playTime time.Duration
	// contentTime is what the barcode shows, and toneIndex what is heard.
	contentTime   time.Duration
	toneIndex     int
	width, height int
}

// playShow sends the show in real time, and records what an SDK viewer plays.
func (c sdkCluster) playShow(show *scriptedShow) {
	var startTime time.Time
	viewer, err := client.New(client.Options{
		Bootstrap: c.fetchBootstrap(), Show: show.name, Token: signToken(c.t, c.Cluster, show.name, auth.RoleViewer),
		OnFrame: func(frame client.Frame) {
			frame.Data = bytes.Clone(frame.Data)
			show.played = append(show.played, playedFrame{Frame: frame, playTime: time.Since(startTime)})
		},
	})
	requireNoError(c.t, err)
	sendFrame := show.connect(c.t, show.name+"?token="+signToken(c.t, c.Cluster, show.name, auth.RolePublisher))
	ctx, cancel := context.WithTimeout(c.t.Context(), show.script.duration+maxIngestDelay-ingestLeadTime)
	defer cancel()
	startTime = time.Now()
	var viewing sync.WaitGroup
	viewing.Go(func() { _ = viewer.Run(ctx) }) // A failure shows as missing frames.
	for _, frame := range show.sent {
		time.Sleep(frame.sendTime - time.Since(startTime))
		sendFrame(frame)
	}
	viewing.Wait()
}

func decodeBarcodes(t *testing.T, played []playedFrame) (video []playedFrame) {
	var annexB []byte
	var sps h264.SPS
	for _, frame := range played {
		if !frame.IsVideo {
			continue
		}
		if frame.IsKeyframe {
			var units h264.AnnexB
			requireNoError(t, units.Unmarshal(frame.Data))
			requireNoError(t, sps.Unmarshal(units[0]))
		}
		frame.width, frame.height = sps.Width(), sps.Height()
		video, annexB = append(video, frame), append(annexB, frame.Data...)
	}
	pictures := runFFmpegFilter(t, annexB, fmt.Sprintf(
		"-f h264 -i - -vf scale=%d:1:flags=area -fps_mode passthrough -pix_fmt gray -f rawvideo -", barCount))
	if len(pictures) != barCount*len(video) {
		t.Fatalf("%d of %d frames were decoded", len(pictures)/barCount, len(video))
	}
	for index, luma := range pictures {
		video[index/barCount].contentTime += time.Duration(luma>>7) << (index % barCount) * barcodeUnit
	}
	return video
}

func decodeTones(t *testing.T, played []playedFrame) (audio []playedFrame) {
	decoder, err := opus.NewDecoderWithOutput(client.SampleRate, 1)
	requireNoError(t, err)
	samples := make([]int16, client.SampleRate*source.AudioPacketDuration/time.Second)
	for _, frame := range played {
		if frame.IsVideo {
			continue
		}
		_, err := decoder.DecodeToInt16(frame.Data, samples)
		requireNoError(t, err)
		const threshold = 2000
		var cycleCount float64
		for index, sample := range samples[1:] {
			if samples[index] < threshold && sample >= threshold {
				cycleCount++
			}
		}
		frame.toneIndex = int(math.Round(cycleCount / source.AudioPacketDuration.Seconds() / toneStepHz))
		audio = append(audio, frame)
	}
	return audio
}

// locateTones sets the contentTime of each packet, assuming that it was played with less than a tone cycle of delay
// beyond minDelay. The packets of one tone are spread evenly over it.
func locateTones(audio []playedFrame) {
	const minDelay = maxIngestDelay - (toneCount-1)*toneDuration
	var toneOffset time.Duration
	for index := range audio {
		frame := &audio[index]
		if toneOffset += source.AudioPacketDuration; index == 0 || frame.toneIndex != audio[index-1].toneIndex {
			toneOffset = 0
		}
		latestTime := (frame.playTime - minDelay).Truncate(toneDuration)
		stepCount := (getToneIndex(latestTime) - frame.toneIndex + toneCount) % toneCount
		frame.contentTime = latestTime - time.Duration(stepCount)*toneDuration + toneOffset
		if frame.toneIndex == 0 {
			frame.contentTime = -1 // Silence.
		}
	}
}

// measureInterval returns the number and the median delay of the frames that were captured in an interval.
func measureInterval(frames []playedFrame, startTime, endTime time.Duration) (count float64, delay time.Duration) {
	var delays []time.Duration
	for _, frame := range frames {
		if frame.contentTime >= startTime && frame.contentTime < endTime {
			delays = append(delays, frame.playTime-frame.contentTime)
		}
	}
	if len(delays) == 0 {
		return 0, 0
	}
	slices.Sort(delays)
	return float64(len(delays)), delays[len(delays)/2]
}

// isSettled ignores the faults of the other track.
func (s hostScript) isSettled(otherTrack timelinetest.Tracks, startTime, endTime time.Duration) bool {
	faults := slices.DeleteFunc(slices.Clone(s.faults), func(fault timelinetest.Fault) bool {
		return fault.Tracks == otherTrack
	})
	return faults.IsSettled(startTime, ingestLeadTime+endTime-startTime, ingestSettleTime)
}

// countAllowedLosses returns how many pictures and audio packets may be missing from an interval.
func (s hostScript) countAllowedLosses(startTime, endTime time.Duration) (videoCount, audioCount float64) {
	isNear := func(changeTime time.Duration) bool {
		return changeTime >= startTime-toneDuration && changeTime <= endTime+toneDuration
	}
	if slices.ContainsFunc(s.videoFormats, func(format videoFormat) bool { return isNear(format.startTime) }) {
		videoCount = 1
	}
	if slices.ContainsFunc(s.audioFormats, func(format audioFormat) bool { return isNear(format.startTime) }) {
		return videoCount, 2 * maxMislocatedToneCount
	}
	return videoCount, maxMislocatedToneCount
}

func checkPlayback(t *testing.T, script hostScript, played []playedFrame) {
	video, audio := decodeBarcodes(t, played), decodeTones(t, played)
	locateTones(audio)
	for index, frame := range video {
		format := script.findVideoFormat(frame.contentTime)
		isInOrder := index == 0 || frame.contentTime > video[index-1].contentTime
		if !isInOrder || frame.width != format.width || frame.height != format.height {
			t.Errorf("picture of %v: %dx%d, isInOrder = %v, expected %v", frame.contentTime, frame.width, frame.height,
				isInOrder, format)
		}
	}
	const step = 100 * time.Millisecond
	var largestSyncError, largestDelay time.Duration
	for startTime := ingestSettleTime; startTime+time.Second <= script.duration-ingestLeadTime; startTime += 3 * step {
		endTime := startTime + time.Second
		var expectedVideoCount, expectedAudioCount float64
		if script.isSettled(timelinetest.Audio, startTime, endTime) {
			for captureTime := startTime; captureTime < endTime; captureTime += step {
				expectedVideoCount += float64(min(script.findVideoFormat(captureTime).frameRate, 30)) * step.Seconds()
			}
		}
		if script.isSettled(timelinetest.Video, startTime, endTime) {
			expectedAudioCount = float64(time.Second / source.AudioPacketDuration)
		}
		videoCount, videoDelay := measureInterval(video, startTime, endTime)
		audioCount, audioDelay := measureInterval(audio, startTime, endTime)
		videoLossCount, audioLossCount := script.countAllowedLosses(startTime, endTime)
		const roundingError = 0.001
		if videoCount < expectedVideoCount-min(videoLossCount, expectedVideoCount/10)-roundingError ||
			audioCount < expectedAudioCount-audioLossCount {
			t.Errorf("second from %v: %.0f pictures and %.0f audio packets, expected %.0f and %.0f",
				startTime, videoCount, audioCount, expectedVideoCount, expectedAudioCount)
		} else if expectedVideoCount > 0 && expectedAudioCount > 0 {
			syncError := (videoDelay - audioDelay).Abs()
			largestSyncError, largestDelay = max(largestSyncError, syncError), max(largestDelay, videoDelay)
			if syncError > maxIngestSyncError || videoDelay > maxIngestDelay {
				t.Errorf("second from %v: videoDelay = %v, audioDelay = %v", startTime, videoDelay, audioDelay)
			}
		}
	}
	t.Logf("largest sync error %v, largest delay %v", largestSyncError, largestDelay)
}
