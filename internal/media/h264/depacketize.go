package h264

import (
	"encoding/binary"
	"errors"
)

// The errors of Depacketizer.AppendPayload.
var (
	ErrMalformedPayload = errors.New("h264: RTP payload is truncated or not of packetization-mode 0 or 1")
	ErrFragmentOrder    = errors.New("h264: FU-A fragment is missing")
)

// Depacketizer converts the RFC 6184 payloads of one access unit to Annex B. The zero value is ready
// to use.
type Depacketizer struct {
	hasOpenFragment bool
}

// IsComplete reports whether the payloads so far end on a NAL unit boundary.
func (d *Depacketizer) IsComplete() bool { return !d.hasOpenFragment }

// AppendPayload appends the next payload's content to annexB.
func (d *Depacketizer) AppendPayload(annexB, payload []byte) ([]byte, error) {
	switch nalType := GetNALType(payload); {
	case nalType == nalFUA && len(payload) >= fragmentHeaderSize:
		isStart := payload[1]&fragmentStartFlag != 0
		if isStart == d.hasOpenFragment {
			return annexB, ErrFragmentOrder
		}
		if isStart {
			annexB = AppendNALUnit(annexB, []byte{payload[0]&^nalTypeMask | payload[1]&nalTypeMask})
		}
		d.hasOpenFragment = payload[1]&fragmentEndFlag == 0
		return append(annexB, payload[fragmentHeaderSize:]...), nil
	case d.hasOpenFragment:
		return annexB, ErrFragmentOrder
	case nalType == nalSTAPA:
		return appendAggregatedUnits(annexB, payload[1:])
	case nalType.isSingleUnit():
		return AppendNALUnit(annexB, payload), nil
	default:
		return annexB, ErrMalformedPayload
	}
}

func appendAggregatedUnits(annexB, units []byte) ([]byte, error) {
	for len(units) >= lengthFieldSize {
		end := lengthFieldSize + int(binary.BigEndian.Uint16(units))
		if end > len(units) {
			return annexB, ErrMalformedPayload
		}
		if end > lengthFieldSize {
			annexB = AppendNALUnit(annexB, units[lengthFieldSize:end])
		}
		units = units[end:]
	}
	return annexB, nil
}

// InspectPayload returns the type of the first NAL unit in an RTP payload, and whether an access
// unit that begins with this payload has all its slices.
func InspectPayload(payload []byte) (nalType NALType, startsPicture bool) {
	const aggregateHeaderSize = 1 + lengthFieldSize
	switch packetType := GetNALType(payload); {
	case packetType == nalSTAPA && len(payload) > aggregateHeaderSize:
		payload = payload[aggregateHeaderSize:]
	case packetType == nalFUA && len(payload) >= fragmentHeaderSize:
		if payload = payload[1:]; payload[0]&fragmentStartFlag == 0 {
			return GetNALType(payload), false
		}
	}
	if nalType = GetNALType(payload); nalType.IsSlice() {
		header, ok := parseSliceHeader(payload[1:])
		return nalType, ok && header.firstMacroblock == 0
	}
	return nalType, nalType >= NALSEI && nalType <= NALDelimiter
}
