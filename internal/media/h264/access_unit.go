package h264

import (
	"bytes"
	"slices"
)

const (
	maxSPSID = 31
	maxPPSID = 255
	// maxParameterSetSize exceeds an SPS with all scaling lists and VUI, and bounds an Inspector at
	// 288 KiB.
	maxParameterSetSize = 1024
)

// AccessUnit describes one Annex B access unit.
type AccessUnit struct {
	// Data is the input, or for an IDR a copy that starts with all known parameter sets.
	Data []byte
	// HasPicture is true if the access unit has a slice.
	HasPicture bool
	IsIDR      bool
	HasBSlice  bool
	// HasRecoveryPoint is true if an SEI message marks the start of an intra refresh or of an open GOP.
	HasRecoveryPoint bool
	// HasSPS is true if the input has an SPS.
	HasSPS bool
	// LacksParameterSets is true if a slice refers to a PPS or SPS that was never seen.
	LacksParameterSets bool
	// HasUnsupportedPixelFormat is true for an IDR whose SPS is not 8-bit 4:2:0, the only format that phones decode.
	HasUnsupportedPixelFormat bool
}

// Inspector follows one H.264 stream, and remembers its parameter sets so that every IDR can be made
// decodable alone. The zero value is ready to use.
type Inspector struct {
	sequenceSets, pictureSets parameterSets
}

type parameterSet struct {
	id, spsID                 uint32
	unit                      []byte
	hasUnsupportedPixelFormat bool
}

type parameterSets []parameterSet

func (s parameterSets) findIndex(id uint32) int {
	return slices.IndexFunc(s, func(set parameterSet) bool { return set.id == id })
}

// AddParameterSet stores a copy of an SPS or PPS. It ignores other and malformed NAL units.
func (i *Inspector) AddParameterSet(unit []byte) {
	if len(unit) == 0 || len(unit) > maxParameterSetSize {
		return
	}
	reader := bitReader{data: unit[1:]}
	var set parameterSet
	var sets *parameterSets
	switch GetNALType(unit) {
	case NALSPS:
		profile := reader.readBits(8)
		reader.readBits(16) // Constraint flags and level_idc.
		set.id = reader.readExpGolomb()
		set.hasUnsupportedPixelFormat = !isYUV420P(profile, reader)
		set.spsID, sets = set.id, &i.sequenceSets
	case NALPPS:
		set.id = reader.readExpGolomb()
		set.spsID, sets = reader.readExpGolomb(), &i.pictureSets
	default:
		return
	}
	if reader.failed || set.id > maxPPSID || set.spsID > maxSPSID {
		return
	}
	set.unit = bytes.Clone(unit)
	if index := sets.findIndex(set.id); index >= 0 {
		(*sets)[index] = set
	} else {
		*sets = append(*sets, set)
	}
}

// InspectAccessUnit classifies annexB and stores its parameter sets.
func (i *Inspector) InspectAccessUnit(annexB []byte) AccessUnit {
	result := AccessUnit{Data: annexB}
	for unit := range SplitNALUnits(annexB) {
		if !GetNALType(unit).IsSlice() {
			i.AddParameterSet(unit)
			result.HasSPS = result.HasSPS || GetNALType(unit) == NALSPS
			result.HasRecoveryPoint = result.HasRecoveryPoint || GetNALType(unit) == NALSEI && hasRecoveryPoint(unit[1:])
		} else if header, ok := parseSliceHeader(unit[1:]); ok {
			result.HasPicture = true
			result.IsIDR = result.IsIDR || GetNALType(unit) == NALIDR
			result.HasBSlice = result.HasBSlice || header.isBSlice()
			if sps := i.findSPS(header.ppsID); sps == nil {
				result.LacksParameterSets = true
			} else if result.IsIDR && sps.hasUnsupportedPixelFormat {
				result.HasUnsupportedPixelFormat = true
			}
		}
	}
	if result.IsIDR {
		result.Data = i.replaceParameterSets(annexB)
	}
	return result
}

// findSPS returns the SPS of the PPS ppsID, or nil if either is unknown.
func (i *Inspector) findSPS(ppsID uint32) *parameterSet {
	ppsIndex := i.pictureSets.findIndex(ppsID)
	if ppsIndex < 0 {
		return nil
	}
	spsIndex := i.sequenceSets.findIndex(i.pictureSets[ppsIndex].spsID)
	if spsIndex < 0 {
		return nil
	}
	return &i.sequenceSets[spsIndex]
}

// isYUV420P reports whether an SPS describes 8-bit 4:2:0 video (H.264 section 7.3.2.1.1). reader is
// positioned after seq_parameter_set_id.
func isYUV420P(profile uint32, reader bitReader) bool {
	if profile == baselineProfile || profile == mainProfile || profile == extendedProfile {
		return true
	}
	const chromaFormat420 = 1
	if reader.readExpGolomb() != chromaFormat420 {
		return false
	}
	extraLumaBits := reader.readExpGolomb()
	extraChromaBits := reader.readExpGolomb()
	return extraLumaBits == 0 && extraChromaBits == 0
}

// replaceParameterSets includes the sets that the IDR does not use, because later frames may. It
// drops the optional delimiter, which is valid only as the first NAL unit.
func (i *Inspector) replaceParameterSets(annexB []byte) []byte {
	const typicalParameterSetsSize = 64
	result := make([]byte, 0, len(annexB)+typicalParameterSetsSize)
	for _, set := range slices.Concat(i.sequenceSets, i.pictureSets) {
		result = AppendNALUnit(result, set.unit)
	}
	for unit := range SplitNALUnits(annexB) {
		if nalType := GetNALType(unit); nalType != NALSPS && nalType != NALPPS && nalType != NALDelimiter {
			result = AppendNALUnit(result, unit)
		}
	}
	return result
}
