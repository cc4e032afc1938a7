package rtpmedia

import (
	"encoding/binary"
	"iter"
	"time"

	"github.com/pion/rtcp"

	"github.com/liverelay/liverelay/internal/transport"
)

// The parsers in this file run for every feedback packet of every viewer. They replace rtcp.Unmarshal,
// which allocates once per acknowledged packet (journal/webrtc-egress.md).

const (
	rtcpHeaderSize  = 4
	ssrcSize        = 4
	senderInfoSize  = 20
	reportBlockSize = 24
	// maxRTCPSize leaves room for the SRTCP index and tag.
	maxRTCPSize = maxPacketSize - 4
)

// writeCompound drops packets that do not fit a datagram, which only a peer's erratic sequence numbers
// cause.
func writeCompound(writer transport.PacketWriter, packets ...rtcp.Packet) {
	if compound, err := rtcp.Marshal(packets); err == nil && len(compound) <= maxRTCPSize {
		writer.WriteRTCP(compound)
	}
}

// rtcpPacket is one packet of a compound packet. body follows the header.
type rtcpPacket struct {
	packetType rtcp.PacketType
	// count is the report count or the feedback format.
	count uint8
	body  []byte
}

// splitRTCP yields the packets of a compound packet, up to the first malformed one.
func splitRTCP(compound []byte) iter.Seq[rtcpPacket] {
	return func(yield func(rtcpPacket) bool) {
		var header rtcp.Header
		for rest := compound; len(rest) > 0 && header.Unmarshal(rest) == nil; {
			size := rtcpHeaderSize + 4*int(header.Length)
			if size > len(rest) || !yield(rtcpPacket{header.Type, header.Count, rest[rtcpHeaderSize:size]}) {
				return
			}
			rest = rest[size:]
		}
	}
}

// findReportBlock returns the report block about ssrc in a sender or receiver report.
func (p rtcpPacket) findReportBlock(ssrc uint32) (block rtcp.ReceptionReport, ok bool) {
	offset := ssrcSize
	if p.packetType == rtcp.TypeSenderReport {
		offset += senderInfoSize
	}
	for index := 0; index < int(p.count) && offset+reportBlockSize <= len(p.body); index++ {
		if block.Unmarshal(p.body[offset:]) == nil && block.SSRC == ssrc {
			return block, true
		}
		offset += reportBlockSize
	}
	return block, false
}

// splitFeedback returns the media SSRC and the control information of RFC 4585 section 6.1.
func (p rtcpPacket) splitFeedback() (mediaSSRC uint32, information []byte) {
	if len(p.body) < 2*ssrcSize {
		return 0, nil
	}
	return binary.BigEndian.Uint32(p.body[ssrcSize:]), p.body[2*ssrcSize:]
}

// parseNACKs yields the sequence numbers of a generic NACK.
func parseNACKs(information []byte) iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		for rest := information; len(rest) >= 4; rest = rest[4:] {
			sequenceNumber := binary.BigEndian.Uint16(rest)
			for mask := uint32(binary.BigEndian.Uint16(rest[2:]))<<1 | 1; mask != 0; mask >>= 1 {
				if mask&1 != 0 && !yield(sequenceNumber) {
					return
				}
				sequenceNumber++
			}
		}
	}
}

// transportFeedback reads a message of draft-holmer-rmcat-transport-wide-cc-extensions-01.
type transportFeedback struct {
	baseSequenceNumber uint16
	feedbackCount      uint8
	remainingCount     int
	arrivalTime        time.Duration
	chunks, deltas     []byte
	// symbolIndex is the next status in the first chunk.
	symbolIndex int
}

const (
	referenceTimeUnit = 64 * time.Millisecond
	arrivalDeltaUnit  = 250 * time.Microsecond
)

func parseTransportFeedback(information []byte) (feedback transportFeedback, ok bool) {
	const fixedSize = 8
	if len(information) < fixedSize {
		return feedback, false
	}
	feedback = transportFeedback{
		baseSequenceNumber: binary.BigEndian.Uint16(information),
		remainingCount:     int(binary.BigEndian.Uint16(information[2:])),
		arrivalTime:        time.Duration(binary.BigEndian.Uint32(information[4:])>>8) * referenceTimeUnit,
		feedbackCount:      information[7],
		chunks:             information[fixedSize:],
		deltas:             information[fixedSize:],
	}
	for statusCount := 0; statusCount < feedback.remainingCount; feedback.deltas = feedback.deltas[2:] {
		if len(feedback.deltas) < 2 {
			return feedback, false
		}
		_, symbolCount := decodeStatusChunk(feedback.deltas, 0)
		statusCount += symbolCount
	}
	return feedback, true
}

// decodeStatusChunk returns the symbol at index in the first chunk, and that chunk's symbol count.
func decodeStatusChunk(chunks []byte, index int) (symbol uint16, symbolCount int) {
	switch chunk := binary.BigEndian.Uint16(chunks); chunk >> 14 {
	case 0b10:
		return chunk << index >> 13 & 1, 14
	case 0b11:
		return chunk << (2 * index) >> 12 & 3, 7
	default:
		return chunk >> 13, int(chunk & 0x1fff)
	}
}

// readStatus returns the next packet's status. If it was received, arrivalTime is its time on the
// receiver's clock. ok is false at the end and after a truncation.
func (f *transportFeedback) readStatus() (isReceived, ok bool) {
	if f.remainingCount == 0 {
		return false, false
	}
	symbol, symbolCount := decodeStatusChunk(f.chunks, f.symbolIndex)
	for f.symbolIndex == symbolCount {
		f.chunks, f.symbolIndex = f.chunks[2:], 0
		symbol, symbolCount = decodeStatusChunk(f.chunks, 0)
	}
	f.symbolIndex++
	f.remainingCount--
	switch {
	case symbol == rtcp.TypeTCCPacketNotReceived:
		return false, true
	case symbol == rtcp.TypeTCCPacketReceivedSmallDelta && len(f.deltas) >= 1:
		f.arrivalTime += time.Duration(f.deltas[0]) * arrivalDeltaUnit
		f.deltas = f.deltas[1:]
	case symbol == rtcp.TypeTCCPacketReceivedLargeDelta && len(f.deltas) >= 2:
		f.arrivalTime += time.Duration(int16(binary.BigEndian.Uint16(f.deltas))) * arrivalDeltaUnit
		f.deltas = f.deltas[2:]
	default:
		return false, false
	}
	return true, true
}
