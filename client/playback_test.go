package client

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/audiodevice"
	"github.com/liverelay/liverelay/internal/media/audio"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/native/playout"
)

type unpooled struct{}

func (unpooled) Release() {}

// playDemo plays the demo clip through random outages and audio loss. It calls onTick before each Poll, and
// returns the presentation times of the video.
func playDemo(start, end time.Time, output *playout.AudioOutput, onTick func(time.Time)) (times []time.Time) {
	player := playout.New(start, playout.Config{
		Audio:   output,
		OnVideo: func(_ time.Time, frame playout.VideoFrame) { times = append(times, frame.PresentationTime) },
	})
	demo := source.NewDemo()
	demo.Restart(start.Add(-time.Second))
	random := rand.New(rand.NewPCG(1, 2))
	for now := start; now.Before(end); now = now.Add(time.Duration(random.IntN(50_000)) * time.Microsecond) {
		if random.IntN(100) == 0 {
			now = now.Add(1200 * time.Millisecond)
		}
		onTick(now)
		for next, _ := demo.ReadFrame(now); next != nil; next, _ = demo.ReadFrame(now) {
			frame := &playout.Frame{Storage: unpooled{}}
			frame.Track = next.Track
			frame.CaptureTime = next.CaptureTime
			frame.Data = next.Data
			if next.Track.IsVideo() || random.IntN(50) > 0 {
				player.AddFrame(now, frame)
			}
		}
		player.Poll(now, false)
	}
	return times
}

// The load generator computes no samples, and makes its pulls late and in batches.
func TestLoadGeneratorDecidesAsReadAudioDoes(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	end := start.Add(15 * time.Second)
	reader := audioReader{renderer: audio.NewRenderer()}
	reader.output.Store(&playout.AudioOutput{})
	var expectedPCM []int16
	pullTime := start
	expectedTimes := playDemo(start, end, reader.output.Load(), func(now time.Time) {
		for ; !pullTime.After(now); pullTime = pullTime.Add(audiodevice.PullInterval) {
			pcm := make([]int16, audio.CountSamples(audiodevice.PullInterval)*ChannelCount)
			reader.read(pullTime, pcm, audiodevice.Latency)
			expectedPCM = append(expectedPCM, pcm...)
		}
	})

	var steps []audio.Step
	device := audiodevice.New(start, func(_ time.Time, step playout.AudioStep) {
		step.Packet = slices.Clone(step.Packet)
		step.NextPacket = slices.Clone(step.NextPacket)
		steps = append(steps, step.Step)
	})
	actualTimes := playDemo(start, end, &device.Output, device.Advance)
	actualPCM := make([]int16, len(expectedPCM))
	audio.NewRenderer().Render(actualPCM, func(time.Duration) audio.Step {
		step := steps[0]
		steps = steps[1:]
		return step
	})
	if len(expectedTimes) < 300 || !slices.Equal(actualTimes, expectedTimes) {
		t.Errorf("the %d presentation times differ from the expected %d", len(actualTimes), len(expectedTimes))
	}
	if slices.Max(expectedPCM) == 0 || len(steps) > 0 || !slices.Equal(actualPCM, expectedPCM) {
		t.Error("the generator's steps give other samples than ReadAudio")
	}
}
