package rtpmedia

import (
	"encoding/binary"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/transport"
)

// This file sends and receives redundant audio (RED, RFC 2198), because browsers request no repairs of audio.
const (
	redBlockHeaderSize = 4
	redFollowsFlag     = 0x80
	redLengthBits      = 10
	maxREDLength       = 1<<redLengthBits - 1
	maxREDOffset       = 1<<14 - 1
)

// audioPayload is the content of one Opus packet.
type audioPayload struct {
	timestamp uint32
	data      []byte
}

// writeAudioPacket adds a copy of the previous packet on a path that loses packets and has capacity for it.
func (s *Sender) writeAudioPacket(now time.Duration, writer transport.PacketWriter, current audioPayload) {
	previous := s.previousAudio
	s.previousAudio = current
	// The marker starts a talkspurt (RFC 3551, section 4.1), and so tells an origin that it lacks no earlier packet.
	header := transport.RTPHeader{Timestamp: current.timestamp, Marker: s.timeline.isFixed && s.audio.packetCount == 0}
	offset := current.timestamp - previous.timestamp
	overhead := srtp.RTPHeaderSize + len(s.audio.extensions.block) + redBlockHeaderSize + 1
	canCopy := s.redPayloadType != 0 && previous.data != nil && offset <= maxREDOffset &&
		len(previous.data) <= min(maxREDLength, maxPacketSize-overhead-len(current.data))
	if !canCopy || s.congestion.path.IsCongested(now) || now >= s.playoutDelay.repairExpiry {
		s.writePacket(now, writer, &s.audio, header, current.data)
		return
	}
	buffer := payloadBuffers.Get().(*[rtxHeaderSize + MaxHostPacketSize]byte)
	blockHeader := uint32(redFollowsFlag|s.audio.payloadType)<<24 | offset<<redLengthBits | uint32(len(previous.data))
	payload := append(binary.BigEndian.AppendUint32(buffer[:0], blockHeader), s.audio.payloadType)
	header.PayloadType = s.redPayloadType
	s.writePacket(now, writer, &s.audio, header, append(append(payload, previous.data...), current.data...))
	payloadBuffers.Put(buffer)
}

// parseRED returns the primary block of a RED payload, and the last redundant one, whose data may be empty.
func parseRED(timestamp uint32, payload []byte) (previous, current audioPayload, isValid bool) {
	start, end := 0, 0
	for len(payload) >= redBlockHeaderSize && payload[0]&redFollowsFlag != 0 {
		blockHeader := binary.BigEndian.Uint32(payload)
		previous.timestamp = timestamp - blockHeader>>redLengthBits&maxREDOffset
		start, end = end, end+int(blockHeader&maxREDLength)
		payload = payload[redBlockHeaderSize:]
	}
	if len(payload) <= end || payload[0]&redFollowsFlag != 0 {
		return audioPayload{}, audioPayload{}, false
	}
	previous.data = payload[1+start : 1+end]
	return previous, audioPayload{timestamp, payload[1+end:]}, true
}

// handleREDPacket treats the redundant block as a repair of the previous sequence number.
func (r *Receiver) handleREDPacket(now time.Duration) {
	header := &r.packet.Header
	previous, current, isValid := parseRED(header.Timestamp, r.packet.Payload)
	if !isValid {
		r.statistics.MalformedPacketCount++
		return
	}
	stream := r.findMediaStream(now, r.streams[:1], header)
	if stream == nil {
		r.statistics.UnknownPacketCount++
		return
	}
	if stream.isStarted && len(previous.data) > 0 {
		stream.handlePacket(header.SequenceNumber-1, mediaPacket{previous.timestamp, false, previous.data, now}, true)
	}
	stream.handlePacket(header.SequenceNumber, mediaPacket{current.timestamp, header.Marker, current.data, now}, false)
}
