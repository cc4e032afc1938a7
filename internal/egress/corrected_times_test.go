package egress

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/egress/egresstest"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/audio"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

func runFFmpeg(t *testing.T, arguments string) []byte {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), testtool.FindProgram(t, "ffmpeg"), strings.Fields(arguments+" -")...).Output()
	if err != nil {
		t.Fatalf("ffmpeg %s: %v", arguments, err)
	}
	return output
}

// An origin corrects a publisher's capture times by up to 2%, for many seconds after a start with a burst.
func TestToneIsContinuousWhileCaptureTimesAreCorrected(t *testing.T) {
	t.Parallel()
	const packetSize, frequency = 240, 437
	encoded := runFFmpeg(t, fmt.Sprintf("-f lavfi -i sine=f=%d:r=48000:d=9 -ac 2 -c:a libopus -b:a 96k -vbr off -map 0 -f data", frequency))
	for _, interval := range []time.Duration{19_600 * time.Microsecond, 20_400 * time.Microsecond} {
		b, generation := startTestbed(t, &egresstest.MemoryStorage{}), media.Generation(startTime.UnixMilli())
		var frames []*media.Frame
		for index := range len(encoded) / packetSize {
			frames = append(frames, &media.Frame{
				Track: media.AudioTrack, Generation: generation, Position: media.Position(generation) + media.Position(index), Keyframe: true,
				CaptureTime: startTime.Add(time.Duration(index) * interval).UnixMicro(), Data: encoded[index*packetSize:][:packetSize],
			})
		}
		egresstest.StoreFrames(t, b.catalog, "show", frames, nil)
		decoded := runFFmpeg(t, "-i "+b.getURL(fmt.Sprintf("show/recordings/%d/clip.mp4", generation))+" -ss 0.3 -t 8.2 -ac 1 -f f32le")
		samples := make([]float32, len(decoded)/4)
		if err := binary.Read(bytes.NewReader(decoded), binary.LittleEndian, samples); err != nil || len(samples) < 8*audio.SampleRate {
			t.Fatalf("the clip has %d samples: %v", len(samples), err)
		}
		// A sine is the negative of itself half a period earlier. The amplitude is 0.09.
		const halfPeriod = audio.SampleRate / frequency / 2
		for index := halfPeriod; index < len(samples); index++ {
			if residual := math.Abs(float64(samples[index] + samples[index-halfPeriod])); residual > 0.025 {
				t.Fatalf("with packets every %v, the tone is off by %.3f after %v", interval, residual, audio.SampleDuration(index))
			}
		}
	}
}
