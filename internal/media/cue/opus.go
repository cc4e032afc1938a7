package cue

import (
	"bytes"
	"slices"
)

// This file carries a message in the padding of an Opus packet, which decoders ignore (RFC 6716, section 3.2.5).

const (
	// maxAudioSize fits one datagram of every protocol.
	maxAudioSize = 1150

	// The low bits of the first byte give the framing. Only codeAnyCount, whose second byte is the count, has padding.
	codeMask, codeAnyCount = 0x03, 3
	variableSizeFlag       = 0x80
	paddingFlag            = 0x40
	// Each paddingContinues in the padding's size stands for paddingStep bytes, and another size byte follows.
	paddingContinues, paddingStep = 255, 254
)

// countBytes holds the second byte that expresses each lower code as codeAnyCount.
var countBytes = [codeAnyCount]byte{1, 2, 2 | variableSizeFlag}

// audioPrefix begins with the zero byte that ends the padding for decoders that look for extensions in it.
var audioPrefix = []byte("\x00liverelay-")

// opusPacket is a packet in the framing codeAnyCount.
type opusPacket struct {
	header          [2]byte
	frames, padding []byte
}

func parseOpus(data []byte) (packet opusPacket, ok bool) {
	if len(data) == 0 {
		return packet, false
	}
	if code := data[0] & codeMask; code != codeAnyCount {
		return opusPacket{header: [2]byte{data[0] | codeAnyCount, countBytes[code]}, frames: data[1:]}, true
	}
	if len(data) < len(packet.header) {
		return packet, false
	}
	rest, paddingSize := data[len(packet.header):], 0
	for hasSizeByte := data[1]&paddingFlag != 0; hasSizeByte; rest = rest[1:] {
		if len(rest) == 0 {
			return packet, false
		}
		paddingSize += min(int(rest[0]), paddingStep)
		hasSizeByte = rest[0] == paddingContinues
	}
	if paddingSize > len(rest) {
		return packet, false
	}
	frameSize := len(rest) - paddingSize
	return opusPacket{[2]byte(data), rest[:frameSize], rest[frameSize:]}, true
}

func (p opusPacket) encode() []byte {
	stepCount := max(len(p.padding)-1, 0) / paddingStep
	return slices.Concat([]byte{p.header[0], p.header[1] | paddingFlag}, bytes.Repeat([]byte{paddingContinues}, stepCount),
		[]byte{byte(len(p.padding) - stepCount*paddingStep)}, p.frames, p.padding)
}

// appendToAudio returns a copy of the Opus packet data that ends with message, or nil if data is malformed or too large.
func appendToAudio(data []byte, message Message) []byte {
	return appendPadding(data, slices.Concat(marker, encodeMessages([]Message{message})))
}

// appendPadding is appendToAudio for a payload that starts with any marker.
func appendPadding(data, payload []byte) []byte {
	packet, ok := parseOpus(data)
	packet.padding = slices.Concat(packet.padding, []byte{0}, payload)
	if data = packet.encode(); !ok || len(data) > maxAudioSize {
		return nil
	}
	return data
}

// RemoveFromAudio returns the Opus packet data without its cue and guest list. A packet that had padding before gets its bytes back.
func RemoveFromAudio(data []byte) []byte {
	packet, _ := parseOpus(data)
	padding, _, hasCue := bytes.Cut(packet.padding, audioPrefix)
	if !hasCue {
		return data
	}
	packet.padding = padding
	return packet.encode()
}
