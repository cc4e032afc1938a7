package rtpmedia

import (
	"errors"
	"strings"
	"testing"
)

func TestReceiverRejectsVideoThatNoNewViewerCanStart(t *testing.T) {
	const (
		pSlice = "\x00\x00\x00\x01\x41\x9a\x80"
		// The second message is x264's recovery point. The first one's payload looks like one.
		timingSEI        = "\x00\x00\x00\x01\x06\x01\x02\x06\x01"
		recoveryPointSEI = timingSEI + "\x06\x02\x12\x40\x80"
	)
	largeSlice := pSlice + strings.Repeat("x", 10_000)
	for name, test := range map[string]struct {
		frame                string
		gopSeconds           int
		expectedErr          error
		expectedLongGOPCount uint64
	}{
		"intra refresh":           {recoveryPointSEI + pSlice, 11, ErrIntraRefresh, 0},
		"intra refresh with IDRs": {recoveryPointSEI + pSlice, 9, nil, 0},
		"other SEI":               {timingSEI + "\x80" + pSlice, 60, nil, 0},
		"large GOP":               {largeSlice, 20, nil, 2},
		"too many bytes":          {largeSlice, 50, ErrNoKeyframes, 2},
		"too many frames":         {pSlice, 100, ErrNoKeyframes, 2},
	} {
		i, layer := newIngest(t, newFFmpegParameters()), newScriptedLayer(t, videoSSRC)
		for range 2 {
			layer.editFrame = nil
			i.sendFrames(layer, 1, nil)
			layer.editFrame = func([]byte) []byte { return []byte(test.frame) }
			i.sendFrames(layer, 30*test.gopSeconds-1, nil)
		}
		count := i.GetStatistics().LongGOPCount
		if !errors.Is(i.Err(), test.expectedErr) || count != test.expectedLongGOPCount {
			t.Errorf("%s: Err = %v with %d long GOPs, expected %v with %d",
				name, i.Err(), count, test.expectedErr, test.expectedLongGOPCount)
		}
	}
}
