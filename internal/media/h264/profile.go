package h264

// The values of profile_idc (H.264 annex A).
const baselineProfile, mainProfile, extendedProfile = 66, 77, 88

// ExceedsBaseline reports whether the first SPS of an access unit states another profile than Baseline.
func ExceedsBaseline(annexB []byte) bool {
	for unit := range SplitNALUnits(annexB) {
		if GetNALType(unit) == NALSPS {
			return len(unit) > 1 && unit[1] != baselineProfile
		}
	}
	return false
}
