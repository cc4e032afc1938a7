package rtpmedia

import (
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/support/deque"
)

const (
	// maxRepairAge exceeds repairTimeout by a round trip.
	maxRepairAge = 2 * time.Second
	// maxRepairCount limits the retransmissions of one packet.
	maxRepairCount = 6
	// From minDoubleRepairRTT on, three rounds take half a second, and the next keyframe often overtakes them. A packet
	// that is requested again then gets two copies.
	minDoubleRepairRTT = 150 * time.Millisecond
	// Repairs may use repairShare of the lower of the stream's rate and the capacity, after a burst of
	// repairBurstSize bytes, which is a whole keyframe.
	repairShare     = 0.5
	repairBurstSize = 96 << 10
)

type videoPacket struct {
	frame        *media.Frame
	lastSendTime time.Duration
	timestamp    uint32
	payloadIndex uint16
	repairCount  uint8
	isQueued     bool
}

// repairQueue remembers the recent video packets, and which of them the peer has requested.
type repairQueue struct {
	// history ends with the packet of lastSequence.
	history      deque.Deque[videoPacket]
	lastSequence uint16
	requests     deque.Deque[uint16]
	budget       congestion.Pacer
}

func (q *repairQueue) recordPacket(sequenceNumber uint16, packet videoPacket) {
	for q.history.Len() == maxReorderPackets || q.history.Len() > 0 && packet.lastSendTime-q.history.At(0).lastSendTime > maxRepairAge {
		q.history.PopFront()
	}
	q.history.PushBack(packet)
	q.lastSequence = sequenceNumber
}

func (q *repairQueue) findPacket(sequenceNumber uint16) *videoPacket {
	if index := q.history.Len() - 1 - int(q.lastSequence-sequenceNumber); index >= 0 {
		return q.history.At(index)
	}
	return nil
}

// addRequest ignores a request that the peer sent before the previous repair could arrive.
func (q *repairQueue) addRequest(now, rtt time.Duration, sequenceNumber uint16) {
	packet := q.findPacket(sequenceNumber)
	if packet != nil && !packet.isQueued && packet.repairCount < maxRepairCount && (packet.repairCount == 0 || now-packet.lastSendTime >= rtt) {
		packet.isQueued = true
		q.requests.PushBack(sequenceNumber)
		if packet.repairCount > 0 && rtt >= minDoubleRepairRTT {
			q.requests.PushBack(sequenceNumber)
		}
	}
}

// peekRequest returns the oldest requested packet that is still useful, or nil.
func (q *repairQueue) peekRequest(now time.Duration) *videoPacket {
	for ; q.requests.Len() > 0; q.requests.PopFront() {
		if packet := q.findPacket(*q.requests.At(0)); packet != nil && now-packet.lastSendTime <= maxRepairAge {
			return packet
		}
	}
	return nil
}

// takeRequest removes the request that peekRequest returned, and returns its sequence number.
func (q *repairQueue) takeRequest(now time.Duration, packet *videoPacket, size int) uint16 {
	packet.isQueued, packet.lastSendTime = false, now
	packet.repairCount++
	q.budget.Consume(size)
	return q.requests.PopFront()
}
