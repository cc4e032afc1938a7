package audio

import (
	"math"
	"slices"
)

// These constants are sample counts.
const (
	// A splice repeats or removes from minSplice to maxSplice. The range holds a whole number of periods of
	// any pitch above 50 Hz.
	minSplice = 5 * samplesPerMillisecond
	maxSplice = 20 * samplesPerMillisecond
	// blockSize is the longest output with at most one splice, and the length of the compared waveforms.
	blockSize = 10 * samplesPerMillisecond
	// historySize is how far before the read index a splice looks.
	historySize = maxSplice + blockSize
)

// stretcher changes the duration of PCM by waveform similarity overlap-add. It copies its input, and
// whenever the speed has added up to enough, it crossfades to the most similar waveform nearby. It never
// looks ahead: the output trails the input by up to maxSplice instead. At speed 1 it changes no sample.
type stretcher struct {
	// samples holds historySize samples before the read index, and then the unread input.
	samples []int16
}

func newStretcher() stretcher {
	return stretcher{samples: make([]int16, historySize*ChannelCount, 3*historySize*ChannelCount)}
}

// stretch fills output from input. Their lengths must differ by less than half.
func (s *stretcher) stretch(output, input []int16) {
	for len(output) > 0 {
		blockCount := (len(output)/ChannelCount + blockSize - 1) / blockSize
		outputSize := len(output) / ChannelCount / blockCount * ChannelCount
		inputSize := len(input) / ChannelCount / blockCount * ChannelCount
		s.stretchBlock(output[:outputSize], input[:inputSize])
		output = output[outputSize:]
		input = input[inputSize:]
	}
}

func (s *stretcher) stretchBlock(output, input []int16) {
	s.samples = append(s.samples, input...)
	outputCount := len(output) / ChannelCount
	unreadCount := len(s.samples)/ChannelCount - historySize
	fadeCount := min(outputCount, unreadCount)
	shift := 0
	switch surplus := unreadCount - outputCount; {
	case surplus < 0:
		shift = s.findBestShift(historySize+fadeCount, -maxSplice, -minSplice)
	case surplus >= maxSplice:
		shift = s.findBestShift(historySize+fadeCount, minSplice, maxSplice)
	}
	copy(output, s.samples[(historySize+shift)*ChannelCount:])
	if shift != 0 {
		crossfade(output[:fadeCount*ChannelCount], s.samples[historySize*ChannelCount:])
	}
	s.advance(outputCount + shift)
}

// advance moves the read index. If it moves back, the oldest history is silence.
func (s *stretcher) advance(sampleCount int) {
	if sampleCount >= 0 {
		s.samples = slices.Delete(s.samples, 0, sampleCount*ChannelCount)
		return
	}
	var silence [maxSplice * ChannelCount]int16
	s.samples = slices.Insert(s.samples, 0, silence[:-sampleCount*ChannelCount]...)
}

// findBestShift returns the shift at which the blockSize samples before end correlate best with themselves.
func (s *stretcher) findBestShift(end, minShift, maxShift int) int {
	reference := s.samples[(end-blockSize)*ChannelCount : end*ChannelCount]
	bestShift, bestScore := minShift, math.Inf(-1)
	for shift := minShift; shift <= maxShift; shift++ {
		candidate := s.samples[(end-blockSize+shift)*ChannelCount:][:len(reference)]
		var product, energy int64
		// An odd stride takes both channels in turn.
		for index := 0; index < len(reference); index += 3 {
			product += int64(reference[index]) * int64(candidate[index])
			energy += int64(candidate[index]) * int64(candidate[index])
		}
		if score := float64(product) / math.Sqrt(float64(energy+1)); score > bestScore {
			bestShift, bestScore = shift, score
		}
	}
	return bestShift
}
