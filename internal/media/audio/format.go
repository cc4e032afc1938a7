// Package audio turns Opus packets into PCM for a device: it decodes, conceals gaps, and changes the speed
// without changing the pitch. PCM is 16-bit interleaved stereo at 48 kHz, and a sample count is per channel.
package audio

import (
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
)

// The format of all PCM.
const (
	SampleRate   = 48_000
	ChannelCount = 2
)

const (
	// UsualPacketDuration is the default of all common encoders.
	UsualPacketDuration = 20 * time.Millisecond
	// maxPacketDuration is the limit of RFC 6716, section 3.2.5.
	maxPacketDuration = 120 * time.Millisecond

	samplesPerMillisecond = SampleRate / 1000
)

// CountSamples returns the number of samples that is closest to duration.
func CountSamples(duration time.Duration) int {
	return int((duration*SampleRate + time.Second/2) / time.Second)
}

// SampleDuration returns the playing time of sampleCount samples.
func SampleDuration(sampleCount int) time.Duration {
	return time.Duration(sampleCount) * time.Second / SampleRate
}

// PacketDuration returns the playing time of an Opus packet, or UsualPacketDuration if it is malformed.
func PacketDuration(packet []byte) time.Duration {
	duration := SampleDuration(int(opus.PacketDuration2(packet)))
	if duration == 0 || duration > maxPacketDuration {
		return UsualPacketDuration
	}
	return duration
}

// crossfade overwrites destination with a linear transition from source to destination.
func crossfade(destination, source []int16) {
	sampleCount := len(destination) / ChannelCount
	for index, value := range destination {
		weight := index / ChannelCount
		destination[index] = int16((int(source[index])*(sampleCount-weight) + int(value)*weight) / sampleCount)
	}
}
