package source

import (
	"bytes"
	"errors"
	"math"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/h264"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

var startTime = time.Unix(1_800_000_000, 0)

func newTestSynthetic(t testing.TB, options SyntheticOptions) *Synthetic {
	t.Helper()
	synthetic, err := NewSynthetic(options)
	if err != nil {
		t.Fatal(err)
	}
	synthetic.Restart(startTime)
	return synthetic
}

// readFrames returns the frames of track that were captured before startTime + offset.
func readFrames(source Source, track media.Track, offset time.Duration) (frames []*media.Frame) {
	for {
		frame, _ := source.ReadFrame(startTime.Add(offset - time.Microsecond))
		if frame == nil {
			return frames
		}
		if frame.Track == track {
			frames = append(frames, frame)
		}
	}
}

func countBytesAndKeyframes(frames []*media.Frame) (byteCount, keyframeCount int) {
	for _, frame := range frames {
		if byteCount += len(frame.Data); frame.Keyframe {
			keyframeCount++
		}
	}
	return byteCount, keyframeCount
}

func TestSourcesDecodeInFFmpeg(t *testing.T) {
	testtool.FindProgram(t, "ffmpeg")
	for name, source := range map[string]Source{
		"demo":           NewDemo(),
		"synthetic":      newTestSynthetic(t, SyntheticOptions{}),
		"large keyframe": newTestSynthetic(t, SyntheticOptions{Kbps: 900, MinKeyframeBytes: 150_000}),
		"low bitrate":    newTestSynthetic(t, SyntheticOptions{Kbps: 150}),
	} {
		source.Restart(startTime)
		frames := readFrames(source, media.FirstVideoTrack, 11*time.Second)
		var input, stderr bytes.Buffer
		for _, frame := range frames {
			input.Write(frame.Data)
		}
		command := exec.Command("ffmpeg", "-v", "error", "-err_detect", "explode+bitstream", "-f", "h264", "-i", "-", "-f", "framecrc", "-")
		command.Stdin, command.Stderr = &input, &stderr
		output, err := command.Output()
		if decodedCount := strings.Count(string(output), "\n0,"); err != nil || stderr.Len() > 0 || decodedCount != 330 {
			t.Errorf("%s: decoded %d frames, expected 330: %v %.500s", name, decodedCount, err, &stderr)
		}
	}
}

func TestDemoKeyframeFlagsMatchTheClip(t *testing.T) {
	demo := NewDemo()
	demo.Restart(startTime)
	frames := readFrames(demo, media.FirstVideoTrack, 11*time.Second)
	demo.Restart(startTime.Add(12 * time.Second))
	restarted := readFrames(demo, media.FirstVideoTrack, 13*time.Second)
	if !restarted[0].Keyframe || restarted[0].CaptureTime != startTime.Add(12*time.Second).UnixMicro() {
		t.Errorf("after Restart: Keyframe = %v, CaptureTime = %d", restarted[0].Keyframe, restarted[0].CaptureTime)
	}
	for index, frame := range append(frames, restarted...) {
		unit := new(h264.Inspector).InspectAccessUnit(frame.Data)
		if frame.Keyframe != (unit.IsIDR && !unit.LacksParameterSets) || unit.HasBSlice {
			t.Fatalf("frame %d: Keyframe = %v, IsIDR = %v, HasBSlice = %v", index, frame.Keyframe, unit.IsIDR, unit.HasBSlice)
		}
	}
	if packetCount := len(readFrames(demo, media.AudioTrack, 33*time.Second)); packetCount != 1000 {
		t.Errorf("%d audio packets in 20 s, expected 1000", packetCount)
	}
}

func TestDemoLayersStayAlignedAfterARestartOfTheTop(t *testing.T) {
	layers := NewDemoLayers()
	for _, offset := range []time.Duration{0, 11300 * time.Millisecond} {
		layers[0].Restart(startTime.Add(offset))
		var frames [2][]*media.Frame
		for now := offset; now < offset+10200*time.Millisecond; now += 10 * time.Millisecond {
			for index, layer := range layers {
				frames[index] = append(frames[index], readFrames(layer, media.FirstVideoTrack, now)...)
			}
		}
		if len(frames[0]) != 306 || len(frames[1]) != 306 {
			t.Fatalf("%d and %d frames, expected 306 of each layer", len(frames[0]), len(frames[1]))
		}
		for index, top := range frames[0] {
			start := frames[1][index]
			if start.CaptureTime != top.CaptureTime || top.Keyframe != (index%30 == 0) || start.Keyframe != (index%15 == 0) || len(start.Data) > 8000 {
				t.Fatalf("frame %d: times %d and %d, keyframes %v and %v, and %d bytes in the start rendition",
					index, top.CaptureTime, start.CaptureTime, top.Keyframe, start.Keyframe, len(start.Data))
			}
		}
	}
}

func TestSyntheticFollowsItsOptions(t *testing.T) {
	for _, options := range []SyntheticOptions{
		{Show: "a", Kbps: 2000, FPS: 30, GOP: 2 * time.Second, MinKeyframeBytes: 50_000, MaxKeyframeBytes: 70_000},
		{Show: "b", Kbps: 300, FPS: 15, GOP: 10 * time.Second, MinKeyframeBytes: 150_000, MaxKeyframeBytes: 150_000},
		{Show: "c", Kbps: 8000, FPS: 60, GOP: time.Second, MinKeyframeBytes: 20_000, MaxKeyframeBytes: 400_000},
	} {
		frames := readFrames(newTestSynthetic(t, options), media.FirstVideoTrack, 20*time.Second)
		for index, frame := range frames {
			info, err := VerifyFrame(frame.Data)
			if expected := (FrameInfo{options.Show, 0, uint64(index), time.UnixMicro(frame.CaptureTime), frame.Keyframe}); err != nil || info != expected {
				t.Fatalf("VerifyFrame = %+v, %v, expected %+v", info, err, expected)
			}
			if size := len(frame.Data); frame.Keyframe && (size < options.MinKeyframeBytes*98/100 || size > options.MaxKeyframeBytes*102/100) {
				t.Errorf("show %s: keyframe has %d bytes", options.Show, size)
			}
		}
		byteCount, keyframeCount := countBytesAndKeyframes(frames)
		if kbps := float64(byteCount) * 8 / 20e3; math.Abs(kbps/options.Kbps-1) > 0.01 || len(frames) != int(20*options.FPS) || keyframeCount != int(20*time.Second/options.GOP) {
			t.Errorf("show %s: %.0f kbit/s, %d frames, %d keyframes", options.Show, kbps, len(frames), keyframeCount)
		}
	}
}

func TestSyntheticStartsLateAndSurges(t *testing.T) {
	synthetic := newTestSynthetic(t, SyntheticOptions{StartTime: startTime.Add(5 * time.Second), GetSurgeFactor: func(time.Time) float64 { return 3 }})
	if byteCount, _ := countBytesAndKeyframes(readFrames(synthetic, media.FirstVideoTrack, 9*time.Second)); math.Abs(float64(byteCount)/3e6-1) > 0.01 {
		t.Errorf("%d bytes, expected 4 s at 6 Mbit/s", byteCount)
	}
}

func TestSyntheticAnswersOneKeyframeRequestASecond(t *testing.T) {
	for answers, expected := range map[bool]int{false: 1, true: 6} {
		synthetic := newTestSynthetic(t, SyntheticOptions{GOP: 10 * time.Second, AnswersKeyframeRequests: answers})
		var frames []*media.Frame
		for step := range 50 {
			frames = append(frames, readFrames(synthetic, media.FirstVideoTrack, time.Duration(step*100)*time.Millisecond)...)
			synthetic.RequestKeyframe()
		}
		if _, keyframeCount := countBytesAndKeyframes(frames); keyframeCount != expected {
			t.Errorf("AnswersKeyframeRequests %v: %d keyframes, expected %d", answers, keyframeCount, expected)
		}
	}
}

func TestNewSyntheticRejectsImpossibleOptions(t *testing.T) {
	for _, options := range []SyntheticOptions{
		{Kbps: -1}, {FPS: math.NaN()}, {Kbps: 10}, {Kbps: math.Inf(1)}, {GOP: -1}, {MinKeyframeBytes: 600_000},
		{MinKeyframeBytes: 2, MaxKeyframeBytes: 1}, {Show: strings.Repeat("x", 200)},
	} {
		if _, err := NewSynthetic(options); err == nil {
			t.Errorf("NewSynthetic(%+v) succeeded", options)
		}
	}
}

func TestVerifyFrameDetectsEveryChangedByte(t *testing.T) {
	for _, frame := range readFrames(newTestSynthetic(t, SyntheticOptions{Kbps: 200}), media.FirstVideoTrack, 50*time.Millisecond) {
		// Annex B allows the first start code to have three bytes.
		for index := 1; index < len(frame.Data); index++ {
			changed := bytes.Clone(frame.Data)
			changed[index] ^= 0x10
			for _, data := range [][]byte{changed, frame.Data[:index]} {
				if _, err := VerifyFrame(data); !errors.Is(err, ErrCorruptFrame) {
					t.Fatalf("change or truncation at byte %d of %d: error = %v", index, len(frame.Data), err)
				}
			}
		}
	}
}

func FuzzVerifyFrame(f *testing.F) {
	frame := readFrames(newTestSynthetic(f, SyntheticOptions{Show: "show", Kbps: 100}), media.FirstVideoTrack, time.Second)[1]
	f.Add(frame.Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := VerifyFrame(data); err == nil && !bytes.HasSuffix(data, frame.Data) {
			t.Error("VerifyFrame accepted a changed slice")
		}
	})
}

func BenchmarkVerifyFrame(b *testing.B) {
	frame := readFrames(newTestSynthetic(b, SyntheticOptions{Show: "show"}), media.FirstVideoTrack, time.Second)[1]
	b.SetBytes(int64(len(frame.Data)))
	b.ReportAllocs()
	for b.Loop() {
		if _, err := VerifyFrame(frame.Data); err != nil {
			b.Fatal(err)
		}
	}
}
