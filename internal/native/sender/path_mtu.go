package sender

import (
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// blackHoleLossCount large datagrams in a row are lost by chance on one path in 65,000 at 25% random loss. A wrong
// verdict costs only CPU time, until a large datagram that was still in flight or a probe arrives.
const blackHoleLossCount = 8

// mtuProbeInterval is the number of large chunks from one probe to the next: 5 s of a 2 Mbit/s show.
const mtuProbeInterval = 1024

// mtuDetector finds a path that drops the datagrams over udpio.SafeDatagramSize. Chunks have the same size on every
// relay and for every viewer, so such a path gets each large chunk in two fragments.
type mtuDetector struct {
	// lostCount counts the large datagrams that were lost since one arrived. Once one has, a run of losses counts
	// once, because it may be an outage.
	lostCount, splitCount                           uint32
	hasLargeArrival, isHeadLost, isPreviousReceived bool
}

// recordPacket takes reported packets in order. It reports whether the packet's chunks reached the peer whole.
func (d *mtuDetector) recordPacket(packet *sentPacket, isReceived bool) (isDelivered bool) {
	isDelivered = isReceived && !d.isHeadLost
	d.isHeadLost = packet.kind == kindHead && !isReceived
	switch {
	case packet.size <= udpio.SafeDatagramSize:
	case isReceived:
		d.lostCount = 0
		d.hasLargeArrival = true
	case d.isPreviousReceived || !d.hasLargeArrival:
		d.lostCount++
	}
	d.isPreviousReceived = isReceived
	return isDelivered
}

// isBlackHole reports whether size explains the loss of large datagrams.
func (d *mtuDetector) isBlackHole() bool {
	return d.lostCount >= blackHoleLossCount
}

// shouldSplit is called once for each chunk that is sent.
func (d *mtuDetector) shouldSplit(datagramSize uint16) bool {
	if !d.isBlackHole() || datagramSize <= udpio.SafeDatagramSize {
		return false
	}
	d.splitCount++
	return d.splitCount%mtuProbeInterval != 0
}

// sendFragments sends payload, the chunk that tail describes, in two packets.
func (s *Sender) sendFragments(
	writer transport.PacketWriter, header transport.RTPHeader, payload []byte, tail sentPacket,
) {
	headSize := (len(payload) + 1) / 2
	head := sentPacket{sendTime: tail.sendTime, size: uint16(chunk.PacketOverhead + headSize), kind: kindHead}
	headHeader := header
	headHeader.PayloadType = chunk.GetHeadType(header.PayloadType)
	s.recordPacket(writer.WriteRTP(headHeader, payload[:headSize]), head)
	tail.size -= uint16(headSize)
	header.PayloadType = chunk.TypeTail
	s.recordPacket(writer.WriteRTP(header, payload[headSize:]), tail)
}
