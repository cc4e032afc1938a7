package rtpmedia

import (
	"encoding/binary"
	"time"
)

const (
	// maxOneByteID and maxOneByteSize are the limits of RFC 8285 section 4.2.
	maxOneByteID   = 14
	maxOneByteSize = 16
	// maxViewerExtensionSize is a block with transport-cc and playout-delay.
	maxViewerExtensionSize = 12
	playoutDelayUnit       = 10 * time.Millisecond
	// playoutDelayCeiling is the least maximum in the playout-delay extension. At 500 ms or less
	// with a minimum of 0, libwebrtc would render frames on arrival, without A/V sync.
	playoutDelayCeiling = time.Second
)

// headerExtensions is one SSRC's RFC 8285 block. Its size is constant, so equal payloads give equal
// datagrams.
type headerExtensions struct {
	block []byte
	// The offsets of the values that change, or 0 for an absent extension.
	sequenceOffset, playoutDelayOffset int
}

// newHeaderExtensions omits the MID unless there is a rid, because the SDP lists the SSRCs.
func newHeaderExtensions(ids ExtensionIDs, track *TrackParameters, rid string) (e headerExtensions) {
	const headerSize = 4
	block := []byte{0xbe, 0xde, 0, 0}
	appendElement := func(id uint8, value []byte) (offset int) {
		if id == 0 || id > maxOneByteID || len(value) == 0 || len(value) > maxOneByteSize {
			return 0
		}
		block = append(append(block, id<<4|byte(len(value)-1)), value...)
		return len(block) - len(value)
	}
	if track.TransportCC {
		e.sequenceOffset = appendElement(ids.TransportCC, make([]byte, 2))
	}
	e.playoutDelayOffset = appendElement(ids.PlayoutDelay, make([]byte, 3))
	if rid != "" {
		appendElement(ids.MID, []byte(track.MID))
		appendElement(ids.RID, []byte(rid))
	}
	if len(block) > headerSize {
		e.block = append(block, make([]byte, -len(block)&3)...)
		binary.BigEndian.PutUint16(e.block[2:], uint16(len(e.block)-headerSize)/4)
	}
	return e
}

func (e *headerExtensions) fillBlock(transportSequence uint16, minPlayoutDelay time.Duration) []byte {
	if e.sequenceOffset > 0 {
		binary.BigEndian.PutUint16(e.block[e.sequenceOffset:], transportSequence)
	}
	if e.playoutDelayOffset > 0 {
		limits := uint32(minPlayoutDelay/playoutDelayUnit)<<12 | uint32(max(playoutDelayCeiling, minPlayoutDelay)/playoutDelayUnit)
		e.block[e.playoutDelayOffset] = byte(limits >> 16)
		binary.BigEndian.PutUint16(e.block[e.playoutDelayOffset+1:], uint16(limits))
	}
	return e.block
}
