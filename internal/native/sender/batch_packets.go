package sender

import (
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// One GSO send takes datagrams of one size, of which only the last may be shorter. See journal/deep-overload.md.
const (
	maxPayloadSize = chunk.ChunkHeaderSize + chunk.MaxShardSize
	// paddingHeadroom, in bits per second, is about three times the padding of large batches at 30 frames a second.
	paddingHeadroom = 900_000
)

var (
	payloadPool = sync.Pool{New: func() any { return new([maxPayloadSize]byte) }}
	zeroPayload [maxPayloadSize]byte
)

// canPadFully reports whether the link has the capacity and the MTU for a large batch of full-size datagrams.
func (s *Sender) canPadFully(now time.Duration) bool {
	return s.usesLargeBatches() && !s.canUseBundles(now) && !s.unvalidated && !s.mtu.isBlackHole() && !s.path.IsCongested(now) &&
		s.path.Bitrate() >= s.getSentVideoBitrate()+paddingHeadroom
}

// sendPadded sends a packet that others may follow in the same send. It sets the size of packet.
func (s *Sender) sendPadded(
	writer transport.PacketWriter, header transport.RTPHeader, payload []byte, packet sentPacket,
) {
	if s.isFullyPadded && len(payload) < maxPayloadSize {
		buffer := payloadPool.Get().(*[maxPayloadSize]byte)
		defer payloadPool.Put(buffer)
		payload = s.padFully(append(buffer[:0], payload...))
	}
	packet.size = uint16(chunk.PacketOverhead + len(payload))
	s.recordPacket(writer.WriteRTP(header, payload), packet)
}

func (s *Sender) padFully(payload []byte) []byte {
	s.degradation.paddingByteCount += uint64(maxPayloadSize - len(payload))
	return append(payload, zeroPayload[len(payload):]...)
}

// canSharePacket reports whether all that is due of t is its only data shard.
func (t *transfer) canSharePacket() bool {
	return t.payloadType == chunk.TypeChunk && t.dataCount == 1 && t.dueCount == 1 && !t.used.Contains(0)
}

// sendAudioPacket sends t, which has firstID, and the due audio frames that follow it in one packet. isBeforeHint says
// that a hint will follow the audio.
func (s *Sender) sendAudioPacket(
	now time.Duration, writer transport.PacketWriter, t *transfer, firstID uint16, isBeforeHint bool,
) {
	buffer := payloadPool.Get().(*[maxPayloadSize]byte)
	defer payloadPool.Put(buffer)
	payload, sizeLimit := buffer[:0], min(s.getByteLimit(writer), udpio.MaxDatagramSize)
	if s.mtu.isBlackHole() {
		sizeLimit = max(min(sizeLimit, udpio.SafeDatagramSize), int(t.datagramSize))
	}
	packet := sentPacket{sendTime: now, transferID: firstID, kind: kindAudio}
	for id := firstID; t != nil && t.canSharePacket(); t, id = s.findDueTransfer(now, kindAudio) {
		if id != firstID+uint16(packet.transferCount) || len(payload)+int(t.datagramSize) > sizeLimit {
			break
		}
		index, _ := s.takeShards(now, t, 1)
		payload = append(payload, t.getChunk(index)...)
		packet.transferCount++
	}
	payload, uncopiedID, hasAllCopies := s.appendAudioCopies(now, payload, firstID-1, sizeLimit)
	needsCopy := s.shouldCopyAudioPacket() || s.shouldCopyFirstAudio()
	if s.isFullyPadded && (t != nil || isBeforeHint || needsCopy) {
		payload = s.padFully(payload)
	}
	packet.size = uint16(chunk.PacketOverhead + len(payload))
	header := s.buildHeader(now, chunk.TypeChunk)
	s.recordPacket(writer.WriteRTP(header, payload), packet)
	if !hasAllCopies {
		s.sendAudioCopies(now, writer, uncopiedID)
	}
	if needsCopy && int(packet.size) <= s.getByteLimit(writer) {
		s.statistics.ParityPacketCount++
		s.degradation.paddingByteCount += uint64(packet.size)
		s.recordPacket(writer.WriteRTP(header, payload), sentPacket{sendTime: now, size: packet.size})
	}
}

// shouldCopyAudioPacket reports whether a large batch leaves a lossy path too little time to repair its audio.
func (s *Sender) shouldCopyAudioPacket() bool {
	lossRate, _ := s.path.LossRate()
	return s.isFullyPadded && s.path.RTT() > maxHeldRepairRTT && lossRate >= minAudioCopyLossRate
}
