package bridge

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
)

const (
	// maxFilledGap is the longest gap in the audio that ffmpeg fills with silence. It does so only once the gap has
	// ended, so more would reach viewers too late.
	maxFilledGap = 500 * time.Millisecond
	// audioRetryInterval is the least time between the starts of a process that fails and its successor.
	audioRetryInterval = time.Second
	// Audio counts as undecodable once ffmpeg has had maxHeldPacketCount packets for startupTimeout, without output.
	maxHeldPacketCount = 50
)

var errUndecodableAudio = errors.New("ffmpeg decodes nothing of the audio; set the encoder to AAC")

// audioTranscoder starts a new process after each pause, and each change of format that ffmpeg would not follow.
// Its failures are only warnings, because a show without sound is better than none.
type audioTranscoder struct {
	processChain
	startTime, inputEndTime time.Duration
	// heldPacketCount counts the input since the last output. It reached maxHeldPacketCount at holdTime.
	heldPacketCount atomic.Int64
	holdTime        time.Time
	// sampleRateCode is the first that the current process got, or 0.
	sampleRateCode int
	// programConfig is AAC's latest channel layout. An encoder may send it only once, and each process needs it.
	programConfig []byte
}

func newAudioTranscoder(
	ffmpegPath string, emitFrame func(media.Track, encodedFrame), onWarning func(error),
) *audioTranscoder {
	a := &audioTranscoder{}
	minTime := time.Duration(math.MinInt64)
	onFrame := func(frame encodedFrame) {
		a.heldPacketCount.Store(0)
		// The padding at the end of one process's output overlaps the next one's start.
		if frame.pts >= minTime {
			minTime = frame.pts + source.AudioPacketDuration/2
			emitFrame(media.AudioTrack, frame)
		}
	}
	a.processChain = processChain{ffmpegPath: ffmpegPath, onFrame: onFrame, onFailure: onWarning}
	return a
}

func (a *audioTranscoder) addPacket(ctx context.Context, next packet) {
	if count := a.heldPacketCount.Add(1); count == maxHeldPacketCount {
		a.holdTime = time.Now()
	} else if count > maxHeldPacketCount && time.Since(a.holdTime) > startupTimeout {
		a.onFailure(errUndecodableAudio)
	}
	if element := findProgramConfig(next.data); element != nil {
		a.programConfig = element
	}
	if a.current == nil || a.hasNewFormat(next) || a.current.hasExited() && next.dts-a.startTime > audioRetryInterval ||
		next.dts-a.inputEndTime > maxFilledGap || a.current.hasExpired(next.dts) {
		a.current.closeInput()
		a.startProcess(ctx, newProcess(next), inputArguments+" "+audioArguments)
		a.startTime, a.sampleRateCode, next.data = next.dts, 0, insertProgramConfig(next.data, a.programConfig)
	}
	a.sampleRateCode = cmp.Or(a.sampleRateCode, next.parseSampleRateCode())
	a.inputEndTime = next.dts + next.computeDuration()
	for _, frame := range next.splitADTSFrames() {
		a.current.writePacket(frame)
	}
}

// hasNewFormat reports a change of what ffmpeg reads only once: the codec, Opus's channels, and the sample rate by which
// it dates the later frames of a packet. A packet with a known duration is split into its frames instead.
func (a *audioTranscoder) hasNewFormat(next packet) bool {
	code := next.parseSampleRateCode()
	return !next.stream.hasSameFormat(a.current.stream) ||
		code != 0 && a.sampleRateCode != 0 && code != a.sampleRateCode && next.computeDuration() == 0
}
