package audio

import (
	"time"

	"github.com/pion/opus"
)

// These constants are sample counts.
const (
	maxPacketSize = int(maxPacketDuration/time.Millisecond) * samplesPerMillisecond
	// concealmentSize is the only length that the Opus decoder conceals in all its modes.
	concealmentSize = 20 * samplesPerMillisecond
	// After maxConcealedSize, an extrapolated sound is worse than silence.
	maxConcealedSize = 5 * concealmentSize
	// fadeSize is the length of the transition into the first packet after a gap.
	fadeSize = 10 * samplesPerMillisecond
)

// decoder turns packets and gaps into PCM without clicks. Its results are valid until the next call.
type decoder struct {
	opus   opus.Decoder
	output [maxPacketSize * ChannelCount]int16
	// concealment is the unused end of concealmentBuffer.
	concealmentBuffer [concealmentSize * ChannelCount]int16
	concealment       []int16
	// concealedCount counts the samples that were extrapolated since the latest packet.
	concealedCount int
}

func newDecoder() *decoder {
	d := &decoder{concealedCount: maxConcealedSize}
	d.opus, _ = opus.NewDecoderWithOutput(SampleRate, ChannelCount) // Only another format is an error.
	return d
}

// decodePacket conceals a packet that is malformed.
func (d *decoder) decodePacket(packet []byte, isAfterGap bool) []int16 {
	sampleCount := CountSamples(PacketDuration(packet))
	var fadeBuffer [fadeSize * ChannelCount]int16
	var fadeSource []int16
	if isAfterGap || d.concealedCount > 0 {
		fadeSource = append(fadeBuffer[:0], d.concealGap(min(fadeSize, sampleCount), nil)...)
	}
	output := d.output[:sampleCount*ChannelCount]
	if decodedCount, err := d.opus.DecodeToInt16(packet, output); err != nil || decodedCount != sampleCount {
		return d.concealGap(sampleCount, nil)
	}
	crossfade(output[:len(fadeSource)], fadeSource)
	d.concealment = nil
	d.concealedCount = 0
	return output
}

// concealGap continues the sound by sampleCount samples. nextPacket, unless it is nil, ends the gap.
func (d *decoder) concealGap(sampleCount int, nextPacket []byte) []int16 {
	output := d.output[:sampleCount*ChannelCount]
	for rest := output; len(rest) > 0; {
		if len(d.concealment) == 0 {
			d.extrapolate(nextPacket)
		}
		size := copy(rest, d.concealment)
		rest = rest[size:]
		d.concealment = d.concealment[size:]
	}
	return output
}

func (d *decoder) extrapolate(nextPacket []byte) {
	d.concealment = d.concealmentBuffer[:]
	clear(d.concealment)
	// An error of the decoder leaves silence.
	switch {
	case d.concealedCount == maxConcealedSize:
		return
	case d.concealedCount == maxConcealedSize-concealmentSize:
		var last [concealmentSize * ChannelCount]int16
		_ = d.opus.DecodePLC(last[:])
		crossfade(d.concealment, last[:])
	case d.concealedCount == 0 && nextPacket != nil:
		_ = d.opus.DecodeFEC(nextPacket, d.concealment)
	default:
		_ = d.opus.DecodePLC(d.concealment)
	}
	d.concealedCount += concealmentSize
}
