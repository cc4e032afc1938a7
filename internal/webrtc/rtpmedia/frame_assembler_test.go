package rtpmedia

import (
	"testing"

	"github.com/liverelay/liverelay/internal/media"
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
