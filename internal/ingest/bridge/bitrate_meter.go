package bridge

import (
	"math"
	"time"
)

const (
	// ignoredDuration is the start of a stream, where an encoder spends its rate control buffer.
	ignoredDuration     = time.Second
	minMeasuredDuration = time.Second
	// maxMeasuredDuration covers x264's default GOP of 250 frames, so that every measurement has a keyframe.
	maxMeasuredDuration = 10 * time.Second
)

type bitrateSample struct {
	duration  time.Duration
	byteCount int
}

// bitrateMeter measures a track's mean bitrate in a sliding window of media time.
type bitrateMeter struct {
	samples []bitrateSample
	total   bitrateSample
	elapsed time.Duration
}

func (m *bitrateMeter) addFrame(duration time.Duration, byteCount int) {
	if m.elapsed += duration; m.elapsed < ignoredDuration {
		return
	}
	m.samples = append(m.samples, bitrateSample{duration, byteCount})
	m.total.duration += duration
	m.total.byteCount += byteCount
	for m.total.duration-m.samples[0].duration >= maxMeasuredDuration {
		m.total.duration -= m.samples[0].duration
		m.total.byteCount -= m.samples[0].byteCount
		m.samples = m.samples[1:]
	}
}

// getKbps returns infinity until minMeasuredDuration is measured.
func (m *bitrateMeter) getKbps() float64 {
	if m.total.duration < minMeasuredDuration {
		return math.Inf(1)
	}
	return float64(m.total.byteCount) * 8 / 1000 / m.total.duration.Seconds()
}
