package rtpmedia

import (
	"time"

	"github.com/liverelay/liverelay/internal/support/deque"
)

const (
	// maxReorderPackets bounds one stream's buffer. It holds repairTimeout at 13 Mbit/s.
	maxReorderPackets = 2048
	// maxSpareBuffers bounds the payload buffers that are kept for reuse.
	maxSpareBuffers = 128
	// repairTimeout is how long a missing video packet delays the packets behind it.
	repairTimeout = 1500 * time.Millisecond
	// reorderTimeout replaces repairTimeout for a stream without NACK.
	reorderTimeout = 40 * time.Millisecond
	maxNACKCount   = 10
	// maxNACKsPerMessage keeps a NACK message within one datagram.
	maxNACKsPerMessage = 250
	// nackMargin allows for the sender's pacer and for jitter.
	nackMargin = 20 * time.Millisecond
	defaultRTT = 100 * time.Millisecond
)

// mediaPacket is an RTP packet without its RTX framing. payload is empty for padding.
type mediaPacket struct {
	timestamp   uint32
	marker      bool
	payload     []byte
	arrivalTime time.Duration
}

type reorderSlot struct {
	// In a missing slot, packet holds only the arrivalTime of the packet that revealed the gap.
	packet                      mediaPacket
	isReceived                  bool
	nackCount                   int
	firstNACKTime, nextNACKTime time.Duration
}

// repairRTT estimates the time from a NACK to its repair. A receiver has no other RTT source.
type repairRTT struct {
	value     time.Duration
	hasSample bool
}

// addSample takes the time since a packet's first NACK. After several NACKs that is only an upper
// bound, so it has little weight once there is an estimate.
func (r *repairRTT) addSample(sample time.Duration, nackCount int) {
	switch {
	case !r.hasSample:
		r.value, r.hasSample = sample, true
	case nackCount == 1:
		r.value += (sample - r.value) / 4
	default:
		r.value += (min(sample, 2*r.value) - r.value) / 8
	}
}

// reorderBuffer holds one stream's packets from its oldest missing packet on, and schedules NACKs.
// Sequence numbers are extended to 64 bits.
type reorderBuffer struct {
	// firstSequence belongs to the first slot, or to the next packet if there is no slot.
	firstSequence int64
	slots         deque.Deque[reorderSlot]
	spareBuffers  [][]byte
	// nackDeadline is at or before every nextNACKTime.
	nackDeadline time.Duration
}

func (b *reorderBuffer) getEndSequence() int64 { return b.firstSequence + int64(b.slots.Len()) }

func (b *reorderBuffer) extendSequence(sequenceNumber uint16) int64 {
	end := b.getEndSequence()
	return end + int64(int16(sequenceNumber-uint16(end)))
}

// addMissingSlots extends the buffer to endSequence. nackTime is the time of their first NACK.
func (b *reorderBuffer) addMissingSlots(now time.Duration, endSequence int64, nackTime time.Duration) {
	for b.getEndSequence() < endSequence {
		b.slots.PushBack(reorderSlot{packet: mediaPacket{arrivalTime: now}, nextNACKTime: nackTime})
		b.nackDeadline = min(b.nackDeadline, nackTime)
	}
}

// storePacket copies packet into its slot, and returns nil for a duplicate.
func (b *reorderBuffer) storePacket(sequence int64, packet mediaPacket) *reorderSlot {
	b.addMissingSlots(packet.arrivalTime, sequence, packet.arrivalTime)
	b.addMissingSlots(packet.arrivalTime, sequence+1, noDeadline)
	slot := b.slots.At(int(sequence - b.firstSequence))
	if slot.isReceived {
		return nil
	}
	var buffer []byte
	if last := len(b.spareBuffers) - 1; last >= 0 {
		buffer, b.spareBuffers = b.spareBuffers[last], b.spareBuffers[:last]
	}
	packet.payload = append(buffer[:0], packet.payload...)
	slot.packet, slot.isReceived = packet, true
	return slot
}

// popSlot removes the first slot. Its payload is valid until the next storePacket.
func (b *reorderBuffer) popSlot() reorderSlot {
	slot := b.slots.PopFront()
	b.firstSequence++
	if slot.packet.payload != nil && len(b.spareBuffers) < maxSpareBuffers {
		b.spareBuffers = append(b.spareBuffers, slot.packet.payload)
	}
	return slot
}

// takeDueNACKs returns the sequence numbers to request now, and updates nackDeadline. The interval
// starts at one RTT and grows, so that a short outage does not use up maxNACKCount. retries is the
// subset that has been requested before.
func (b *reorderBuffer) takeDueNACKs(now, rtt time.Duration) (sequenceNumbers, retries []uint16) {
	if now < b.nackDeadline {
		return nil, nil
	}
	b.nackDeadline = noDeadline
	for index := range b.slots.Len() {
		slot := b.slots.At(index)
		if slot.isReceived || slot.nackCount == maxNACKCount {
			continue
		}
		if slot.nextNACKTime <= now && len(sequenceNumbers) < maxNACKsPerMessage {
			sequenceNumber := uint16(b.firstSequence + int64(index))
			if slot.nackCount == 0 {
				slot.firstNACKTime = now
			} else {
				retries = append(retries, sequenceNumber)
			}
			slot.nextNACKTime = now + (rtt+nackMargin)*time.Duration(4+slot.nackCount*slot.nackCount/2)/4
			slot.nackCount++
			sequenceNumbers = append(sequenceNumbers, sequenceNumber)
		}
		b.nackDeadline = min(b.nackDeadline, slot.nextNACKTime)
	}
	return sequenceNumbers, retries
}
