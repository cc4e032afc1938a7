package h264

// seiRecoveryPoint is the payloadType of H.264 section D.1.8.
const seiRecoveryPoint = 6

// hasRecoveryPoint searches the messages (section 7.3.2.3.1) that follow an SEI's NAL header.
func hasRecoveryPoint(payload []byte) bool {
	for reader := (bitReader{data: payload}); ; {
		payloadType := reader.readSEINumber()
		payloadSize := reader.readSEINumber()
		if reader.failed {
			return false
		}
		if payloadType == seiRecoveryPoint {
			return true
		}
		for ; payloadSize > 0 && !reader.failed; payloadSize-- {
			reader.readBits(8)
		}
	}
}

// readSEINumber sums bytes up to the first that is not 0xff.
func (r *bitReader) readSEINumber() (sum int) {
	for {
		value := r.readBits(8)
		sum += int(value)
		if value != 0xff {
			return sum
		}
	}
}
