package bridge

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/abema/go-mp4"
	"github.com/asticode/go-astits"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
)

var (
	errRTMPCodec = errors.New("an RTMP track has an unsupported codec; set the encoder to H.264 and AAC")

	h264Stream = &astits.PMTElementaryStream{StreamType: astits.StreamTypeH264Video}
	aacStream  = &astits.PMTElementaryStream{StreamType: astits.StreamTypeAACAudio}
)

// rtmpDemuxer converts RTMP messages to packets. Unlike gortmplib.Reader, it accepts a track or a new configuration
// at any time.
type rtmpDemuxer struct {
	onPacket func(packet) error
	// parameterSets go in front of the next video frame.
	parameterSets [][]byte
	audioConfig   *mpeg4audio.AudioSpecificConfig
}

func (d *rtmpDemuxer) handleMessage(received message.Message) error {
	switch m := received.(type) {
	case *message.Video:
		if m.Type == message.VideoTypeConfig {
			return d.setVideoConfig(m.AVCConfig)
		}
		return d.handleVideo(m.Codec == message.CodecH264, m.DTS, m.PTSDelta, m.AU)
	case *message.VideoExSequenceStart:
		return d.setVideoConfig(m.AVCConfig)
	case *message.VideoExCodedFrames:
		return d.handleVideo(m.FourCC == message.FourCCAVC, m.DTS, m.PTSDelta, m.Payload)
	case *message.VideoExFramesX:
		return d.handleVideo(m.FourCC == message.FourCCAVC, m.DTS, 0, m.Payload)
	case *message.Audio:
		if m.AACConfig != nil {
			d.audioConfig = m.AACConfig
		}
		return d.handleAudio(m.Codec == message.CodecMPEG4Audio, m.DTS, m.AU)
	case *message.AudioExSequenceStart:
		d.audioConfig = m.AACConfig
	case *message.AudioExCodedFrames:
		return d.handleAudio(m.FourCC == message.FourCCMP4A, m.DTS, m.Payload)
	case *message.VideoExMultitrack:
		if m.TrackID == 0 {
			return d.handleMessage(m.Wrapped)
		}
	case *message.AudioExMultitrack:
		if m.TrackID == 0 {
			return d.handleMessage(m.Wrapped)
		}
	}
	return nil
}

func (d *rtmpDemuxer) setVideoConfig(config *mp4.AVCDecoderConfiguration) error {
	if config == nil {
		return errRTMPCodec
	}
	d.parameterSets = nil
	for _, set := range slices.Concat(config.SequenceParameterSets, config.PictureParameterSets) {
		d.parameterSets = append(d.parameterSets, set.NALUnit)
	}
	return nil
}

func (d *rtmpDemuxer) handleVideo(isH264 bool, dts, reorderDelay time.Duration, payload []byte) error {
	if !isH264 {
		return errRTMPCodec
	}
	var units h264.AVCC
	if err := units.Unmarshal(payload); len(payload) == 0 || errors.Is(err, h264.ErrAVCCNoNALUs) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%w: %w", errMalformedMedia, err)
	}
	data, err := h264.AnnexB(append(d.parameterSets, units...)).Marshal()
	if err != nil {
		return fmt.Errorf("%w: %w", errMalformedMedia, err)
	}
	d.parameterSets = nil
	return d.onPacket(packet{stream: h264Stream, dts: dts, pts: dts + reorderDelay, data: data})
}

func (d *rtmpDemuxer) handleAudio(isAAC bool, dts time.Duration, payload []byte) error {
	if !isAAC {
		return errRTMPCodec
	}
	config := d.audioConfig
	if config == nil || len(payload) == 0 {
		return nil
	}
	data, err := mpeg4audio.ADTSPackets{
		{Type: config.Type, SampleRate: config.SampleRate, ChannelConfig: config.ChannelConfig, AU: payload},
	}.Marshal()
	if err != nil {
		return fmt.Errorf("%w: %w", errMalformedMedia, err)
	}
	return d.onPacket(packet{stream: aacStream, dts: dts, pts: dts, data: data})
}
