package h264

// sliceHeader holds the first fields of H.264 section 7.3.3.
type sliceHeader struct {
	firstMacroblock, sliceType, ppsID uint32
}

// parseSliceHeader parses the bytes that follow a slice's NAL header.
func parseSliceHeader(payload []byte) (header sliceHeader, ok bool) {
	reader := bitReader{data: payload}
	header = sliceHeader{reader.readExpGolomb(), reader.readExpGolomb(), reader.readExpGolomb()}
	return header, !reader.failed && header.sliceType <= 9 && header.ppsID <= maxPPSID
}

func (h sliceHeader) isBSlice() bool { return h.sliceType%5 == 1 }
