package bridge

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// The frames of encodeSlides have the brightness firstLuma + index*lumaStep.
const firstLuma, lumaStep = 20, 5

// encodeSlides returns 5 s of MPEG-TS with continuous audio, and those frames of 30 fps that selection accepts.
func encodeSlides(t *testing.T, ffmpegPath, selection, codecArguments string) []byte {
	arguments := fmt.Sprintf("-f lavfi -i color=s=64x64:r=30:d=5,select='%s',geq=lum=%d+%d*N:cb=128:cr=128 "+
		"-f lavfi -i sine=d=5 -fps_mode passthrough -c:a aac %s -f mpegts -", selection, firstLuma, lumaStep, codecArguments)
	clip, err := exec.Command(ffmpegPath, strings.Fields(arguments)...).Output()
	requireNoError(t, err)
	return clip
}

// decodeFrameIndexes returns the index in the source of each picture.
func decodeFrameIndexes(t *testing.T, ffmpegPath string, frames []*media.Frame) (indexes []int) {
	var annexB, log bytes.Buffer
	for _, frame := range frames {
		annexB.Write(frame.Data)
	}
	command := exec.Command(ffmpegPath, strings.Fields(
		"-v error -f h264 -i - -vf extractplanes=y,setparams=range=pc,scale=1:1 -fps_mode passthrough -f rawvideo -")...)
	command.Stdin, command.Stderr = &annexB, &log
	pictures, err := command.Output()
	if err != nil || strings.Contains(log.String(), "[h264") {
		t.Fatalf("decode: %v: %s", err, &log)
	}
	for _, luma := range pictures {
		indexes = append(indexes, (int(luma)-firstLuma+lumaStep/2)/lumaStep)
	}
	return indexes
}

// slideShow is an input of checkSlides.
type slideShow struct {
	selection, codecArguments string
	// frameCount includes staleCount frames before a pause, which may be dropped, and the last reorderedCount frames,
	// whose presentation times are after the last decoding time. Those are a second apart, and the last is at 4 s.
	frameCount, staleCount, reorderedCount int
}

// checkSlides keeps the connection open after the last slide, and returns an error if that slide waits for the next
// one. It fails the test if a picture is missing, repeated or wrong.
func checkSlides(t *testing.T, options transcodeOptions, slides slideShow, timeout time.Duration) error {
	options.renditions = Renditions{{LongSide: 64, Kbps: 3000}, {LongSide: 64, Kbps: 2000}, {LongSide: 64, Kbps: 1000}}
	clip := encodeSlides(t, options.ffmpegPath, slides.selection, slides.codecArguments)
	ctx, closeInput := context.WithTimeout(t.Context(), timeout)
	defer closeInput()
	idleInput, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.Close() })
	expectedTime := time.Duration(4-slides.reorderedCount) * time.Second
	show, err := transcodeWithProgress(t, options, func(onPacket func(packet) error) error {
		startTime := time.Now()
		return readTransportStream(io.MultiReader(bytes.NewReader(clip), idleInput), func(next packet) error {
			// All packets count as arriving at startTime, so that a pause of this process makes none stale.
			next.demuxerDelay = time.Since(startTime)
			return onPacket(next)
		})
	}, func(show transcodedShow) {
		if len(show.audio) > 0 && !slices.ContainsFunc(show.video[:], func(frames []*media.Frame) bool {
			return len(frames) == 0 ||
				frames[len(frames)-1].CaptureOffset()-show.audio[0].CaptureOffset() < expectedTime
		}) {
			closeInput()
		}
	})
	requireNoError(t, err)
	indexes := decodeFrameIndexes(t, options.ffmpegPath, show.video[2])
	var expected []int
	droppedCount := slides.frameCount - len(indexes) // The stale frames that had not left when the pause was seen.
	for index := range slides.frameCount {
		if index < slides.staleCount-droppedCount || index >= slides.staleCount {
			expected = append(expected, index)
		}
	}
	if !slices.Equal(indexes, expected) || len(show.audio) < 250 {
		t.Errorf("pictures %v and %d Opus packets, expected %v and 250", indexes, len(show.audio), expected)
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("the picture of %v has not left after %v", expectedTime, timeout)
	}
	return nil
}

const (
	slidesAfterVideo  = "lt(n,30)+not(mod(n,30))"
	lowDelayArguments = "-c:v libx264 -tune zerolatency"
)

func TestVideoThatBecomesSlowStaysInSync(t *testing.T) {
	runWithEachFFmpeg(t, func(t *testing.T, options transcodeOptions) {
		for name, slides := range map[string]slideShow{
			"H.264":               {slidesAfterVideo, lowDelayArguments, 34, 0, 0},
			"whole frames":        {slidesAfterVideo, lowDelayArguments + " -omit_video_pes_length 0", 34, 0, 0},
			"only keyframes":      {slidesAfterVideo, lowDelayArguments + " -g 1 -pes_payload_size 0", 34, 0, 0},
			"one slide":           {"lt(n,30)+eq(n,120)", lowDelayArguments, 31, 30, 0},
			"2 fps":               {"lt(n,30)+not(mod(n,15))*lte(n,120)", lowDelayArguments, 37, 0, 0},
			"slow from the start": {"not(mod(n,30))", lowDelayArguments, 5, 0, 0},
			"fast again":          {"between(n,60,89)+not(mod(n,30))", lowDelayArguments, 34, 0, 0},
			"B-frames":            {slidesAfterVideo, "-c:v libx264", 34, 0, 2},
			"H.265":               {slidesAfterVideo, "-c:v libx265", 34, 0, 2},
			"MPEG-2":              {slidesAfterVideo, "-c:v mpeg2video -q:v 2 -bf 2", 34, 0, 1},
			"MPEG-4":              {slidesAfterVideo, "-c:v mpeg4 -q:v 2", 34, 0, 0},
			"MPEG-4, B-frames":    {slidesAfterVideo, "-c:v mpeg4 -q:v 2 -bf 2", 34, 0, 1},
		} {
			t.Run(name, func(t *testing.T) { requireNoError(t, checkSlides(t, options, slides, 20*time.Second)) })
		}
		t.Run("lead", func(t *testing.T) {
			options.renditions = Renditions{{LongSide: 64, Kbps: 2000}, {LongSide: 64, Kbps: 1000}}
			checkLags(t, options,
				slowMinute{0, time.Second, lowDelayArguments, 500 * time.Millisecond},
				slowMinute{8 * time.Second, time.Second, lowDelayArguments, media.MaxTrackDelay},
				slowMinute{8 * time.Second, time.Second, "-c:v libx264", media.MaxTrackDelay},
				slowMinute{8 * time.Second, time.Second, "-c:v mpeg4", media.MaxTrackDelay})
		})
	})
}

func TestEveryFrameLeavesBeforeAPause(t *testing.T) {
	runWithEachFFmpeg(t, func(t *testing.T, options transcodeOptions) {
		testtool.ExpectFailure(t, "the last frame of fast video waits for the next one",
			checkSlides(t, options, slideShow{"eq(n,0)+between(n,91,120)", lowDelayArguments, 31, 1, 0}, 2*time.Second))
	})
}

// The audio leaves while the connection is open, whatever the video's frame rate.
func TestSlowVideoDoesNotInterruptTheSound(t *testing.T) {
	t.Parallel()
	options := makeOptions(testtool.FindProgram(t, "ffmpeg"), Renditions{{LongSide: 64, Kbps: 1000}})
	checkLags(t, options,
		slowMinute{8 * time.Second, time.Second, lowDelayArguments, 0},
		slowMinute{8 * time.Second, 4 * time.Second, lowDelayArguments, 0},
		slowMinute{0, 4 * time.Second, lowDelayArguments, 0})
	for _, selection := range []string{slidesAfterVideo, "not(mod(n,30))", "not(mod(n,120))"} {
		sendClip := writeAtOnce(encodeSlides(t, options.ffmpegPath, selection, "-c:v mpeg4"))
		ctx, closeInput := context.WithTimeout(t.Context(), 20*time.Second)
		const expectedCount = 245 // ffmpeg holds under 100 ms of the 5 s.
		show, err := transcodeWithProgress(t, options, func(onPacket func(packet) error) error {
			defer func() { <-ctx.Done() }()
			return sendClip(onPacket)
		}, func(show transcodedShow) {
			if len(show.audio) >= expectedCount {
				closeInput()
			}
		})
		if err != nil || errors.Is(ctx.Err(), context.DeadlineExceeded) {
			t.Errorf("%s: err = %v and %v, expected %d Opus packets at once", selection, err, ctx.Err(), expectedCount)
		}
		closeInput()
		for index := 1; index < len(show.audio); index++ {
			step := show.audio[index].CaptureOffset() - show.audio[index-1].CaptureOffset()
			if step != source.AudioPacketDuration {
				t.Errorf("%s: Opus packet %d follows after %v, expected no gap", selection, index, step)
			}
		}
	}
}
