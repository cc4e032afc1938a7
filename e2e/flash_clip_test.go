package e2e

import (
	"bytes"
	"math"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/media/audio"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// The flash clip has a steady tone on the left channel. At uneven intervals, the picture flashes white and the
// right channel beeps. It loops after 10 s, and has a keyframe every 2 s.
const (
	toneFrequency  = 440
	toneAmplitude  = 0.25 * math.MaxInt16
	flashCondition = "(lt(mod(t+4.501,5),0.1)+lt(mod(t+3.801,5),0.1)+lt(mod(t+2.701,5),0.1)+lt(mod(t+1.301,5),0.1))"
)

func runFFmpeg(t *testing.T, input []byte, arguments string) []byte {
	t.Helper()
	commandLine := strings.Fields("-v error -xerror " + arguments + " -")
	command := exec.CommandContext(t.Context(), testtool.FindProgram(t, "ffmpeg"), commandLine...)
	var messages bytes.Buffer
	command.Stdin = bytes.NewReader(input)
	command.Stderr = &messages
	output, err := command.Output()
	if err != nil || messages.Len() > 0 {
		t.Fatalf("ffmpeg %s: %v\n%s", arguments, err, &messages)
	}
	return output
}

func encodeFlashClip(t *testing.T) *source.Demo {
	video := runFFmpeg(t, nil, "-f lavfi -i color=black:s=64x64:r=30:d=10,drawbox=c=white:t=fill:enable='"+
		flashCondition+"' -c:v libx264 -profile:v baseline -x264-params keyint=60:scenecut=0 -f h264")
	sound := runFFmpeg(t, nil, "-f lavfi -i aevalsrc='0.25*sin(2*PI*440*t)|0.25*sin(2*PI*1000*t)*"+flashCondition+
		"':s=48000:d=21 -c:a libopus -b:a 192k -f ogg")
	// The second 10 s loop without a click, because they lack the encoder's start.
	return source.NewClip(video, runFFmpeg(t, sound, "-i - -ss 10 -c copy -page_duration 20000 -f ogg"))
}

// presentation is what an app has given to its video decoder and to its audio device.
type presentation struct {
	annexB []byte
	// displayTimes has an entry for each frame, which is the zero time if the frame was not displayed.
	displayTimes []time.Time
	// The first sample of pcm was heard at soundTime.
	pcm       []int16
	soundTime time.Time
}

func (p *presentation) addVideo(data []byte, displayTime time.Time, isDisplayed bool) {
	if !isDisplayed {
		displayTime = time.Time{}
	}
	p.annexB = append(p.annexB, data...)
	p.displayTimes = append(p.displayTimes, displayTime)
}

func (p *presentation) extractChannel(channel int) (samples []float64) {
	for index := channel; index < len(p.pcm); index += client.ChannelCount {
		samples = append(samples, float64(p.pcm[index])/toneAmplitude)
	}
	return samples
}

func isLoud(sample float64) bool { return math.Abs(sample) > 0.5 }

// checkLipSync compares each displayed start of a flash with the nearest start of a beep.
func (p *presentation) checkLipSync(t *testing.T, minFlashCount int) {
	t.Helper()
	const maxOffset = 80 * time.Millisecond
	var beepTimes []time.Time
	lastLoudIndex := -client.SampleRate
	for index, sample := range p.extractChannel(1) {
		if !isLoud(sample) {
			continue
		}
		if index-lastLoudIndex > client.SampleRate/10 {
			beepTimes = append(beepTimes, p.soundTime.Add(audio.SampleDuration(index)))
		}
		lastLoudIndex = index
	}
	lumas := runFFmpeg(t, p.annexB, "-err_detect explode -f h264 -i - -vf scale=1:1 -pix_fmt gray -f rawvideo")
	if len(lumas) != len(p.displayTimes) {
		t.Fatalf("ffmpeg decoded %d of %d frames", len(lumas), len(p.displayTimes))
	}
	soundEndTime := p.soundTime.Add(audio.SampleDuration(len(p.pcm)/client.ChannelCount) - maxOffset)
	var offsets []time.Duration
	for index, displayTime := range p.displayTimes {
		startsFlash := index > 0 && lumas[index] > 128 && lumas[index-1] <= 128
		if !startsFlash || displayTime.IsZero() || displayTime.After(soundEndTime) {
			continue
		}
		offset := time.Hour
		for _, beepTime := range beepTimes {
			offset = min(offset, beepTime.Sub(displayTime).Abs())
		}
		offsets = append(offsets, offset.Round(time.Millisecond))
	}
	t.Log("lip sync offsets:", offsets)
	if len(offsets) < minFlashCount || slices.Max(offsets) > maxOffset {
		t.Errorf("expected at least %d flashes, each within %v of its beep", minFlashCount, maxOffset)
	}
}

// checkTone requires that the tone, once it has faded in, keeps its pitch and has no gap or click.
func (p *presentation) checkTone(t *testing.T, minDuration time.Duration) {
	t.Helper()
	// An Opus decoder that starts within a stream converges in 80 ms (RFC 7845, section 4.6).
	const fadeSize, periodSize = client.SampleRate / 10, client.SampleRate / toneFrequency
	tone := p.extractChannel(0)
	tone = tone[slices.IndexFunc(tone, isLoud)+fadeSize:]
	if duration := audio.SampleDuration(len(tone)); duration < minDuration {
		t.Fatalf("the tone lasts %v, expected at least %v", duration, minDuration)
	}
	// Two samples of a sine determine the next one.
	factor := 2 * math.Cos(2*math.Pi*toneFrequency/client.SampleRate)
	periodCount := 0
	for index := 2; index < len(tone); index++ {
		moment := audio.SampleDuration(index)
		if step := math.Abs(tone[index] - factor*tone[index-1] + tone[index-2]); step > 0.05 {
			t.Fatalf("click of %.2f times the amplitude at %v", step, moment)
		}
		if index%periodSize == 0 && slices.Max(tone[index-periodSize:index]) < 0.85 {
			t.Fatalf("gap in the tone at %v", moment)
		}
		if tone[index-1] < 0 && tone[index] >= 0 {
			periodCount++
		}
		if index%client.SampleRate == 0 {
			if periodCount < toneFrequency-2 || periodCount > toneFrequency+2 {
				t.Errorf("pitch before %v = %d Hz, expected %d", moment, periodCount, toneFrequency)
			}
			periodCount = 0
		}
	}
}
