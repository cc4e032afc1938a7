package bridge

import (
	"encoding/binary"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/asticode/go-astits"

	"github.com/liverelay/liverelay/internal/ingest/timeline"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

const videoPID, audioPID = 0x100, 0x101

// writeByPCR sends each video packet at its program clock reference. An interleaving muxer holds the audio between two
// frames until the second. A tool that replays a file sends it with the first.
func writeByPCR(output io.WriteCloser, clip []byte, holdsAudio bool) {
	defer output.Close()
	var lastTime time.Duration
	var pending []byte
	for next := range slices.Chunk(clip, astits.MpegTsPacketSize) {
		if hasPCR := next[3]&0x20 != 0 && next[4] >= 7 && next[5]&0x10 != 0; hasPCR {
			clockTime := convertFromTicks(int64(binary.BigEndian.Uint64(next[6:]) >> (64 - timestampBitCount)))
			time.Sleep(clockTime - lastTime)
			lastTime = clockTime
		}
		if pending = append(pending, next...); !holdsAudio || binary.BigEndian.Uint16(next[1:])&0x1fff == videoPID {
			_, _ = output.Write(pending) // The reader never closes.
			pending = nil
		}
	}
}

// checkTimestamps requires that the timeline moves both tracks of clip alike, after the burst that starts the second.
func checkTimestamps(t *testing.T, clip []byte, holdsAudio bool) {
	input, output := io.Pipe()
	go writeByPCR(output, clip, holdsAudio)
	var showTimeline timeline.Timeline
	var secondStartTime time.Duration
	startTime, shifts := time.Now(), map[bool]time.Duration{}
	_ = readTransportStream(input, func(next packet) error { // It ends with io.EOF.
		now := time.Since(startTime)
		if len(shifts) < 2 {
			secondStartTime = now
		}
		shifts[next.stream.isVideo] = mapPacket(&showTimeline, now, next).dts - next.dts
		if syncError := shifts[true] - shifts[false]; now > secondStartTime && syncError != 0 && !t.Failed() {
			t.Errorf("at %v, the video has been moved by %v, expected 0", now, syncError)
		}
		return nil
	})
	if len(shifts) != 2 {
		t.Errorf("%d tracks, expected 2", len(shifts))
	}
}

// encodeInterleavedClip returns the packets in the order of their timestamps.
func encodeInterleavedClip(t *testing.T, rate, codec string) []byte {
	arguments := fmt.Sprintf("-f lavfi -i color=s=64x64:d=24:r=%s -f lavfi -i sine=d=24:r=48000 -fps_mode passthrough "+
		"-c:a aac -aac_coder fast %s -output_ts_offset 20 -max_interleave_delta 0 -f mpegts -", rate, codec)
	clip, err := exec.Command(testtool.FindProgram(t, "ffmpeg"), strings.Fields(arguments)...).Output()
	requireNoError(t, err)
	return clip
}

// delayAudio moves all but loneAudioCount audio packets behind the third video frame.
func delayAudio(clip []byte, loneAudioCount int) []byte {
	var first, rest []byte
	startCounts := map[uint16]int{}
	for next := range slices.Chunk(clip, astits.MpegTsPacketSize) {
		pid := binary.BigEndian.Uint16(next[1:]) & 0x1fff
		startCounts[pid] += int(next[1] >> 6 & 1)
		if startCounts[videoPID] > 3 || pid == audioPID && startCounts[pid] > loneAudioCount {
			rest = append(rest, next...)
		} else {
			first = append(first, next...)
		}
	}
	return append(first, rest...)
}

// By default, ffmpeg 9 writes these orders too, depending on the timing of its threads.
func TestAudioThatAMuxerHasDelayedKeepsItsTimestamps(t *testing.T) {
	t.Parallel()
	clip := encodeInterleavedClip(t, "0.25", lowDelayArguments+" -b:a 32k")
	for loneAudioCount := range 4 {
		for _, holdsAudio := range []bool{false, true} {
			t.Run(fmt.Sprint(loneAudioCount, holdsAudio), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { checkTimestamps(t, delayAudio(clip, loneAudioCount), holdsAudio) })
			})
		}
	}
}

func TestSlowVideoInMPEGTSKeepsItsTimestamps(t *testing.T) {
	t.Parallel()
	for rate, pacings := range map[string][]bool{
		"0.25": {false, true}, "1": {false, true}, "2": {false, true},
		// Replayed audio stops being early when the video becomes fast. A clock that has paused gives the same packets.
		"30,select='not(mod(n,30))+lt(mod(t,10),3)'": {true},
	} {
		for _, codec := range []string{
			lowDelayArguments + " -b:a 32k", lowDelayArguments + " -x264-params bframes=2:b-adapt=0", "-c:v mpeg2video",
		} {
			clip := encodeInterleavedClip(t, rate, codec)
			for _, holdsAudio := range pacings {
				t.Run(fmt.Sprint(rate, " ", codec, " ", holdsAudio), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) { checkTimestamps(t, clip, holdsAudio) })
				})
			}
		}
	}
}
