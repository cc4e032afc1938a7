package cue

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/liverelay/liverelay/internal/media/h264"
)

const (
	// userDataUnregistered is the payloadType of H.264 section D.1.7. Decoders ignore such a message.
	userDataUnregistered = 5
	trailingBits         = 0x80
)

var (
	// marker is the message's 16-byte UUID, and ends with the format's version. A JSON array of Message follows it.
	// Neither has a zero byte, so the NAL unit needs no emulation prevention.
	marker = []byte("liverelay-cues-1")
	// ignoredMarker replaces marker in what a host sends.
	ignoredMarker = []byte("liverelay-cues-0")
	startCode     = []byte{0, 0, 1}
)

// Message is a cue in a frame.
type Message struct {
	ID   string          `json:"id"`
	Data json.RawMessage `json:"data"`
	// AgeMillis is the time from the post until the origin had this frame.
	AgeMillis  int64 `json:"age_ms"`
	TTLSeconds int64 `json:"ttl_s,omitempty"`
	// WriteTimeMillis is the Unix time at which the origin had this frame. Only a frame's first message carries it.
	WriteTimeMillis int64 `json:"time_ms,omitempty"`
}

// cutHeaders returns the NAL units of accessUnit that precede its first slice. It reads no picture data.
func cutHeaders(accessUnit []byte) []byte {
	for rest := accessUnit; ; {
		_, unit, found := bytes.Cut(rest, startCode)
		if !found {
			return accessUnit
		}
		if h264.GetNALType(unit).IsSlice() {
			return bytes.TrimSuffix(accessUnit[:len(accessUnit)-len(unit)-len(startCode)], []byte{0})
		}
		rest = unit
	}
}

// insertMessages returns a copy of accessUnit with messages before its first slice.
func insertMessages(accessUnit []byte, messages []Message) []byte {
	text, _ := json.Marshal(messages) // Each Data has come from a JSON decoder.
	text = unescapeHTML(text)
	payloadSize := len(marker) + len(text)
	unit := slices.Concat([]byte{byte(h264.NALSEI), userDataUnregistered},
		bytes.Repeat([]byte{0xff}, payloadSize/0xff), []byte{byte(payloadSize % 0xff)},
		marker, text, []byte{trailingBits})
	headers := cutHeaders(accessUnit)
	return slices.Concat(headers, h264.AppendNALUnit(nil, unit), accessUnit[len(headers):])
}

// HasMessages reports whether accessUnit carries cues.
func HasMessages(accessUnit []byte) bool { return bytes.Contains(cutHeaders(accessUnit), marker) }

// disableMessages returns accessUnit, or a copy in which no player finds messages.
func disableMessages(accessUnit []byte) []byte {
	if !HasMessages(accessUnit) {
		return accessUnit
	}
	return bytes.ReplaceAll(accessUnit, marker, ignoredMarker)
}

func parseMessages(accessUnit []byte) []Message {
	_, text, found := bytes.Cut(cutHeaders(accessUnit), marker)
	if !found {
		return nil
	}
	var messages []Message
	if json.NewDecoder(bytes.NewReader(text)).Decode(&messages) != nil {
		return nil
	}
	return messages
}
