package bridge

import (
	"context"
	"math"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
)

// maxFilledGap is the longest gap in the audio that ffmpeg fills with silence. It does so only once the gap has
// ended, so more would reach viewers too late.
const maxFilledGap = 500 * time.Millisecond

// audioTranscoder starts a new process after each pause and each change of codec. ffmpeg follows a change of the
// sample rate or the channels itself.
type audioTranscoder struct {
	processChain
	inputEndTime time.Duration
}

func newAudioTranscoder(
	ffmpegPath string, emitFrame func(media.Track, encodedFrame), onFailure func(error),
) *audioTranscoder {
	minTime := time.Duration(math.MinInt64)
	onFrame := func(frame encodedFrame) {
		// The padding at the end of one process's output overlaps the next one's start.
		if frame.pts >= minTime {
			minTime = frame.pts + source.AudioPacketDuration/2
			emitFrame(media.AudioTrack, frame)
		}
	}
	return &audioTranscoder{processChain: processChain{ffmpegPath: ffmpegPath, onFrame: onFrame, onFailure: onFailure}}
}

func (a *audioTranscoder) addPacket(ctx context.Context, next packet) {
	if a.current == nil || next.stream.StreamType != a.current.stream.StreamType ||
		next.dts-a.inputEndTime > maxFilledGap || a.current.hasExpired(next.dts) {
		a.current.closeInput()
		a.startProcess(ctx, newProcess(next), audioArguments)
	}
	a.inputEndTime = next.dts + next.computeDuration()
	a.current.writePacket(next)
}
