package sender

import (
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/transport"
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

// shouldCopyAudioPacket reports whether a large batch leaves a lossy path too little time to repair its audio.
func (s *Sender) shouldCopyAudioPacket() bool {
	lossRate, _ := s.path.LossRate()
	return s.isFullyPadded && s.path.RTT() > maxHeldRepairRTT && lossRate >= minAudioCopyLossRate
}
