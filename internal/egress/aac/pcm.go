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
	// An origin corrects capture times by up to 2%, which changes a packet's interval by less than one part in
	// maxSlewDivisor. A larger deviation is jitter or a gap.
	maxSlewDivisor = 40
)

// renderPCM decodes packets into the sampleCount samples from startIndex on. An index counts samples since the Unix
// epoch. Time without a packet is concealed, and then silent.
//
// While the origin corrects the capture times, each packet is resampled to its interval. That changes the pitch, but
// unlike a time stretch it does not depend on where rendering has begun, so adjacent results join.
func renderPCM(packets []sample.Sample, startIndex int64, sampleCount int) []int16 {
	if len(packets) == 0 {
		return make([]int16, sampleCount*audio.ChannelCount)
	}
	cursor := min(startIndex, getIndex(packets[0]))
	skippedCount := int(startIndex - cursor)
	pcm := make([]int16, 0, (skippedCount+sampleCount+2*maxGapStep)*audio.ChannelCount)
	renderer, decoded := audio.NewRenderer(), make([]int16, maxGapStep*audio.ChannelCount)
	for isAfterGap := true; cursor < startIndex+int64(sampleCount); {
		for len(packets) > 0 && getIndex(packets[0]) < cursor-maxJitter {
			packets = packets[1:]
		}
		step, slew := audio.Step{SampleCount: maxGapStep}, 0
		if len(packets) > 0 {
			switch gap := getIndex(packets[0]) - cursor; {
			case gap > maxGapStep:
			case gap > maxJitter || isAfterGap && gap > 0:
				step = audio.Step{SampleCount: int(gap), NextPacket: packets[0].Data}
			default:
				data := packets[0].Data
				step = audio.Step{Packet: data, IsAfterGap: isAfterGap, SampleCount: audio.CountSamples(audio.PacketDuration(data))}
				slew, packets = measureSlew(packets, step.SampleCount), packets[1:]
			}
		}
		decoded = decoded[:step.SampleCount*audio.ChannelCount]
		renderer.Render(decoded, func(time.Duration) audio.Step { return step })
		pcm = appendResampled(pcm, decoded, step.SampleCount+slew)
		isAfterGap = step.Packet == nil
		cursor += int64(step.SampleCount + slew)
	}
	return pcm[skippedCount*audio.ChannelCount:][:sampleCount*audio.ChannelCount]
}

func getIndex(packet sample.Sample) int64 { return media.AudioTrack.ConvertToTicks(packet.Time) }

// measureSlew returns the samples that the origin's correction has added to the first packet, which has sampleCount.
func measureSlew(packets []sample.Sample, sampleCount int) int {
	if len(packets) > 1 {
		if slew := int(getIndex(packets[1])-getIndex(packets[0])) - sampleCount; max(slew, -slew) <= sampleCount/maxSlewDivisor {
			return slew
		}
	}
	return 0
}

// appendResampled interpolates source linearly to sampleCount samples. The last one is that of source, and so the
// last one of pcm is what precedes source.
func appendResampled(pcm, source []int16, sampleCount int) []int16 {
	sourceCount := len(source) / audio.ChannelCount
	if sampleCount == sourceCount {
		return append(pcm, source...)
	}
	extended := make([]int16, audio.ChannelCount, audio.ChannelCount+len(source))
	copy(extended, pcm[max(len(pcm)-audio.ChannelCount, 0):])
	extended = append(extended, source...)
	for number := 1; number <= sampleCount; number++ {
		nextIndex := (number*sourceCount + sampleCount - 1) / sampleCount
		distance := nextIndex*sampleCount - number*sourceCount
		for channel := range audio.ChannelCount {
			previous, next := int(extended[(nextIndex-1)*audio.ChannelCount+channel]), int(extended[nextIndex*audio.ChannelCount+channel])
			pcm = append(pcm, int16(next+(previous-next)*distance/sampleCount))
		}
	}
	return pcm
}
