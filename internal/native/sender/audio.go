package sender

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// This file sends the audio that is in no bundle. Beside thin video, a packet for each audio frame and for each of its
// parity shards would answer a network's limit of packets with five times as many. See journal/audio-packets.md.
const (
	// Video of maxThinBitrate has about as many packets as audio has frames.
	maxThinBitrate = 500_000
	// slowPathDelay exceeds the round trip of a cell's edge.
	slowPathDelay = 280 * time.Millisecond
)

func (s *Sender) hasThinVideo() bool { return s.getSentVideoBitrate() <= maxThinBitrate }

// isAudioDue follows sendVideo. Audio waits for the next burst while video is flowing.
func (s *Sender) isAudioDue(now time.Duration) bool {
	switch {
	case s.videoTime == now, s.hasShortDelay() && !s.usesLargeBatches():
		return true
	case s.path.RTT()+s.path.QueueDelay() > slowPathDelay && now-s.mediaTime < chunk.KeepaliveInterval && s.hasThinVideo():
		return false // It replaces the next keepalive.
	default:
		return s.isPacing && !s.usesLargeBatches() || now-s.videoTime >= chunk.KeepaliveInterval
	}
}

func (s *Sender) sendAudio(now time.Duration, writer transport.PacketWriter, isBeforeHint bool) {
	for t, id := s.findDueTransfer(now, kindAudio); t != nil && int(t.datagramSize) <= s.getByteLimit(writer); t, id = s.findDueTransfer(now, kindAudio) {
		if s.canSharePacket(t) {
			s.sendAudioPacket(now, writer, t, id, isBeforeHint)
		} else {
			s.sendChunks(now, writer, kindAudio, t, id, 1)
		}
	}
}

// canSharePacket reports whether the next shard of t may share a packet with those of other frames. Parity does so only
// beside thin video, because the loss of several frames in a row is harder to conceal.
func (s *Sender) canSharePacket(t *transfer) bool {
	return t.payloadType == chunk.TypeChunk && t.dataCount == 1 && t.dueCount > 0 && (!t.isParityDue() || s.hasThinVideo())
}

// isParityDue requires a transfer of one data shard, and that some shard is due.
func (t *transfer) isParityDue() bool { return t.dueCount > 1 || t.used.Contains(0) }

// findAudioTransfer returns the transfer with id, which may be that of the next due frame, or nil.
func (s *Sender) findAudioTransfer(now time.Duration, id uint16) *transfer {
	queue := &s.queues[kindAudio]
	for queue.getTransfer(id) == nil && s.startNextFrame(now, kindAudio) {
	}
	return queue.getTransfer(id)
}

// sendAudioPacket sends the next shard of t, which has firstID, and the same shard of the frames that follow it, in one
// packet. isBeforeHint says that a hint will follow the audio.
func (s *Sender) sendAudioPacket(
	now time.Duration, writer transport.PacketWriter, t *transfer, firstID uint16, isBeforeHint bool,
) {
	buffer := payloadPool.Get().(*[maxPayloadSize]byte)
	defer payloadPool.Put(buffer)
	payload, sizeLimit := buffer[:0], min(s.getByteLimit(writer), udpio.MaxDatagramSize)
	if s.mtu.isBlackHole() {
		sizeLimit = max(min(sizeLimit, udpio.SafeDatagramSize), int(t.datagramSize))
	}
	index, hasParity := t.used.FindFirstAbsent(), t.isParityDue()
	packet := sentPacket{sendTime: now, transferID: firstID, shardIndex: uint8(index), kind: kindAudio}
	for t != nil && s.canSharePacket(t) && t.used.FindFirstAbsent() == index && len(payload)+int(t.datagramSize) <= sizeLimit {
		s.takeShards(now, t, 1)
		payload = append(payload, t.getChunk(index)...)
		packet.transferCount++
		t = s.findAudioTransfer(now, firstID+uint16(packet.transferCount))
	}
	uncopiedID, hasAllCopies := uint16(0), true
	if !hasParity {
		payload, uncopiedID, hasAllCopies = s.appendAudioCopies(now, payload, firstID-1, sizeLimit)
	}
	needsCopy := !hasParity && (s.shouldCopyAudioPacket() || s.shouldCopyFirstAudio())
	if t, _ = s.findDueTransfer(now, kindAudio); s.isFullyPadded && (t != nil || isBeforeHint || needsCopy) {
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
