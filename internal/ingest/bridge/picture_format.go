package bridge

import (
	"bytes"
	"encoding/binary"

	"github.com/Eyevinn/mp4ff/av1"
	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/hevc"
	"github.com/Eyevinn/mp4ff/sei"
	"github.com/Eyevinn/mp4ff/vp8"
	"github.com/Eyevinn/mp4ff/vp9"

	"github.com/liverelay/liverelay/internal/media/h264"
)

// This file reads the properties of a picture on which the choice of ffmpeg's filters depends. ffmpeg reads the others
// itself: the range, the pixel format, the cropping and the pixel aspect ratio.

// pictureFormat is comparable. The zero value of a property means that it is unknown, or needs no filter.
type pictureFormat struct {
	// header is the sequence header. ffmpeg starts again when it changes.
	header        string
	width, height int
	// These are code points of ITU-T H.273.
	primaries, transfer, matrix uint8
	// mayBeInterlaced is true if a picture can have two fields, and isFieldSequence if each picture is one field.
	mayBeInterlaced, isFieldSequence bool
	orientation                      orientation
}

// orientation is applied in the order of its fields. Quarter turns are anticlockwise.
type orientation struct {
	flipsHorizontally, flipsVertically bool
	quarterTurnCount                   int
}

// getLongSide returns the picture's longer side in pixels, or maxLongSide if that is unknown.
func (f pictureFormat) getLongSide() int {
	if f.width == 0 {
		return maxLongSide
	}
	return max(f.width, f.height, minLongSide)
}

// parsePictureFormat returns a format without a header unless a video decoder can start at the packet.
func (p packet) parsePictureFormat() (format pictureFormat) {
	switch p.stream.codec {
	case codecAVC:
		return parseAVCFormat(p.data)
	case codecHEVC:
		return parseHEVCFormat(p.data)
	case codecMPEG2:
		return parseMPEG2Format(p.data)
	case codecMPEG4:
		const videoObjectLayer = 0x20
		for unit := range h264.SplitNALUnits(p.data) {
			if unit[0]&0xf0 == videoObjectLayer {
				format = pictureFormat{header: string(unit), matrix: matrixBT601}
			}
		}
	case codecAV1:
		return parseAV1Format(p.data)
	case codecVP8:
		if frame, err := vp8.ParseFrameHeader(p.data); err == nil && frame.KeyFrame {
			return pictureFormat{header: string(codecVP8), width: int(frame.Width), height: int(frame.Height), matrix: matrixBT601}
		}
	case codecVP9:
		return parseVP9Format(p.data, p.stream.config)
	default: // The packet is the body of an FLV tag.
		if p.data[0]>>4 == frameTypeKeyframe {
			format = pictureFormat{header: string(p.stream.codec), matrix: matrixBT601}
		}
	}
	return format
}

func parseAVCFormat(data []byte) (format pictureFormat) {
	for unit := range h264.SplitNALUnits(data) {
		switch nalType := h264.GetNALType(unit); {
		case nalType.IsSlice():
			return format
		case nalType == h264.NALSEI && format.header != "":
			format.applySEI(unit[1:])
		case nalType == h264.NALSPS && format.header == "":
			format.header = string(unit)
			// An SPS with a truncated VUI comes with an error, and ffmpeg accepts it.
			if sps, _ := avc.ParseSPSNALUnit(unit, true); sps != nil {
				format.width, format.height, format.mayBeInterlaced = int(sps.Width), int(sps.Height), !sps.FrameMbsOnlyFlag
				if vui := sps.VUI; vui != nil {
					format.primaries, format.transfer = uint8(vui.ColourPrimaries), uint8(vui.TransferCharacteristics)
					format.matrix = uint8(vui.MatrixCoefficients)
				}
			}
		}
	}
	return format
}

func parseHEVCFormat(data []byte) (format pictureFormat) {
	for unit := range h264.SplitNALUnits(data) {
		switch nalType := hevc.GetNaluType(unit[0]); {
		case nalType < hevc.NALU_VPS:
			return format
		case nalType == hevc.NALU_SEI_PREFIX && format.header != "" && len(unit) > 2:
			format.applySEI(unit[2:])
		case nalType == hevc.NALU_SPS && format.header == "":
			format.header = string(unit)
			if sps, _ := hevc.ParseSPSNALUnit(unit); sps != nil {
				width, height := sps.ImageSize()
				format.width, format.height = int(width), int(height)
				if vui := sps.VUI; vui != nil {
					format.primaries, format.transfer, format.matrix = vui.ColourPrimaries, vui.TransferCharacteristics, vui.MatrixCoefficients
					format.isFieldSequence = vui.FieldSeqFlag
				}
			}
		}
	}
	return format
}

// applySEI reads the messages of H.264, sections D.1.27 and D.1.32, which start alike in H.265.
func (f *pictureFormat) applySEI(payload []byte) {
	const displayOrientation, alternativeTransfer = 47, 147
	messages, _ := sei.ExtractSEIData(bytes.NewReader(payload)) // A damaged unit has no messages.
	for _, message := range messages {
		switch data := message.Payload(); {
		case message.Type() == displayOrientation && len(data) >= 3 && data[0]&0x80 == 0:
			const quarterTurn = 1 << 14
			rotation := uint16(readUint24(data) >> 5)
			f.orientation = orientation{data[0]&0x40 != 0, data[0]&0x20 != 0, int((rotation + quarterTurn/2) / quarterTurn)}
		case message.Type() == alternativeTransfer && len(data) > 0:
			f.transfer = data[0]
		}
	}
}

// parseMPEG2Format reads H.262, sections 6.2.2.1 to 6.2.2.4.
func parseMPEG2Format(data []byte) (format pictureFormat) {
	const sequenceHeader, extension, sequenceExtension, displayExtension = 0xb3, 0xb5, 1, 2
	for unit := range h264.SplitNALUnits(data) {
		switch {
		case unit[0] == sequenceHeader && len(unit) > 4:
			size := int(readUint24(unit[1:]))
			// The rest has the bitrate and the quantizer matrices, which a running decoder follows.
			format = pictureFormat{header: string(unit[:5]), width: size >> 12, height: size & 0xfff}
		case unit[0] != extension || len(unit) < 3 || format.header == "":
		case unit[1]>>4 == sequenceExtension:
			format.mayBeInterlaced = unit[2]&0x08 == 0
		case unit[1]>>4 == displayExtension && unit[1]&1 == 1 && len(unit) > 4:
			format.primaries, format.transfer, format.matrix = unit[2], unit[3], unit[4]
		}
	}
	return format
}

func findAV1SequenceHeader(data []byte) (header av1.OBU, isFound bool) {
	units, _ := av1.SplitOBUs(data) // A damaged packet has no header.
	for _, unit := range units {
		if unit.Header.Type == av1.OBUSequenceHeader {
			return unit, true
		}
	}
	return header, false
}

func parseAV1Format(data []byte) (format pictureFormat) {
	unit, isFound := findAV1SequenceHeader(data)
	if !isFound {
		return format
	}
	format.header = string(unit.Payload)
	if header, err := av1.ParseSequenceHeader(unit.Payload); err == nil {
		format.width, format.height = int(header.Width()), int(header.Height())
		format.primaries, format.transfer, format.matrix = header.ColorPrimaries, header.TransferCharacteristics, header.MatrixCoefficients
	}
	return format
}

// parseVP9Format takes the primaries and the transfer from the end of a VPCodecConfigurationRecord. Frames have neither.
func parseVP9Format(data, config []byte) (format pictureFormat) {
	frame, err := vp9.ParseFrameHeader(data)
	if err != nil || !frame.KeyFrame {
		return format
	}
	matrices := map[byte]uint8{
		vp9.CSBT601: matrixBT601, vp9.CSSMPTE170: matrixBT601, vp9.CSBT709: matrixBT709, vp9.CSSMPTE240: matrixSMPTE240, vp9.CSBT2020: matrixBT2020,
	}
	format = pictureFormat{header: string(codecVP9), width: int(frame.Width), height: int(frame.Height), matrix: matrices[frame.ColorSpace]}
	if size := len(config); size >= 8 && binary.BigEndian.Uint16(config[size-2:]) == 0 {
		format.primaries, format.transfer = config[size-5], config[size-4]
	}
	return format
}
