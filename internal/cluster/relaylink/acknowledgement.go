package relaylink

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/liverelay/liverelay/internal/transport"
)

const (
	// maxAcknowledgedSpans keeps an acknowledgement within half a packet.
	maxAcknowledgedSpans = 128
	// maxPacketsInFlight is below 2^15, the longest loss after which SRTP still finds a packet's index. It allows
	// 1.9 Gbit/s at a round trip of 150 ms.
	maxPacketsInFlight = 30_000
)

// receivedPackets is a child's record of the parent's recent packets.
type receivedPackets struct {
	indexes rangeSet
	// firstTime is when the first packet arrived, and highestTime when the highest index did.
	firstTime, highestTime time.Time
}

// addPacket reports whether index opens or fills a gap, which the parent should learn at once.
func (r *receivedPackets) addPacket(receiveTime time.Time, index transport.PacketIndex) (isOutOfOrder bool) {
	expectedIndex := r.indexes.end()
	if expectedIndex == 0 {
		r.firstTime = receiveTime
	}
	if uint64(index) >= expectedIndex {
		r.highestTime = receiveTime
	}
	r.indexes.add(span{uint64(index), uint64(index) + 1})
	for len(r.indexes) > maxAcknowledgedSpans || r.indexes.end()-r.indexes[0].end > maxPacketsInFlight {
		r.indexes = r.indexes[1:]
	}
	return uint64(index) != expectedIndex
}

// appendAcknowledgement appends the body of a recordAcknowledgement: the index after the highest, that packet's
// arrival time and age in microseconds, and for each span from the highest down the gap above it and its length.
func (r *receivedPackets) appendAcknowledgement(body []byte, now time.Time) []byte {
	previousStart := r.indexes.end()
	body = binary.BigEndian.AppendUint64(body, previousStart)
	body = binary.BigEndian.AppendUint64(body, uint64(r.highestTime.Sub(r.firstTime).Microseconds()))
	body = binary.BigEndian.AppendUint32(body, uint32(min(now.Sub(r.highestTime).Microseconds(), math.MaxUint32)))
	for _, received := range slices.Backward(r.indexes) {
		length := min(received.end-received.start, math.MaxUint16)
		body = binary.BigEndian.AppendUint16(body, uint16(previousStart-received.end))
		body = binary.BigEndian.AppendUint16(body, uint16(length))
		previousStart = received.end - length
	}
	return body
}

// acknowledgement is a parsed recordAcknowledgement.
type acknowledgement struct {
	// end is the index after the highest, which arrived at arrivalTime on the child's clock, delay before the record.
	end                uint64
	arrivalTime, delay time.Duration
	encodedSpans       []byte
}

func parseAcknowledgement(body cryptobyte.String) (parsed acknowledgement, ok bool) {
	var arrivalMicroseconds uint64
	var delayMicroseconds uint32
	ok = body.ReadUint64(&parsed.end) && body.ReadUint64(&arrivalMicroseconds) && body.ReadUint32(&delayMicroseconds)
	parsed.arrivalTime = time.Duration(arrivalMicroseconds) * time.Microsecond
	parsed.delay = time.Duration(delayMicroseconds) * time.Microsecond
	parsed.encodedSpans = body
	return parsed, ok
}

// spans iterates over the received packets, from the highest down.
func (a *acknowledgement) spans(yield func(span) bool) {
	previousStart := a.end
	for encoded := a.encodedSpans; len(encoded) >= 4; encoded = encoded[4:] {
		gap := uint64(binary.BigEndian.Uint16(encoded))
		length := uint64(binary.BigEndian.Uint16(encoded[2:]))
		if gap+length > previousStart || !yield(span{previousStart - gap - length, previousStart - gap}) {
			return
		}
		previousStart -= gap + length
	}
}
