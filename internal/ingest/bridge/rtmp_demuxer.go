package bridge

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/abema/go-mp4"
	"github.com/asticode/go-astits"
	"github.com/bluenviron/gortmplib/pkg/message"

	"github.com/liverelay/liverelay/internal/media/h264"
)

const (
	// maxSkippedCount is the number of a track's unusable messages in a row at which its codec counts as unsupported.
	maxSkippedCount = 50
	// typeAggregate is a message that consists of FLV tags, each with its size behind it.
	typeAggregate    = message.Type(22)
	flvTagHeaderSize = 11
	flvTagSizeSize   = 4
)

var (
	errRTMPCodec = errors.New("an RTMP track has an unsupported codec; set the encoder to H.264 and AAC")

	h264Stream = &astits.PMTElementaryStream{StreamType: astits.StreamTypeH264Video}
	aacStream  = &astits.PMTElementaryStream{StreamType: astits.StreamTypeAACAudio}

	// otherCodecs are refused at their configuration.
	otherCodecs = []string{"hvc1", "av01", "vp08", "vp09", "Opus", "fLaC", "ac-3", "ec-3", ".mp3"}
)

// rtmpDemuxer converts RTMP messages to packets, and skips those that it cannot use. Unlike gortmplib.Reader, it
// accepts a track or a new configuration at any time.
type rtmpDemuxer struct {
	onPacket func(packet) error
	// parameterSets go in front of the next video frame, in Annex B.
	parameterSets []byte
	// audioConfig is nil before the first configuration, and has no Type after one that is unsupported.
	audioConfig *aacConfig
	// These count the unusable messages since each track's last packet.
	skippedVideoCount, skippedAudioCount int
}

func (d *rtmpDemuxer) handleMessage(received rtmpMessage) error {
	switch received.kind {
	case message.TypeVideo:
		return d.handleTag(parseVideoTag(received.body), received.timestamp, &d.skippedVideoCount)
	case message.TypeAudio:
		return d.handleTag(parseAudioTag(received.body), received.timestamp, &d.skippedAudioCount)
	case typeAggregate:
		return d.handleAggregate(received)
	default:
		return nil
	}
}

// handleAggregate shifts the tags' timestamps so that the first has the message's (RTMP 1.0, section 7.1.6).
func (d *rtmpDemuxer) handleAggregate(received rtmpMessage) error {
	var firstTime uint32
	for rest := received.body; len(rest) >= flvTagHeaderSize; {
		kind, end := message.Type(rest[0]), flvTagHeaderSize+int(readUint24(rest[1:]))
		if end > len(rest) || kind == typeAggregate {
			break
		}
		tagTime := uint32(rest[7])<<24 | readUint24(rest[4:])
		if len(rest) == len(received.body) {
			firstTime = tagTime
		}
		timestamp := received.timestamp + time.Duration(int32(tagTime-firstTime))*time.Millisecond
		if err := d.handleMessage(rtmpMessage{kind, timestamp, rest[flvTagHeaderSize:end]}); err != nil {
			return err
		}
		rest = rest[min(end+flvTagSizeSize, len(rest)):]
	}
	return nil
}

func (d *rtmpDemuxer) handleTag(tag mediaTag, dts time.Duration, skippedCount *int) error {
	next := packet{dts: dts, pts: dts + tag.reorderDelay}
	switch {
	case tag.kind == tagConfig && slices.Contains(otherCodecs, tag.codec):
		return errRTMPCodec
	case tag.kind == tagOther || len(tag.payload) == 0:
		return nil
	case tag.kind == tagConfig && tag.codec == codecAVC:
		d.setVideoConfig(tag.payload)
		return nil
	case tag.kind == tagConfig && tag.codec == codecAAC:
		if config, err := parseAACConfig(tag.payload); err == nil {
			d.audioConfig = config
		} else if d.audioConfig == nil {
			d.audioConfig = &aacConfig{}
		}
		return nil
	case tag.codec == codecAAC && d.audioConfig == nil:
		return nil
	case tag.codec == codecAVC:
		next.stream, next.data = h264Stream, d.convertVideo(tag.payload)
	case tag.codec == codecAAC:
		next.stream, next.data = aacStream, d.audioConfig.encodeADTS(tag.payload)
	}
	if len(next.data) > 0 {
		*skippedCount = 0
		return d.onPacket(next)
	}
	if *skippedCount++; *skippedCount == maxSkippedCount {
		return errRTMPCodec
	}
	return nil
}

func (d *rtmpDemuxer) setVideoConfig(payload []byte) {
	var config mp4.AVCDecoderConfiguration
	config.SetType(mp4.BoxTypeAvcC())
	// The parameter sets precede the High profile extension, whose errors do not matter.
	_, err := mp4.Unmarshal(bytes.NewReader(payload), uint64(len(payload)), &config, mp4.Context{})
	if err != nil && len(config.PictureParameterSets) == 0 {
		return
	}
	d.parameterSets = nil
	for _, set := range slices.Concat(config.SequenceParameterSets, config.PictureParameterSets) {
		d.parameterSets = h264.AppendNALUnit(d.parameterSets, set.NALUnit)
	}
}

// convertVideo replaces the length of each NAL unit with a start code. It returns nil for a malformed frame.
func (d *rtmpDemuxer) convertVideo(payload []byte) []byte {
	const lengthSize = 4 // Encoders use it, whichever size their configuration states.
	data := slices.Clip(d.parameterSets)
	for len(payload) >= lengthSize {
		length := uint64(binary.BigEndian.Uint32(payload))
		if payload = payload[lengthSize:]; length > uint64(len(payload)) {
			return nil
		}
		if length > 0 {
			data = h264.AppendNALUnit(data, payload[:length])
		}
		payload = payload[length:]
	}
	d.parameterSets = nil
	return data
}
