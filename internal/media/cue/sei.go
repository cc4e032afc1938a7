package cue

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/liverelay/liverelay/internal/media"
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
	// delayMarker is the UUID of a message that has the show's presentation delay, in decimal milliseconds.
	delayMarker = []byte("liverelay-time-1")
	startCode   = []byte{0, 0, 1}
)

// Message is a cue in a frame.
type Message struct {
	ID   string          `json:"id"`
	Key  string          `json:"key,omitempty"`
	Data json.RawMessage `json:"data"`
	// AgeMillis is the time from the post until the origin had this frame.
	AgeMillis  int64 `json:"age_ms"`
	TTLSeconds int64 `json:"ttl_s,omitempty"`
	// WriteTimeMillis is the Unix time at which the origin had this frame. Only a frame's first message carries it.
	WriteTimeMillis int64 `json:"time_ms,omitempty"`
	// PreviousID names the unexpired cue before this one, in an audio packet.
	PreviousID string `json:"after,omitempty"`
	// DelayMillis is the show's presentation delay, in an audio packet.
	DelayMillis int64 `json:"delay_ms,omitempty"`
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

func encodeMessages(messages []Message) []byte {
	text, _ := json.Marshal(messages) // Each Data has come from a JSON decoder.
	return unescapeHTML(text)
}

func insertMessages(accessUnit []byte, messages []Message) []byte {
	return insertSEI(accessUnit, slices.Concat(marker, encodeMessages(messages)))
}

// insertSEI returns a copy of accessUnit with payload, which has no zero byte, before its first slice.
func insertSEI(accessUnit, payload []byte) []byte {
	unit := slices.Concat([]byte{byte(h264.NALSEI), userDataUnregistered},
		bytes.Repeat([]byte{0xff}, len(payload)/0xff), []byte{byte(len(payload) % 0xff)}, payload, []byte{trailingBits})
	headers := cutHeaders(accessUnit)
	return slices.Concat(headers, h264.AppendNALUnit(nil, unit), accessUnit[len(headers):])
}

// getSearchedData returns the part of frame in which players look for messages.
func getSearchedData(frame *media.Frame) []byte {
	if frame.Track.IsVideo() {
		return cutHeaders(frame.Data)
	}
	return frame.Data
}

// HasMessages reports whether frame carries cues.
func HasMessages(frame *media.Frame) bool { return bytes.Contains(getSearchedData(frame), marker) }

// disableMessages returns the frame's data, or a copy in which each marker has version 0, which no player reads.
func disableMessages(frame *media.Frame) []byte { return disableMarker(frame, marker, delayMarker) }

func disableMarker(frame *media.Frame, markers ...[]byte) []byte {
	data := frame.Data
	for _, active := range markers {
		if bytes.Contains(getSearchedData(frame), active) {
			data = bytes.ReplaceAll(data, active, slices.Concat(active[:len(active)-1], []byte("0")))
		}
	}
	return data
}

func parseMessages(frame *media.Frame) []Message {
	_, text, found := bytes.Cut(getSearchedData(frame), marker)
	if !found {
		return nil
	}
	var messages []Message
	if json.NewDecoder(bytes.NewReader(text)).Decode(&messages) != nil {
		return nil
	}
	return messages
}
