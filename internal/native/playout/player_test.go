package playout

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/audio"
)

const (
	millisecond = time.Millisecond
	second      = time.Second
	// fillDuration is how long a speed difference of 5% takes to add or remove DefaultTargetDelay.
	fillDuration = 20 * DefaultTargetDelay
)

var testOrigin = time.Unix(1_800_000_000, 0)

// output is a frame that was seen or heard.
type output struct{ time, captureTime time.Duration }

// harness runs a Player in steps of 1 ms, with a host and an audio device.
type harness struct {
	player *Player
	now    time.Duration
	// The host captures at these intervals, where 0 means never. Frames wait in inFlight until isLinkUp.
	intervals  [KindCount]time.Duration
	generation media.Generation
	clockStep  time.Duration
	isLinkUp   func() bool
	inFlight   []*Frame
	heldCount  int
	// audioLag delays the audio on its way from the host's microphone.
	audioLag     time.Duration
	pendingAudio []*Frame
	// The device plays deviceSpeed times too fast, or is off if that is 0.
	device            AudioOutput
	deviceSpeed       float64
	latency, pullTime time.Duration
	outputs           [KindCount][]output
}

func newHarness(usesOnFrame bool, targetDelay time.Duration) *harness {
	h := &harness{deviceSpeed: 1, latency: 40 * millisecond, isLinkUp: func() bool { return true }}
	h.intervals = [KindCount]time.Duration{Audio: 20 * millisecond, Video: 40 * millisecond}
	config := Config{Policy: DefaultPolicy()}
	config.Policy.TargetDelay = targetDelay
	if usesOnFrame {
		config.OnFrame = func(now time.Time, frame *media.Frame) {
			h.addOutput(Kind(frame.Track), now, frame.CaptureTime)
		}
	} else {
		config.Audio = &h.device
		config.OnVideo = func(_ time.Time, frame VideoFrame) {
			if !frame.IsDecodeOnly {
				h.addOutput(Video, frame.PresentationTime, frame.CaptureTime)
			}
		}
	}
	h.player = New(testOrigin, config)
	return h
}

func (h *harness) Release() { h.heldCount-- }

func (h *harness) addOutput(kind Kind, moment time.Time, captureTime int64) {
	h.outputs[kind] = append(h.outputs[kind],
		output{moment.Sub(testOrigin), time.UnixMicro(captureTime).Sub(testOrigin)})
}

func (h *harness) runFor(duration time.Duration) {
	for end := h.now + duration; h.now < end; h.now += millisecond {
		wallTime := testOrigin.Add(h.now)
		for kind, interval := range h.intervals {
			if interval > 0 && h.now%interval == 0 {
				frame := &Frame{Storage: h, IsAfterGap: h.now == 0}
				frame.Track = media.Track(kind)
				frame.Generation = h.generation
				frame.CaptureTime = wallTime.Add(h.clockStep).UnixMicro()
				frame.Data = []byte{0xf8}
				if Kind(kind) == Audio && h.audioLag > 0 {
					h.pendingAudio = append(h.pendingAudio, frame)
				} else {
					h.inFlight = append(h.inFlight, frame)
				}
			}
		}
		for len(h.pendingAudio) > 0 && wallTime.Sub(time.UnixMicro(h.pendingAudio[0].CaptureTime)) >= h.audioLag {
			h.inFlight, h.pendingAudio = append(h.inFlight, h.pendingAudio[0]), h.pendingAudio[1:]
		}
		for ; len(h.inFlight) > 0 && h.isLinkUp(); h.inFlight = h.inFlight[1:] {
			h.heldCount++
			h.player.AddFrame(wallTime, h.inFlight[0])
		}
		h.player.Poll(wallTime, false)
		h.pullAudio()
	}
}

func (h *harness) pullAudio() {
	if h.deviceSpeed == 0 {
		h.pullTime = h.now
	} else if h.pullTime <= h.now {
		heardTime := testOrigin.Add(h.pullTime + h.latency)
		step := h.device.NextStep(testOrigin.Add(h.pullTime), heardTime)
		h.pullTime += time.Duration(float64(audio.SampleDuration(step.SampleCount)) / h.deviceSpeed)
		if step.Packet != nil {
			h.addOutput(Audio, heardTime, step.CaptureTime)
		}
	}
}

func (h *harness) interruptLink(duration time.Duration) {
	end := h.now + duration
	h.isLinkUp = func() bool { return h.now >= end }
	h.runFor(duration)
}

func (h *harness) delay(kind Kind) time.Duration {
	latest := h.outputs[kind][len(h.outputs[kind])-1]
	return latest.time - latest.captureTime + h.clockStep
}

// countInterruptions counts the skips, and the steps at a speed outside 0.945 to 1.055, from start on.
func (h *harness) countInterruptions(kind Kind, start time.Duration) (count int) {
	for index, current := range h.outputs[kind][1:] {
		previous := h.outputs[kind][index]
		speed := float64(h.intervals[kind]) / float64(current.time-previous.time)
		isSmooth := current.captureTime-previous.captureTime == h.intervals[kind] && speed >= 0.945 && speed <= 1.055
		if previous.time >= start && !isSmooth {
			count++
		}
	}
	return count
}

func checkBetween[Number int | uint64 | time.Duration](t *testing.T, name string, actual, low, high Number) {
	t.Helper()
	if actual < low || actual > high {
		t.Errorf("%s = %v, expected %v to %v", name, actual, low, high)
	}
}

func (h *harness) checkSteady(t *testing.T, targetDelay time.Duration) {
	t.Helper()
	checkBetween(t, "delay", h.delay(Audio), targetDelay-45*millisecond, targetDelay+45*millisecond)
	checkBetween(t, "lip sync", h.delay(Audio)-h.delay(Video), -15*millisecond, 15*millisecond)
	checkBetween(t, "time of the latest sound", h.outputs[Audio][len(h.outputs[Audio])-1].time, h.now-second/10, never)
}

func TestPictureFollowsTheAudioDevice(t *testing.T) {
	for _, deviceSpeed := range []float64{0.997, 1.003} {
		for _, targetDelay := range []time.Duration{400 * millisecond, DefaultTargetDelay} {
			h := newHarness(false, targetDelay)
			h.deviceSpeed = deviceSpeed
			h.latency = 250 * millisecond
			h.runFor(2 * time.Minute)
			h.checkSteady(t, targetDelay)
			checkBetween(t, "interruptions", h.countInterruptions(Audio, second), 0, 0)
		}
	}
}

func TestVideoPlaysWhileTheDeviceIsOff(t *testing.T) {
	h := newHarness(false, DefaultTargetDelay)
	h.runFor(fillDuration)
	h.deviceSpeed = 0
	h.runFor(time.Minute)
	checkBetween(t, "interruptions", h.countInterruptions(Video, fillDuration), 0, 0)
	checkBetween(t, "held frames", h.heldCount, 1, 70)
	h.deviceSpeed = 1
	h.latency = 200 * millisecond
	h.runFor(2 * second)
	h.checkSteady(t, DefaultTargetDelay)
}

func TestOutageLosesNoMedia(t *testing.T) {
	for outage, interruptionCount := range map[time.Duration]int{700 * millisecond: 0, 1500 * millisecond: 1} {
		h := newHarness(false, DefaultTargetDelay)
		h.runFor(fillDuration)
		checkBetween(t, "level", h.player.BufferLevel(testOrigin.Add(h.now)), 740*millisecond, 820*millisecond)
		h.interruptLink(outage)
		h.runFor(fillDuration)
		h.checkSteady(t, DefaultTargetDelay)
		checkBetween(t, "interruptions", h.countInterruptions(Audio, 0), interruptionCount, interruptionCount)
		heard := h.outputs[Audio]
		packetCount := int((heard[len(heard)-1].captureTime-heard[0].captureTime)/h.intervals[Audio]) + 1
		checkBetween(t, "packets heard", len(heard), packetCount, packetCount)
		checkBetween(t, "skips", h.player.Statistics().SkipCount, 0, 0)
	}
}

func TestOnFrameGetsAudioAtExactlyRealTime(t *testing.T) {
	h := newHarness(true, DefaultTargetDelay)
	// A relay that meters the backlog sends a keyframe that is 1.5 s old, and the rest at 1.25 times real time.
	h.isLinkUp = func() bool {
		return time.UnixMicro(h.inFlight[0].CaptureTime).Sub(testOrigin) <= (h.now-1500*millisecond)*5/4
	}
	h.runFor(15 * second)
	heard := h.outputs[Audio]
	irregularCount := 0
	for index, current := range heard[1:] {
		if current.time-heard[index].time != h.intervals[Audio] {
			irregularCount++
		}
	}
	checkBetween(t, "irregular intervals", irregularCount, 0, 1)
	checkBetween(t, "skips", h.player.Statistics().SkipCount, 1, 1)
	queued := time.Duration(len(heard))*h.intervals[Audio] - (h.now - heard[0].time)
	checkBetween(t, "audio in the app's queue", queued, -20*millisecond, 40*millisecond)
	h.checkSteady(t, DefaultTargetDelay)
}

func TestSenderSkipIsNoFreeze(t *testing.T) {
	h := newHarness(false, DefaultTargetDelay)
	h.runFor(fillDuration)
	h.interruptLink(600 * millisecond)
	h.inFlight = h.inFlight[len(h.inFlight)-3:]
	for _, frame := range h.inFlight[:2] {
		frame.IsAfterGap = true
	}
	h.runFor(10 * second)
	checkBetween(t, "freezes", h.player.Statistics().FreezeCount, 0, 0)
	checkBetween(t, "skips", h.player.Statistics().SkipCount, 1, 1)
	h.checkSteady(t, DefaultTargetDelay)
}

func TestNewHostConnectionPlaysWithAnyClock(t *testing.T) {
	for _, clockStep := range []time.Duration{-24 * time.Hour, -second, 0, time.Minute} {
		h := newHarness(false, DefaultTargetDelay)
		h.runFor(fillDuration)
		h.generation++
		h.clockStep = clockStep
		h.runFor(5 * second)
		h.checkSteady(t, DefaultTargetDelay)
		checkBetween(t, "freezes", h.player.Statistics().FreezeCount, 0, 0)
	}
}

func TestOneTrackContinuesWhenTheOtherEnds(t *testing.T) {
	for ended, remaining := range map[Kind]Kind{Audio: Video, Video: Audio} {
		h := newHarness(false, DefaultTargetDelay)
		h.runFor(fillDuration)
		h.intervals[ended] = 0
		h.runFor(15 * second)
		checkBetween(t, "interruptions", h.countInterruptions(remaining, fillDuration+2*second), 0, 0)
		interval := h.intervals[remaining]
		checkBetween(t, "outputs", len(h.outputs[remaining]), int((h.now-second)/interval), int(h.now/interval))
		checkBetween(t, "delay", h.delay(remaining), 750*millisecond, 850*millisecond)
	}
}

// At 1 frame a second, ffmpeg sends each second of audio together with a frame.
func TestSlidesAreNoFreezeAndKeepAllAudio(t *testing.T) {
	for _, usesOnFrame := range []bool{false, true} {
		h := newHarness(usesOnFrame, DefaultTargetDelay)
		h.intervals[Video] = second
		h.runFor(fillDuration)
		checkBetween(t, "freezes", h.player.Statistics().FreezeCount, 0, 0)
		h.isLinkUp = func() bool { return h.now%second == 0 }
		h.runFor(30 * second)
		checkBetween(t, "interruptions", h.countInterruptions(Audio, fillDuration+3*second), 0, 0)
		checkBetween(t, "freezes", h.player.Statistics().FreezeCount, 0, 1)
	}
}

func TestFreezeCountsBeforeItEnds(t *testing.T) {
	h := newHarness(false, DefaultTargetDelay)
	h.runFor(fillDuration)
	h.interruptLink(10 * second)
	ongoing := h.player.Statistics()
	checkBetween(t, "freeze duration", ongoing.FreezeDuration, 9*second, 10*second)
	checkBetween(t, "watch duration", ongoing.WatchDuration, fillDuration+9*second, fillDuration+10*second)
	h.runFor(10 * second)
	ended := h.player.Statistics()
	checkBetween(t, "freeze duration", ended.FreezeDuration, ongoing.FreezeDuration, 10*second)
	checkBetween(t, "freezes", ended.FreezeCount, 1, 1)
	h.checkSteady(t, DefaultTargetDelay)
}

func TestQueuesAreBounded(t *testing.T) {
	h := newHarness(false, DefaultTargetDelay)
	h.runFor(second)
	h.interruptLink(2 * time.Minute)
	h.runFor(millisecond)
	checkBetween(t, "held frames", h.heldCount, 1, 2*maxQueuedFrames)
	h.runFor(5 * second)
	h.checkSteady(t, DefaultTargetDelay)
}

func TestDeviceDoesNotWaitForThePlayer(t *testing.T) {
	h := newHarness(false, DefaultTargetDelay)
	h.deviceSpeed = 0
	h.runFor(fillDuration)
	pullTime := testOrigin.Add(h.now)
	var captureTimes []int64
	pullSteps := func() {
		for range 35 {
			step := h.device.NextStep(pullTime, pullTime)
			pullTime = pullTime.Add(audio.SampleDuration(step.SampleCount))
			if step.Packet != nil {
				captureTimes = append(captureTimes, step.CaptureTime)
			}
		}
	}
	pullSteps()
	checkBetween(t, "packets without a Poll", len(captureTimes), 34, 35)

	// The race detector checks this part.
	var device sync.WaitGroup
	device.Go(pullSteps)
	h.runFor(30 * second)
	device.Wait()
	if !slices.IsSorted(captureTimes) {
		t.Errorf("capture times = %v, expected them in order", captureTimes)
	}
}

func TestSuspendedVideoKeepsTheDelay(t *testing.T) {
	h := newHarness(false, DefaultTargetDelay)
	h.runFor(2 * fillDuration)
	videoInterval, expected := h.intervals[Video], h.delay(Audio)
	h.player.SuspendVideo(testOrigin.Add(h.now), 3*second)
	h.intervals[Video] = 0
	h.runFor(2 * second)
	h.intervals[Video] = videoInterval
	h.interruptLink(millisecond)
	h.inFlight[Video].IsAfterGap = true
	for range 8 {
		h.runFor(second)
		checkBetween(t, "delay", h.delay(Audio), expected-delayTolerance, expected+delayTolerance)
	}
}

func TestOutagesThatLoseAudioAreNoBurstsOfTheHost(t *testing.T) {
	h := newHarness(false, DefaultTargetDelay)
	h.runFor(fillDuration)
	for range 2 {
		h.interruptLink(2 * second)
		h.inFlight = h.inFlight[len(h.inFlight)-3:]
		h.inFlight[Audio].IsAfterGap, h.inFlight[Video].IsAfterGap = true, true
		h.runFor(400 * millisecond)
	}
	skipCount := h.player.Statistics().SkipCount
	checkBetween(t, "target delay", h.player.targetDelay(), MinTargetDelay, DefaultTargetDelay)
	h.runFor(10 * second)
	checkBetween(t, "skips", h.player.Statistics().SkipCount, skipCount, skipCount)
}
