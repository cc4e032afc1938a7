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
		unit, rest, ok := cutAggregatedUnit(units)
		if !ok {
			return annexB, ErrMalformedPayload
		}
		if units = rest; len(unit) > 0 {
			annexB = AppendNALUnit(annexB, unit)
		}
	}
	return annexB, nil
}

func cutAggregatedUnit(units []byte) (unit, rest []byte, ok bool) {
	if len(units) >= lengthFieldSize {
		if end := lengthFieldSize + int(binary.BigEndian.Uint16(units)); end <= len(units) {
			return units[lengthFieldSize:end], units[end:], true
		}
	}
	return nil, nil, false
}

// InspectPayload returns the type of the first NAL unit in an RTP payload, and whether an access
// unit that begins with this payload has all its slices. In a STAP-A it skips delimiters and SEI.
func InspectPayload(payload []byte) (nalType NALType, startsPicture bool) {
	switch packetType := GetNALType(payload); {
	case packetType == nalSTAPA:
		for rest, isSkipped := payload[1:], true; isSkipped && len(rest) > 0; {
			payload, rest, _ = cutAggregatedUnit(rest)
			isSkipped = GetNALType(payload) == NALDelimiter || GetNALType(payload) == NALSEI
		}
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
