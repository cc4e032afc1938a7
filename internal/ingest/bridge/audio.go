package bridge

import (
	"cmp"
	"context"
	"math"
	"reflect"
	"time"

	"github.com/asticode/go-astits"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
)

// maxFilledGap is the longest gap in the audio that ffmpeg fills with silence. It does so only once the gap has
// ended, so more would reach viewers too late.
const maxFilledGap = 500 * time.Millisecond

// audioTranscoder starts a new process after each pause, and each change of format that ffmpeg would not follow.
type audioTranscoder struct {
	processChain
	inputEndTime time.Duration
	// sampleRateCode is the first that the current process got, or 0.
	sampleRateCode int
	// programConfig is AAC's latest channel layout. An encoder may send it only once, and each process needs it.
	programConfig []byte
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
	if element := findProgramConfig(next.data); element != nil {
		a.programConfig = element
	}
	if a.current == nil || a.hasNewFormat(next) ||
		next.dts-a.inputEndTime > maxFilledGap || a.current.hasExpired(next.dts) {
		a.current.closeInput()
		a.startProcess(ctx, newProcess(next), audioArguments)
		a.sampleRateCode, next.data = 0, insertProgramConfig(next.data, a.programConfig)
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
	return next.stream.StreamType != a.current.stream.StreamType ||
		code != 0 && a.sampleRateCode != 0 && code != a.sampleRateCode && next.computeDuration() == 0 ||
		!reflect.DeepEqual(listCodecDescriptors(next.stream), listCodecDescriptors(a.current.stream))
}

func listCodecDescriptors(stream *astits.PMTElementaryStream) (descriptors []*astits.Descriptor) {
	for _, descriptor := range stream.ElementaryStreamDescriptors {
		if descriptor.Registration != nil || descriptor.Extension != nil ||
			descriptor.AC3 != nil || descriptor.EnhancedAC3 != nil {
			descriptors = append(descriptors, descriptor)
		}
	}
	return descriptors
}
