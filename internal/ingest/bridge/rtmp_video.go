package bridge

import (
	"bytes"
	"slices"

	"github.com/Eyevinn/mp4ff/hevc"
	"github.com/abema/go-mp4"
	"github.com/asticode/go-astits"

	"github.com/liverelay/liverelay/internal/media/h264"
)

const (
	// usualLengthSize is the size of a NAL unit's length. Some encoders use it whichever size their configuration states.
	usualLengthSize = 4
	// av1ConfigHeaderSize bytes of an AV1CodecConfigurationRecord precede its OBUs.
	av1ConfigHeaderSize = 4
)

var (
	h264Stream = newRTMPStream(astits.StreamTypeH264Video)
	hevcStream = newRTMPStream(astits.StreamTypeH265Video)
)

func newRTMPStream(streamType astits.StreamType) *stream {
	format := newTransportStream(astits.PMTElementaryStream{StreamType: streamType})
	format.isUnbuffered = true
	return format
}

// framing is how the latest frame separated its NAL units.
type framing uint8

const (
	framingUnknown framing = iota
	framingLengths
	framingStartCodes
)

// rtmpVideoConverter converts the video tags of one connection to packets' data, in which a decoder can start at each keyframe.
type rtmpVideoConverter struct {
	opaqueTrack
	// lengthSize is what the latest configuration states, or 0.
	lengthSize int
	framing    framing
	// avcParameterSets go in front of the next frame, in Annex B. The transcoder's inspector then repeats them.
	avcParameterSets []byte
	// hevcParameterSets has the latest VPS, SPS and PPS units, in Annex B.
	hevcParameterSets [3][]byte
}

func (c *rtmpVideoConverter) convertTag(tag mediaTag) (*stream, []byte) {
	switch tag.codec {
	case codecAVC:
		return h264Stream, c.convertAVCTag(tag)
	case codecHEVC:
		return hevcStream, c.convertHEVCTag(tag)
	}
	format, data := c.opaqueTrack.convertTag(tag, true)
	if data != nil && tag.codec == codecAV1 && tag.isKeyframe && len(format.config) > av1ConfigHeaderSize {
		if _, hasHeader := findAV1SequenceHeader(data); !hasHeader {
			data = slices.Concat(format.config[av1ConfigHeaderSize:], data)
		}
	}
	return format, data
}

func (c *rtmpVideoConverter) convertAVCTag(tag mediaTag) []byte {
	// Some encoders label a configuration as a frame. It starts with its version, 1, and a frame that started so would have 16 MB.
	if tag.kind == tagConfig || tag.payload[0] == 1 && (c.lengthSize == 0 || c.lengthSize == usualLengthSize) {
		c.setAVCConfig(tag.payload)
		return nil
	}
	data := c.convertToAnnexB(tag.payload)
	if len(data) > 0 {
		data, c.avcParameterSets = slices.Concat(c.avcParameterSets, data), nil
	}
	return data
}

func (c *rtmpVideoConverter) setAVCConfig(payload []byte) {
	if hasStartCode(payload) {
		c.avcParameterSets = payload
		return
	}
	var config mp4.AVCDecoderConfiguration
	config.SetType(mp4.BoxTypeAvcC())
	// The parameter sets precede the High profile extension, whose errors do not matter.
	_, err := mp4.Unmarshal(bytes.NewReader(payload), uint64(len(payload)), &config, mp4.Context{})
	if err != nil && len(config.PictureParameterSets) == 0 {
		return
	}
	c.avcParameterSets, c.lengthSize = nil, int(config.LengthSizeMinusOne)+1
	for _, set := range slices.Concat(config.SequenceParameterSets, config.PictureParameterSets) {
		c.avcParameterSets = h264.AppendNALUnit(c.avcParameterSets, set.NALUnit)
	}
}

func (c *rtmpVideoConverter) convertHEVCTag(tag mediaTag) []byte {
	if tag.kind == tagFrame {
		return c.repeatHEVCParameterSets(c.convertToAnnexB(tag.payload))
	}
	if hasStartCode(tag.payload) {
		c.repeatHEVCParameterSets(tag.payload)
		return nil
	}
	var config mp4.HvcC
	if _, err := mp4.Unmarshal(bytes.NewReader(tag.payload), uint64(len(tag.payload)), &config, mp4.Context{}); err != nil {
		return nil
	}
	var units []byte
	for _, array := range config.NaluArrays {
		for _, unit := range array.Nalus {
			units = h264.AppendNALUnit(units, unit.NALUnit)
		}
	}
	c.lengthSize = int(config.LengthSizeMinusOne) + 1
	c.repeatHEVCParameterSets(units)
	return nil
}

// repeatHEVCParameterSets stores the parameter sets of data, and puts all in front of a random access picture.
// It returns nil for data that has an SPS and no picture.
func (c *rtmpVideoConverter) repeatHEVCParameterSets(data []byte) []byte {
	var sets [len(c.hevcParameterSets)][]byte
	var otherUnits []byte
	var hasPicture, isRandomAccess bool
	for unit := range h264.SplitNALUnits(data) {
		switch nalType := hevc.GetNaluType(unit[0]); {
		case nalType >= hevc.NALU_VPS && nalType <= hevc.NALU_PPS:
			index := nalType - hevc.NALU_VPS
			sets[index] = h264.AppendNALUnit(sets[index], unit)
			c.hevcParameterSets[index] = sets[index]
		case nalType != hevc.NALU_AUD:
			otherUnits, hasPicture = h264.AppendNALUnit(otherUnits, unit), hasPicture || nalType < hevc.NALU_VPS
			isFirstSlice := len(unit) > 2 && unit[2]&0x80 != 0
			isRandomAccess = isRandomAccess || nalType >= hevc.NALU_BLA_W_LP && nalType <= hevc.NALU_CRA && isFirstSlice
		}
	}
	switch {
	case isRandomAccess:
		return append(slices.Concat(c.hevcParameterSets[:]...), otherUnits...)
	case !hasPicture && sets[hevc.NALU_SPS-hevc.NALU_VPS] != nil:
		return nil
	default:
		return data
	}
}

// convertToAnnexB accepts NAL units with lengths or with start codes. Of a damaged frame, it returns the complete units.
func (c *rtmpVideoConverter) convertToAnnexB(payload []byte) []byte {
	data, isComplete := replaceLengths(payload, usualLengthSize)
	if !isComplete && c.lengthSize > 0 && c.lengthSize != usualLengthSize {
		if statedData, isStatedComplete := replaceLengths(payload, c.lengthSize); isStatedComplete {
			data, isComplete = statedData, true
		}
	}
	switch isAmbiguous := bytes.HasPrefix(payload, []byte{0, 0, 1}); {
	case isAmbiguous && c.framing != framingUnknown: // A length of 256 to 511 looks like a start code of 3 bytes.
	case !isComplete && hasStartCode(payload):
		c.framing = framingStartCodes
	case len(data) > 0:
		c.framing = framingLengths
	}
	if c.framing == framingStartCodes && hasStartCode(payload) {
		return payload
	}
	return data
}

func hasStartCode(data []byte) bool {
	return bytes.HasPrefix(data, []byte{0, 0, 1}) || bytes.HasPrefix(data, []byte{0, 0, 0, 1})
}

// replaceLengths replaces the length of each NAL unit with a start code. isComplete is true if at most zeros remain.
func replaceLengths(payload []byte, lengthSize int) (data []byte, isComplete bool) {
	for len(payload) >= lengthSize {
		var length int64
		for _, value := range payload[:lengthSize] {
			length = length<<8 | int64(value)
		}
		if length > int64(len(payload)-lengthSize) {
			return data, false
		}
		if payload = payload[lengthSize:]; length > 0 {
			data = h264.AppendNALUnit(data, payload[:length])
		}
		payload = payload[length:]
	}
	return data, len(bytes.Trim(payload, "\x00")) == 0
}
