package bridge

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestOnlyDecodableVideoInRealTimeCanOverload(t *testing.T) {
	// A program without output stands for an ffmpeg that discards the frames, or is still busy with them.
	ffmpegPath := filepath.Join(t.TempDir(), "ffmpeg")
	requireNoError(t, os.WriteFile(ffmpegPath, []byte("#!/bin/sh\nexec cat 3>&1 >/dev/null\n"), 0o700))
	sendClip := writeAtOnce(encodeClip(t, "-f lavfi -i testsrc2=s=64x64:r=30 -g 180 -bf 0 -t 8"))
	for name, test := range map[string]struct {
		lacksKeyframe bool
		stall         time.Duration
		expectedCount int
	}{"real time": {expectedCount: 1}, "no keyframe": {lacksKeyframe: true}, "stall": {stall: 3 * time.Second}} {
		overloadCount := 0
		options := makeOptions(ffmpegPath, defaultRenditions)
		options.onOverload = func(int) { overloadCount++ }
		video := newVideoTranscoder(options, nil, func(error) {})
		firstTime, parameterSets := time.Duration(math.MinInt64), []byte(nil)
		_ = sendClip(func(next packet) error { // It ends with io.EOF.
			if firstTime == math.MinInt64 {
				if firstTime = next.dts; test.lacksKeyframe {
					parameterSets, _, _ = bytes.Cut(next.data, []byte("\x00\x00\x01\x65"))
					return nil
				}
			}
			next.dts, next.pts = next.dts-firstTime, next.pts-firstTime
			next.data, parameterSets = slices.Concat(parameterSets, next.data), nil
			video.addPacket(t.Context(), max(next.dts, test.stall), next)
			return nil
		})
		_ = video.finishProcesses() // The program's output is no MPEG-TS.
		if overloadCount != test.expectedCount {
			t.Errorf("%s: %d overloads, expected %d", name, overloadCount, test.expectedCount)
		}
	}
}
