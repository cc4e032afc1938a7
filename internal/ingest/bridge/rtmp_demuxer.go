package bridge

import (
	"errors"
	"strings"
	"time"

	"github.com/bluenviron/gortmplib/pkg/message"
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
	errRTMPVideoCodec = errors.New("the RTMP video is damaged or has an unsupported codec; set the encoder to H.264, HEVC or AV1")
	errRTMPAudioCodec = errors.New("the RTMP audio is damaged or has an unsupported codec; set the encoder to AAC")
)

// rtmpDemuxer converts RTMP messages to packets, and skips those that it cannot use. Unlike gortmplib.Reader, it
// accepts a track or a new configuration at any time.
type rtmpDemuxer struct {
	onPacket  func(packet) error
	onWarning func(error)
	video     rtmpVideoConverter
	audio     rtmpAudioConverter
	// These count the unusable frames since each track's last packet.
	skippedVideoCount, skippedAudioCount int
}

func (d *rtmpDemuxer) handleMessage(received rtmpMessage) error {
	switch received.kind {
	case message.TypeVideo:
		err := d.handleTag(parseVideoTag(received.body), received.timestamp, d.video.convertTag, &d.skippedVideoCount)
		if d.skippedVideoCount == maxSkippedCount {
			return errRTMPVideoCodec
		}
		return err
	case message.TypeAudio:
		err := d.handleTag(parseAudioTag(received.body), received.timestamp, d.audio.convertTag, &d.skippedAudioCount)
		if d.skippedAudioCount == maxSkippedCount {
			d.onWarning(errRTMPAudioCodec)
		}
		return err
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

// handleTag takes a function that returns no data for a tag that gives no packet.
func (d *rtmpDemuxer) handleTag(tag mediaTag, dts time.Duration, convertTag func(mediaTag) (*stream, []byte), skippedCount *int) error {
	if tag.kind == tagOther || len(tag.payload) == 0 {
		return nil
	}
	tag.dts = dts
	format, data := convertTag(tag)
	if len(data) > 0 {
		*skippedCount = 0
		return d.onPacket(packet{stream: format, dts: dts, pts: dts + tag.reorderDelay, data: data})
	}
	if tag.kind == tagFrame {
		*skippedCount++
	}
	return nil
}

// opaqueTrack passes on the frames of a codec that only ffmpeg parses.
type opaqueTrack struct {
	// config is the latest configuration, which belongs to codec.
	codec  codecName
	config []byte
}

func (t *opaqueTrack) convertTag(tag mediaTag, isVideo bool) (*stream, []byte) {
	format := &stream{codec: tag.codec, isVideo: isVideo, container: containerMatroska, isUnbuffered: true}
	switch {
	case strings.HasPrefix(string(tag.codec), flvCodecPrefix):
		format.container = containerFLV
	case matroskaCodecIDs[tag.codec] == "" || strings.HasPrefix(matroskaCodecIDs[tag.codec], "V_") != isVideo:
		return nil, nil
	case tag.kind == tagConfig:
		t.codec, t.config = tag.codec, tag.payload
		return nil, nil
	case tag.codec == t.codec:
		format.config = t.config
	}
	return format, tag.payload
}
