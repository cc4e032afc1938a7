package bridge

import (
	"encoding/binary"
	"time"
)

// This file parses the bodies of audio and video messages: FLV 10.1, annex E.4, and Enhanced RTMP 2.

const (
	fourCCSize        = 4
	frameTypeKeyframe = 1
	// These are packet types. The first two are also those of AVC and AAC in the original format.
	packetTypeConfig          = 0
	packetTypeFrames          = 1
	packetTypeFramesX         = 3
	packetTypeAudioMultitrack = 5
	packetTypeVideoMultitrack = 6
	packetTypeModifier        = 7

	// flvCodecPrefix starts the name of a codec that has only a number in the original format. It is longer than a FourCC.
	flvCodecPrefix = "flv-id:"
)

// flvVideoCodecs has the numbers of the original format that are followed by a packet type and a composition time.
// Only AVC's is in the specification.
var flvVideoCodecs = map[byte]codecName{7: codecAVC, 12: codecHEVC, 13: codecAV1}

type tagKind uint8

const (
	// tagOther has no use, or is truncated.
	tagOther tagKind = iota
	tagConfig
	tagFrame
)

type mediaTag struct {
	kind tagKind
	// codec is empty for an unknown number of the original format.
	codec             codecName
	isKeyframe        bool
	dts, reorderDelay time.Duration
	// payload is the whole body for a codec with flvCodecPrefix.
	payload []byte
}

func makeTag(packetType byte, codec codecName, payload []byte) mediaTag {
	switch packetType {
	case packetTypeConfig:
		return mediaTag{kind: tagConfig, codec: codec, payload: payload}
	case packetTypeFrames:
		return mediaTag{kind: tagFrame, codec: codec, payload: payload}
	default:
		return mediaTag{}
	}
}

func parseAudioTag(body []byte) mediaTag {
	const formatEnhanced, formatAAC, formatSpeex, formatMP38kHz = 9, 10, 11, 14
	if len(body) < 2 {
		return mediaTag{}
	}
	switch format := body[0] >> 4; {
	case format == formatEnhanced:
		return makeTag(splitEnhancedTag(body, packetTypeAudioMultitrack))
	case format == formatAAC:
		return makeTag(body[1], codecAAC, body[2:])
	case format <= formatSpeex || format == formatMP38kHz:
		// The byte also has the sample rate and the channels, which ffmpeg reads only once.
		return makeTag(packetTypeFrames, flvCodecPrefix+codecName(body[:1]), body)
	default:
		return makeTag(packetTypeFrames, "", body)
	}
}

func parseVideoTag(body []byte) (tag mediaTag) {
	const frameTypeCommand, codecIDSorenson, codecIDScreen2 = 5, 2, 6
	if len(body) < 5 || body[0]>>4&7 == frameTypeCommand {
		return mediaTag{}
	}
	switch codecID := body[0] & 0x0f; {
	case body[0]&0x80 != 0:
		packetType, codec, payload := splitEnhancedTag(body, packetTypeVideoMultitrack)
		if tag = makeTag(packetType, codec, payload); packetType == packetTypeFramesX {
			tag = makeTag(packetTypeFrames, codec, payload)
		} else if packetType == packetTypeFrames && (codec == codecAVC || codec == codecHEVC) {
			tag = takeReorderDelay(tag)
		}
	case flvVideoCodecs[codecID] != "":
		tag = takeReorderDelay(makeTag(body[1], flvVideoCodecs[codecID], body[2:]))
	case codecID >= codecIDSorenson && codecID <= codecIDScreen2:
		tag = makeTag(packetTypeFrames, flvCodecPrefix+codecName([]byte{codecID}), body)
	default:
		tag = makeTag(packetTypeFrames, "", body)
	}
	tag.isKeyframe = body[0]>>4&7 == frameTypeKeyframe
	return tag
}

// skipModifiers returns the packet type and the data that follow a tag's modifiers, which refine only its time.
func skipModifiers(packetType byte, rest []byte) (byte, []byte) {
	for packetType == packetTypeModifier && len(rest) > 3 {
		end := 2 + int(rest[0])
		if rest[0] == 0xff {
			end = 4 + int(binary.BigEndian.Uint16(rest[1:]))
		}
		if end >= len(rest) {
			break
		}
		packetType, rest = rest[end]&0x0f, rest[end+1:]
	}
	return packetType, rest
}

// takeReorderDelay removes the signed 24-bit composition time from the start of the payload.
func takeReorderDelay(tag mediaTag) mediaTag {
	if len(tag.payload) < 3 {
		return mediaTag{}
	}
	tag.reorderDelay = time.Duration(int32(readUint24(tag.payload)<<8)>>8) * time.Millisecond
	tag.payload = tag.payload[3:]
	return tag
}

// splitEnhancedTag returns the data of track 0, or multitrackType as the packet type if there is none.
func splitEnhancedTag(body []byte, multitrackType byte) (packetType byte, codec codecName, payload []byte) {
	const oneTrack, manyCodecs = 0, 2
	packetType, rest := skipModifiers(body[0]&0x0f, body[1:])
	layout, isMultitrack := byte(oneTrack), packetType == multitrackType
	if isMultitrack && len(rest) > 0 {
		packetType, layout, rest = rest[0]&0x0f, rest[0]>>4, rest[1:]
	}
	for len(rest) >= fourCCSize {
		if codec == "" || layout == manyCodecs {
			codec, rest = codecName(rest[:fourCCSize]), rest[fourCCSize:]
		}
		switch {
		case !isMultitrack:
			return packetType, codec, rest
		case layout == oneTrack && len(rest) > 0 && rest[0] == 0:
			return packetType, codec, rest[1:]
		case layout == oneTrack || len(rest) < 4 || 4+int(readUint24(rest[1:])) > len(rest):
			return multitrackType, "", nil
		}
		end := 4 + int(readUint24(rest[1:])) // The track's ID and size precede its data.
		if rest[0] == 0 {
			return packetType, codec, rest[4:end]
		}
		rest = rest[end:]
	}
	return multitrackType, "", nil
}
