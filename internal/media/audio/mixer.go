package audio

import (
	"math"
	"slices"
)

const (
	// The gain falls within attackSampleCount samples, 1 ms, and recovers by releaseStep per sample, fully in 0.5 s.
	attackSampleCount = SampleRate * ChannelCount / 1000
	releaseStep       = 2.0 / (SampleRate * ChannelCount)
)

// Mixer adds sources at their own levels, and lowers the gain while the sum would clip. Its zero value is ready to use.
type Mixer struct {
	sums    []int32
	samples []int16
	// reduction is 1 minus the gain.
	reduction float64
}

// Start begins a block with the samples of the first source.
func (m *Mixer) Start(pcm []int16) {
	m.sums, m.samples = m.sums[:0], slices.Grow(m.samples[:0], len(pcm))[:len(pcm)]
	for _, sample := range pcm {
		m.sums = append(m.sums, int32(sample))
	}
}

// Add calls read for the block of a further source.
func (m *Mixer) Add(read func(pcm []int16)) {
	read(m.samples)
	for index, sample := range m.samples {
		m.sums[index] += int32(sample)
	}
}

// Finish writes the block to pcm.
func (m *Mixer) Finish(pcm []int16) {
	peak := int32(math.MaxInt16)
	for _, sum := range m.sums {
		peak = max(peak, sum, -sum-1)
	}
	required := 1 - math.MaxInt16/float64(peak)
	attackStep := (required - m.reduction) / attackSampleCount
	for index, sum := range m.sums {
		if m.reduction < required {
			m.reduction = min(m.reduction+attackStep, required)
		} else {
			m.reduction = max(m.reduction-releaseStep, required)
		}
		pcm[index] = int16(min(max(float64(sum)*(1-m.reduction), math.MinInt16), math.MaxInt16))
	}
}
