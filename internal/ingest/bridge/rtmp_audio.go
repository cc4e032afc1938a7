package bridge

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
)

// rateEstimateFrameCount frames last 0.5 s at 48 kHz, and 43 ms longer at 44.1 kHz, which exceeds the jitter of timestamps.
const rateEstimateFrameCount = 23

var (
	aacStream      = newRTMPStream(astits.StreamTypeAACAudio)
	aacSampleRates = []int{8000, 11025, 12000, 16000, 22050, 24000, 32000, 44100, 48000, 64000, 88200, 96000}
)

// rtmpAudioConverter converts the audio tags of one connection to packets' data.
type rtmpAudioConverter struct {
	opaqueTrack
	// aacConfig is set for AAC that ADTS can describe, and flvStream for other AAC, such as AAC-ELD.
	aacConfig *aacConfig
	flvStream *stream
	// unconfiguredCount frames of AAC have arrived without a configuration, from firstFrameTime on.
	unconfiguredCount int
	firstFrameTime    time.Duration
}

func (c *rtmpAudioConverter) convertTag(tag mediaTag) (*stream, []byte) {
	if tag.codec == codecAAC {
		return c.convertAACTag(tag)
	}
	// Matroska needs FLAC's marker and block header, which ffmpeg's FLV muxer omits.
	const streamInfoSize, streamInfoHeader = 34, "fLaC\x80\x00\x00\x22"
	if tag.codec == codecFLAC && tag.kind == tagConfig && len(tag.payload) == streamInfoSize {
		tag.payload = append([]byte(streamInfoHeader), tag.payload...)
	}
	return c.opaqueTrack.convertTag(tag, false)
}

func (c *rtmpAudioConverter) convertAACTag(tag mediaTag) (*stream, []byte) {
	const flvAACHeader = 0xaf
	switch {
	case hasADTSHeader(tag.payload): // Neither a raw frame nor a configuration starts like this.
		return aacStream, tag.payload
	case tag.kind == tagConfig:
		if config, err := parseAACConfig(tag.payload); err == nil && config.encodeADTS([]byte{0}) != nil && !config.FrameLengthFlag {
			c.aacConfig, c.flvStream = config, nil
		} else if len(tag.payload) >= 2 && !bytes.HasPrefix(tag.payload, []byte{0}) { // Object type 0 is none.
			c.flvStream = &stream{
				container: containerFLV, config: append([]byte{flvAACHeader, packetTypeConfig}, tag.payload...), isUnbuffered: true,
			}
		}
		return nil, nil
	case c.flvStream != nil:
		return c.flvStream, append([]byte{flvAACHeader, packetTypeFrames}, tag.payload...)
	case c.aacConfig != nil:
		return aacStream, c.aacConfig.encodeADTS(tag.payload)
	default:
		c.estimateAACConfig(tag.dts)
		return nil, nil
	}
}

func hasADTSHeader(data []byte) bool { return len(data) > 7 && data[0] == 0xff && data[1]&0xf6 == 0xf0 }

// estimateAACConfig takes the sample rate from the frames' times if the encoder sends no configuration. The decoder
// also accepts mono frames as stereo.
func (c *rtmpAudioConverter) estimateAACConfig(dts time.Duration) {
	if c.unconfiguredCount == 0 {
		c.firstFrameTime = dts
	}
	if c.unconfiguredCount++; c.unconfiguredCount <= rateEstimateFrameCount {
		return
	}
	estimate := rateEstimateFrameCount * mpeg4audio.SamplesPerAccessUnit / (dts - c.firstFrameTime).Seconds()
	sampleRate := slices.MinFunc(aacSampleRates, func(a, b int) int {
		return cmp.Compare(math.Abs(float64(a)-estimate), math.Abs(float64(b)-estimate))
	})
	c.aacConfig = &aacConfig{AudioSpecificConfig: mpeg4audio.AudioSpecificConfig{
		Type: mpeg4audio.ObjectTypeAACLC, SampleRate: sampleRate, ChannelConfig: 2,
	}}
}
