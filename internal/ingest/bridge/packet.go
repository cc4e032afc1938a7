package bridge

import (
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
)

// packet is one video frame or some audio frames, as its stream's container carries them.
type packet struct {
	stream   *stream
	dts, pts time.Duration
	data     []byte
	// frameInterval is set for a video frame that is complete only when the next one starts.
	frameInterval time.Duration
	// demuxerDelay is how much longer than frameInterval the frame has waited for its end.
	demuxerDelay time.Duration
	// isFlushed marks a video frame that a frameEndDetector has ended.
	isFlushed bool
	// isStale marks a packet that is too late to be played.
	isStale bool
}

// computeDuration returns 0 if the duration is unknown.
func (p packet) computeDuration() (duration time.Duration) {
	var frames mpeg4audio.ADTSPackets
	if p.stream.codec != codecAAC || frames.Unmarshal(p.data) != nil {
		return p.frameInterval
	}
	for _, frame := range frames {
		duration += mpeg4audio.SamplesPerAccessUnit * time.Second / time.Duration(frame.SampleRate)
	}
	return duration
}

// splitADTSFrames returns one packet per AAC frame, or only p if it has other data.
func (p packet) splitADTSFrames() (packets []packet) {
	var frames mpeg4audio.ADTSPackets
	if p.stream.codec != codecAAC || frames.Unmarshal(p.data) != nil {
		return []packet{p}
	}
	rest, offset := p.data, time.Duration(0)
	for range frames {
		size := readUint24(rest[3:]) >> 5 & 0x1fff // aac_frame_length includes the header, and its CRC if it has one.
		next := packet{stream: p.stream, dts: p.dts + offset, pts: p.pts + offset, data: rest[:size]}
		packets, rest, offset = append(packets, next), rest[len(next.data):], offset+next.computeDuration()
	}
	return packets
}

// parseSampleRateCode returns a number that differs between a codec's sample rates, or 0 unless the packet starts with
// a header of ADTS, LATM or MPEG audio.
func (p packet) parseSampleRateCode() int {
	switch data := p.data; {
	case len(data) < 3 || p.stream.container != containerMPEGTS:
		return 0
	case data[0] == 0xff && data[1]&0xf6 == 0xf0: // ADTS: sampling_frequency_index.
		return 1 + int(data[2]&0x3c)
	case data[0] == 0xff && data[1]&0xe0 == 0xe0: // MPEG audio: the version and sampling_frequency.
		return 1 + int(data[1]&0x18)<<8 + int(data[2]&0x0c)
	case len(data) > 6 && data[0] == 0x56 && data[1]&0xe0 == 0xe0 && data[3]&0xc0 == 0:
		return 1 + int(data[5]&0x07)<<1 + int(data[6]>>7) // LATM with a StreamMuxConfig of version 0.
	default:
		return 0
	}
}
