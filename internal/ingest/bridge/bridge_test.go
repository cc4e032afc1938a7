package bridge

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

type scriptedHost func(onPacket func(packet) error) error

func (scriptedHost) refuse(error) {}

func (h scriptedHost) readMedia(_ context.Context, onPacket func(packet) error, _ func(error)) error {
	return h(onPacket)
}

func requireNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// encodeClip returns MPEG-TS with the defaults of OBS: High profile, B-frames, AAC and a GOP of 250 frames.
func encodeClip(tb testing.TB, inputs string) []byte {
	arguments := strings.Fields(inputs + " -c:v libx264 -preset veryfast -c:a aac -pes_payload_size 0 -f mpegts -")
	clip, err := exec.Command(testtool.FindProgram(tb, "ffmpeg"), arguments...).Output()
	requireNoError(tb, err)
	return clip
}

func writeAtOnce(clip []byte) scriptedHost {
	return func(onPacket func(packet) error) error { return readTransportStream(bytes.NewReader(clip), onPacket) }
}

type transcodedShow struct {
	video [3][]*media.Frame
	audio []*media.Frame
}

func transcodeShow(tb testing.TB, host scriptedHost) (show transcodedShow, err error) {
	return transcodeWithOptions(tb, makeOptions(testtool.FindProgram(tb, "ffmpeg"), defaultRenditions), host)
}

// makeOptions sets a staleSilence that no test reaches while its input waits for a slow ffmpeg.
func makeOptions(ffmpegPath string, renditions Renditions) transcodeOptions {
	return transcodeOptions{
		ffmpegPath: ffmpegPath, renditions: renditions, onOverload: func(int) {}, onWarning: func(error) {}, staleSilence: outputTimeout,
	}
}

func transcodeWithOptions(tb testing.TB, options transcodeOptions, host scriptedHost) (show transcodedShow, err error) {
	return transcodeWithProgress(tb, options, host, func(transcodedShow) {})
}

// transcodeWithProgress passes the output so far to onProgress once per pollInterval.
func transcodeWithProgress(
	tb testing.TB, options transcodeOptions, host scriptedHost, onProgress func(transcodedShow),
) (show transcodedShow, err error) {
	queues := make(renditionQueues, len(options.renditions))
	result := make(chan error, 1)
	go func() { result <- transcode(tb.Context(), options, host, queues) }()
	for hasEnded := false; !hasEnded; time.Sleep(pollInterval) {
		hasEnded = len(result) > 0
		for index, queue := range queues.listSources() {
			for frame, _ := queue.ReadFrame(time.Now()); frame != nil; frame, _ = queue.ReadFrame(time.Now()) {
				if frame.Track.IsVideo() {
					show.video[index] = append(show.video[index], frame)
				} else {
					show.audio = append(show.audio, frame)
				}
			}
		}
		onProgress(show)
	}
	return show, <-result
}

func describeSPS(t *testing.T, keyframe *media.Frame) string {
	var units h264.AnnexB
	requireNoError(t, units.Unmarshal(keyframe.Data))
	var sps h264.SPS
	requireNoError(t, sps.Unmarshal(units[0]))
	return fmt.Sprintf("%dx%d profile %d", sps.Width(), sps.Height(), sps.ProfileIdc)
}

func TestTranscodeGivesOpusAndAlignedRenditions(t *testing.T) {
	for inputs, expectedSizes := range map[string][3]string{
		"-f lavfi -i testsrc2=s=720x1280:r=60 -f lavfi -i sine": {"720x1280", "480x854", "240x426"},
		"-f lavfi -i testsrc2=s=640x360:r=30 -pix_fmt yuv444p":  {"640x360", "640x360", "426x240"},
	} {
		show, err := transcodeShow(t, writeAtOnce(encodeClip(t, inputs+" -t 2.5")))
		requireNoError(t, err)
		for index, frames := range show.video {
			if len(frames) != 75 {
				t.Fatalf("%s: rendition %d has %d frames, expected 75", inputs, index, len(frames))
			}
			expected := fmt.Sprintf("%s profile %d", expectedSizes[index], [...]int{100, 100, 66}[index])
			if format := describeSPS(t, frames[0]); format != expected {
				t.Errorf("%s: rendition %d is %s, expected %s", inputs, index, format, expected)
			}
			for number, frame := range frames {
				if frame.Keyframe != (number%[...]int{30, 30, 15}[index] == 0) || frame.CaptureTime != show.video[0][number].CaptureTime {
					t.Errorf("%s: frame %d of rendition %d is not aligned", inputs, number, index)
				}
			}
		}
		if hasAudio := len(show.audio) >= 125; hasAudio != strings.Contains(inputs, "sine") {
			t.Errorf("%s: %d Opus packets", inputs, len(show.audio))
		}
	}
}

func TestRenditionIsBaselineOnRequest(t *testing.T) {
	runWithEachFFmpeg(t, func(t *testing.T, options transcodeOptions) {
		requireNoError(t, options.renditions.UnmarshalText([]byte("128:300,96:200:baseline,64:100")))
		show, err := transcodeWithOptions(t, options, writeAtOnce(encodeClip(t, "-f lavfi -i testsrc2=s=128x128:r=30 -t 0.5")))
		requireNoError(t, err)
		for index, expected := range []string{"128x128 profile 100", "96x96 profile 66", "64x64 profile 66"} {
			if format := describeSPS(t, show.video[index][0]); format != expected {
				t.Errorf("rendition %d is %s, expected %s", index, format, expected)
			}
		}
	})
}

func TestStartRenditionSharesEachKeyframeOfTheOthersAndAddsOne(t *testing.T) {
	runWithEachFFmpeg(t, func(t *testing.T, options transcodeOptions) {
		options.renditions = Renditions{{LongSide: 128, Kbps: 1000}, {LongSide: 64, Kbps: 100}}
		for _, frameRate := range []string{"25", "30000/1001", "7"} {
			show, err := transcodeWithOptions(t, options, writeAtOnce(encodeClip(t, "-f lavfi -i testsrc2=s=128x72:r="+frameRate+" -t 4.8")))
			requireNoError(t, err)
			var times [2][]time.Duration
			for index := range times {
				for _, frame := range show.video[index] {
					if frame.Keyframe {
						times[index] = append(times[index], frame.CaptureOffset()-show.video[0][0].CaptureOffset())
					}
				}
			}
			for index, topTime := range times[0] {
				if 2*index >= len(times[1]) || times[1][2*index] != topTime || len(times[0]) < 5 {
					t.Fatalf("%s fps: keyframes at %v and %v, expected at least 5, and one more between each two", frameRate, times[0], times[1])
				}
			}
		}
	})
}

func TestTranscodeReportsInputThatIsNotMedia(t *testing.T) {
	if _, err := transcodeShow(t, writeAtOnce(make([]byte, 1<<20))); !errors.Is(err, errNoProgram) {
		t.Errorf("err = %v, expected errNoProgram", err)
	}
	_, err := transcodeShow(t, func(onPacket func(packet) error) error {
		return onPacket(packet{stream: aacStream, data: make([]byte, 1000)})
	})
	if !strings.Contains(fmt.Sprint(err), "ffmpeg: ") {
		t.Errorf("err = %v, expected ffmpeg's message", err)
	}
}

func TestUnreadQueueIsBoundedAndRestartsAtItsLatestKeyframe(t *testing.T) {
	var queue frameQueue
	for number := range int64(3010) {
		queue.addFrame(source.NewFrame(media.FirstVideoTrack, time.UnixMicro(number), number%30 == 0, nil))
	}
	for range 2 {
		queue.Restart(time.Now())
		if frame, _ := queue.ReadFrame(time.Now()); frame.CaptureTime != 3000 || len(queue.frames) > maxQueueLength {
			t.Errorf("read frame %d with %d queued, expected frame 3000", frame.CaptureTime, len(queue.frames))
		}
	}
}

func TestParseStreamKey(t *testing.T) {
	for key, expected := range map[string]string{
		"/live/sale?token=a.b.c": "sale a.b.c",
		" sale?token=a.b.c\r\n":  "sale a.b.c",
		"/live/a.b.c?":           " ",
		"/live/..?token=a.b.c":   " ",
		"?token=a.b.c":           " ",
	} {
		if feed, token, err := parseStreamKey(key); feed.show+" "+token != expected || (err == nil) != (token != "") {
			t.Errorf("parseStreamKey(%q) = %q, %q, %v, expected %q", key, feed.show, token, err, expected)
		}
	}
}

// writeInRealTime sends each frame at its decoding time, and records when each video frame was sent.
func writeInRealTime(clip []byte, sendTimes *[]time.Time) scriptedHost {
	return func(onPacket func(packet) error) error {
		var startTime time.Time
		return writeAtOnce(clip)(func(next packet) error {
			if startTime.IsZero() {
				startTime = time.Now().Add(-next.dts)
			}
			if next.stream.isVideo {
				*sendTimes = append(*sendTimes, startTime.Add(next.dts))
				time.Sleep(time.Until(startTime.Add(next.dts)))
			}
			return onPacket(next)
		})
	}
}

// BenchmarkShow reports the delay from a frame's arrival to each rendition, and the cores that a show uses.
func BenchmarkShow(b *testing.B) {
	const seconds, warmUpFrameCount = 15, 90
	measureCPUSeconds := func() (sum float64) {
		for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
			var usage syscall.Rusage
			requireNoError(b, syscall.Getrusage(who, &usage))
			sum += time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
		}
		return sum
	}
	for size, bitrate := range map[string]string{"1280x720": "2500k", "1920x1080": "6000k"} {
		b.Run(size, func(b *testing.B) {
			// Without -maxrate, the first audio frame may lie beyond the 1 MiB that mpegts.Reader searches.
			clip := encodeClip(b, fmt.Sprintf("-f lavfi -i testsrc2=s=%s:r=30,noise=alls=12:allf=t "+
				"-f lavfi -i sine -b:v %[2]s -maxrate %[2]s -bufsize %[2]s -t %d", size, bitrate, seconds))
			for b.Loop() {
				var sendTimes []time.Time
				initialCPUSeconds := measureCPUSeconds()
				show, err := transcodeShow(b, writeInRealTime(clip, &sendTimes))
				requireNoError(b, err)
				var delays []time.Duration
				for _, frames := range show.video {
					for index := warmUpFrameCount; index < len(sendTimes); index++ {
						delays = append(delays, frames[index].ArrivalTime.Sub(sendTimes[index]))
					}
				}
				slices.Sort(delays)
				b.ReportMetric(float64(delays[len(delays)/2].Milliseconds()), "p50-ms")
				b.ReportMetric(float64(delays[len(delays)*99/100].Milliseconds()), "p99-ms")
				b.ReportMetric((measureCPUSeconds()-initialCPUSeconds)/seconds, "cores")
			}
		})
	}
}
