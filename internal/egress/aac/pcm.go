package aac

import (
	"time"

	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/audio"
)

const (
	// maxJitter is the number of samples by which a packet may miss the end of its predecessor, and still follow it.
	maxJitter = 5 * audio.SampleRate / 1000
	// maxGapStep is the longest gap of an audio.Step, in samples.
	maxGapStep = 120 * audio.SampleRate / 1000
)

// renderPCM decodes packets into the sampleCount samples from startIndex on. An index counts samples since the Unix
// epoch. Time without a packet is concealed, and then silent.
func renderPCM(packets []sample.Sample, startIndex int64, sampleCount int) []int16 {
	if len(packets) == 0 {
		return make([]int16, sampleCount*audio.ChannelCount)
	}
	cursor := min(startIndex, media.AudioTrack.ConvertToTicks(packets[0].Time))
	skippedCount := int(startIndex - cursor)
	pcm := make([]int16, (skippedCount+sampleCount)*audio.ChannelCount)
	isAfterGap := true
	audio.NewRenderer().Render(pcm, func(time.Duration) audio.Step {
		for len(packets) > 0 && media.AudioTrack.ConvertToTicks(packets[0].Time) < cursor-maxJitter {
			packets = packets[1:]
		}
		step := audio.Step{SampleCount: maxGapStep}
		if len(packets) > 0 {
			switch gap := media.AudioTrack.ConvertToTicks(packets[0].Time) - cursor; {
			case gap > maxGapStep:
			case gap > maxJitter || isAfterGap && gap > 0:
				step = audio.Step{SampleCount: int(gap), NextPacket: packets[0].Data}
			default:
				data := packets[0].Data
				step = audio.Step{Packet: data, IsAfterGap: isAfterGap, SampleCount: audio.CountSamples(audio.PacketDuration(data))}
				packets = packets[1:]
			}
		}
		isAfterGap = step.Packet == nil
		cursor += int64(step.SampleCount)
		return step
	})
	return pcm[skippedCount*audio.ChannelCount:]
}
