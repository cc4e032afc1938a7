package bridge

import "time"

// This file parses the bodies of audio and video messages: FLV 10.1, annex E.4, and Enhanced RTMP 2.

const (
	codecAVC = "avc1"
	codecAAC = "mp4a"

	fourCCSize = 4
	// These are packet types. The first two are also those of AVC and AAC in the original format.
	packetTypeConfig          = 0
	packetTypeFrames          = 1
	packetTypeFramesX         = 3
	packetTypeAudioMultitrack = 5
	packetTypeVideoMultitrack = 6
)

type tagKind uint8

const (
	// tagOther has no use, or is truncated.
	tagOther tagKind = iota
	tagConfig
	tagFrame
)

type mediaTag struct {
	kind tagKind
	// codec is a FourCC, or empty for a codec of the original format that has none here.
	codec        string
	reorderDelay time.Duration
	payload      []byte
}

func makeTag(packetType byte, codec string, payload []byte) mediaTag {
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
	const formatEnhanced, formatAAC = 9, 10
	switch {
	case len(body) < 2:
		return mediaTag{}
	case body[0]>>4 == formatEnhanced:
		return makeTag(splitEnhancedTag(body, packetTypeAudioMultitrack))
	case body[0]>>4 == formatAAC:
		return makeTag(body[1], codecAAC, body[2:])
	default:
		return makeTag(packetTypeFrames, "", body)
	}
}

func parseVideoTag(body []byte) mediaTag {
	const frameTypeCommand, codecIDAVC, codecIDHEVC = 5, 7, 12
	switch {
	case len(body) < 5 || body[0]>>4&7 == frameTypeCommand:
		return mediaTag{}
	case body[0]&0x80 != 0:
		packetType, codec, payload := splitEnhancedTag(body, packetTypeVideoMultitrack)
		if packetType == packetTypeFramesX {
			return makeTag(packetTypeFrames, codec, payload)
		}
		if packetType == packetTypeFrames {
			return takeReorderDelay(makeTag(packetType, codec, payload))
		}
		return makeTag(packetType, codec, payload)
	case body[0]&0x0f == codecIDAVC:
		return takeReorderDelay(makeTag(body[1], codecAVC, body[2:]))
	case body[0]&0x0f == codecIDHEVC:
		return takeReorderDelay(makeTag(body[1], "hvc1", body[2:]))
	default:
		return makeTag(packetTypeFrames, "", body)
	}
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
func splitEnhancedTag(body []byte, multitrackType byte) (packetType byte, codec string, payload []byte) {
	const oneTrack, manyCodecs = 0, 2
	packetType, layout, rest := body[0]&0x0f, byte(oneTrack), body[1:]
	isMultitrack := packetType == multitrackType
	if isMultitrack {
		packetType, layout, rest = rest[0]&0x0f, rest[0]>>4, rest[1:]
	}
	for len(rest) >= fourCCSize {
		if codec == "" || layout == manyCodecs {
			codec, rest = string(rest[:fourCCSize]), rest[fourCCSize:]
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
