package bridge

import (
	"fmt"
	"strings"
	"time"
)

// Four stages hold a video frame until the next one arrives: the demuxers of MPEG-TS, ffmpeg's parser, x264's rate
// control and ffmpeg's muxer. This file flushes them when the next frame may be seconds away, as with slides.

const (
	// minSlowInterval is the time since its predecessor from which a frame is followed by padding frames.
	minSlowInterval = 400 * time.Millisecond
	// paddingFrameCount is one for x264 and one for the muxer.
	paddingFrameCount = 2
	// Padding frames are about paddingOffset after their frame. x264 limits a frame's size in proportion to that time.
	paddingOffset = 16 * time.Millisecond
	// maxPaddingOffset is below the 18 ms between any two frames that buildVideoArguments selects.
	maxPaddingOffset = 17 * time.Millisecond
	// paddingVariables starts an expression of -force_key_frames. It sets variable 1 if the frame is padding, and
	// variable 2 if the previous one was. Padding is discarded, so the next frame must be a keyframe.
	paddingVariables = "st(2,ld(1));st(1,n*lt(t-ld(0),0.017));ifnot(ld(1),st(0,t));"
)

// terminatorFiller completes the 8 KiB that a new process may read to detect the packet size of MPEG-TS.
var terminatorFiller = strings.Repeat("\xff", 8<<10)

// frameTerminators has data at which ffmpeg's parser ends a frame, and that neither gives a picture nor changes the
// decoder's state. After an access unit delimiter, the next frame would lose its timestamps.
var frameTerminators = map[codecName][]byte{
	// The first slice of a non-reference picture, with a parameter set ID that is out of range.
	codecAVC:  []byte("\x00\x00\x01\x01\xc0\x3f" + terminatorFiller),
	codecHEVC: []byte("\x00\x00\x01\x00\x01\x80" + terminatorFiller),
	// User data and a sequence end code. The code alone would flush a reordered picture too early.
	codecMPEG2: []byte("\x00\x00\x01\xb2" + terminatorFiller + "\x00\x00\x01\xb7"),
	// The parser finds a picture's start code. The decoder does not, because it reads the first byte as a visual object.
	codecMPEG4: []byte("\x00\x00\x01\xb5\x00\x00\x01\xb6" + terminatorFiller),
}

// frameEndDetector finds the end of a video frame that has no successor yet. It measures time by the audio, so a
// network stall in the middle of a frame does not end that frame.
type frameEndDetector struct {
	hasOpenFrame, hasAudio bool
	firstAudioTime         time.Duration
}

func (d *frameEndDetector) recordVideo() { *d = frameEndDetector{hasOpenFrame: true} }

// recordAudio returns true once per frame, when maxFrameInterval of audio has followed it.
func (d *frameEndDetector) recordAudio(dts time.Duration) bool {
	if !d.hasAudio {
		d.hasAudio, d.firstAudioTime = true, dts
	}
	if !d.hasOpenFrame || dts-d.firstAudioTime < maxFrameInterval {
		return false
	}
	d.hasOpenFrame = false
	return true
}

// buildPaddingFilters passes the frames from startTime on, and repeats each slow one paddingFrameCount times.
// Unlike fps, untile repeats a frame without waiting for the next one.
func buildPaddingFilters(startTime time.Duration) string {
	const copyCount, copyIntervalMicroseconds = paddingFrameCount + 1, 100
	// In setpts, variable 0 is the time of the first copy. In select, it is whether that copy is slow.
	return fmt.Sprintf(",split=%d,vstack=%[1]d,untile=1x%[1]d,settb=AVTB,"+
		"setpts='if(mod(N,%[1]d),ld(0)+%[2]d+mod(N,%[1]d)*%[3]d,st(0,PTS))',"+
		"select='if(mod(n,%[1]d),ld(0),st(0,gte(t,max(%[4]f,if(n,prev_t,%[5]f)+%[6]f)));gte(t,%[4]f))'",
		copyCount, paddingOffset.Microseconds(), copyIntervalMicroseconds,
		startTime.Seconds(), firstProcessTime.Seconds(), minSlowInterval.Seconds())
}
