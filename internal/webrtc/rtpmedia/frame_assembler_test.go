package rtpmedia

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/h264"
)

func TestKeyframesThatPhonesCannotDecodeAreCountedAndEmitted(t *testing.T) {
	const (
		startCode = "\x00\x00\x00\x01"
		ppsAndIDR = startCode + "\x68\xce\x38\x80" + startCode + "\x65\x88\x84\x21"
		pSlice    = startCode + "\x41\x9a\x80"
	)
	// Each sps is the start of x264's SPS for that -pix_fmt.
	for pixelFormat, test := range map[string]struct {
		sps           string
		expectedCount uint64
	}{
		"yuv420p, Baseline": {"\x67\x42\xc0\x0a\xd9\x04", 0},
		"yuv420p":           {"\x67\x64\x00\x0a\xac\xd9\x44", 0},
		"yuv422p":           {"\x67\x7a\x00\x0a\xbc\xd9\x44", 1},
		"yuv444p":           {"\x67\xf4\x00\x0a\x91\x9b\x28", 1},
		"yuv420p10le":       {"\x67\x6e\x00\x0a\xa6\xcd\x94", 1},
	} {
		i := newIngest(t, newFFmpegParameters())
		layer := newScriptedLayer(t, videoSSRC)
		for _, frame := range []string{startCode + test.sps + ppsAndIDR, pSlice} {
			layer.editFrame = func([]byte) []byte { return []byte(frame) }
			i.sendFrames(layer, 1, nil)
		}
		count := i.GetStatistics().UnsupportedKeyframeCount
		frameCount := len(i.tracks[media.FirstVideoTrack])
		if count != test.expectedCount || frameCount != 2 || i.Err() != nil {
			t.Errorf("%s: UnsupportedKeyframeCount = %d with %d frames and Err = %v, expected %d with 2 and nil",
				pixelFormat, count, frameCount, i.Err(), test.expectedCount)
		}
	}
}

func TestSlicesWithTheirOwnMarkerBitsFormOneFrame(t *testing.T) {
	const frameCount = 20
	keyframeUnits := []string{"\x67\x42\xc0\x0a\xd9\x04", "\x68\xce\x38\x80", "\x65\x88\x84\x21", "\x65\x42\x21\x21"}
	deltaUnits := []string{"\x41\x9a\x80", "\x41\x46\xa0"} // first_mb_in_slice is 0 and 1.
	// A host that calls pion's WriteSample for each NAL unit also advances the timestamp for each.
	for _, unitTickCount := range []uint32{0, 750} {
		i, layer := newIngest(t, newFFmpegParameters()), newScriptedLayer(t, videoSSRC)
		i.Receiver = NewHostReceiver(i.now, newFFmpegParameters(), &i.frameRecorder)
		layer.header.Marker = true
		var expectedFrames, frames []string
		for units := keyframeUnits; len(expectedFrames) < frameCount; units = deltaUnits {
			var annexB []byte
			for _, unit := range units {
				annexB = h264.AppendNALUnit(annexB, []byte(unit))
				i.sendPackets(layer.createPacket([]byte(unit)))
				layer.header.Timestamp += unitTickCount
				i.runFor(frameInterval / 4)
			}
			expectedFrames = append(expectedFrames, string(annexB))
			layer.header.Timestamp += 3000
			i.runFor(frameInterval / 2)
		}
		i.runFor(time.Second)
		for _, frame := range i.tracks[media.FirstVideoTrack] {
			frames = append(frames, string(frame.Data))
		}
		if !slices.Equal(frames, expectedFrames) {
			t.Errorf("unitTickCount = %d: frames = %x, expected %x", unitTickCount, frames, expectedFrames)
		}
	}
}

func TestHostWithCorrectMarkerBitsIsDelayedOnlyAtItsFirstFrame(t *testing.T) {
	i, layer := newIngest(t, newFFmpegParameters()), newScriptedLayer(t, videoSSRC)
	i.Receiver = NewHostReceiver(i.now, newFFmpegParameters(), &i.frameRecorder)
	i.sendFrames(layer, 1, nil)
	i.sendPackets(layer.packetizeFrame()...)
	i.requireFrames(media.FirstVideoTrack, [2]uint64{0, 1})
}

func TestReceiverRejectsIntraRefreshWithoutAnyIDR(t *testing.T) {
	i, layer := newIngest(t, newFFmpegParameters()), newScriptedLayer(t, videoSSRC)
	layer.editFrame = func([]byte) []byte {
		return []byte("\x00\x00\x00\x01\x06\x06\x02\x12\x40\x80" + "\x00\x00\x00\x01\x41\x9a\x80")
	}
	for _, expectedErr := range []error{nil, ErrIntraRefresh} {
		if i.sendFrames(layer, 6*30, nil); !errors.Is(i.Err(), expectedErr) {
			t.Errorf("Err = %v, expected %v", i.Err(), expectedErr)
		}
	}
}

func TestFrameHeldThroughAPauseDoesNotHideThePause(t *testing.T) {
	const pauseMicroseconds, pauseTickCount = 12_000_000, 12 * 90_000
	clock := captureClock{track: media.FirstVideoTrack}
	clock.addFrame(0, 0)
	clock.addFrame(3000, pauseMicroseconds)
	if captureTime := clock.addFrame(pauseTickCount, pauseMicroseconds); captureTime != pauseMicroseconds {
		t.Errorf("captureTime = %d, expected %d", captureTime, pauseMicroseconds)
	}
}
