// Package h264 parses as much of H.264 as a relay needs: Annex B framing, slice types, parameter
// sets, and the RFC 6184 RTP payload format.
package h264

import (
	"bytes"
	"iter"
)

// NALType is nal_unit_type (H.264 table 7-1, RFC 6184 table 1).
type NALType uint8

// The NAL unit types that liverelay distinguishes.
const (
	NALSlice     NALType = 1
	NALIDR       NALType = 5
	NALSEI       NALType = 6
	NALSPS       NALType = 7
	NALPPS       NALType = 8
	NALDelimiter NALType = 9
	NALFiller    NALType = 12
	nalSTAPA     NALType = 24
	nalFUA       NALType = 28
)

const nalTypeMask = 0x1f

var startCode = []byte{0, 0, 0, 1}

// GetNALType returns the type of a NAL unit, or 0 if unit is empty.
func GetNALType(unit []byte) NALType {
	if len(unit) == 0 {
		return 0
	}
	return NALType(unit[0] & nalTypeMask)
}

// IsSlice reports whether the type carries picture data.
func (t NALType) IsSlice() bool { return t == NALSlice || t == NALIDR }

// AppendNALUnit appends unit to an Annex B byte stream.
func AppendNALUnit(annexB, unit []byte) []byte {
	return append(append(annexB, startCode...), unit...)
}

// SplitNALUnits yields the non-empty NAL units of an Annex B byte stream, without start codes.
func SplitNALUnits(annexB []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		_, rest, found := bytes.Cut(annexB, startCode[1:])
		for found {
			var unit []byte
			unit, rest, found = bytes.Cut(rest, startCode[1:])
			if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 && !yield(unit) {
				return
			}
		}
	}
}
