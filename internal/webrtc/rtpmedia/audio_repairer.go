package rtpmedia

import (
	"encoding/binary"

	"github.com/pion/rtcp"

	"github.com/liverelay/liverelay/internal/transport"
)

// audioHistorySize covers maxAudioRepairTimeout and a round trip, at 10 ms a packet. It divides 2^16.
const audioHistorySize = 128

type sentAudioPacket struct {
	timestamp uint32
	marker    bool
	// rtxPayload is the sequence number and then the Opus packet (RFC 4588, section 4).
	rtxPayload  []byte
	isRequested bool
}

// AudioRepairer is a transport.PacketWriter for a host, which retransmits its audio packets on request.
type AudioRepairer struct {
	transport.PacketWriter
	parameters TrackParameters
	history    [audioHistorySize]sentAudioPacket
	requests   []*sentAudioPacket
	// IsRedundant repeats each packet behind the next one, so that a loss costs 20 ms and no round trip.
	IsRedundant bool
}

// NewAudioRepairer returns an AudioRepairer for the negotiated audio track. It repairs nothing without RTX, because
// a plain retransmission would repeat an SRTP index.
func NewAudioRepairer(parameters TrackParameters) *AudioRepairer {
	return &AudioRepairer{parameters: parameters}
}

// WriteRTP keeps a copy of each audio packet.
func (r *AudioRepairer) WriteRTP(header transport.RTPHeader, payload []byte) transport.PacketIndex {
	index := r.PacketWriter.WriteRTP(header, payload)
	if header.SSRC == r.parameters.SSRC && r.parameters.RTXPayloadType != 0 {
		packet := &r.history[index%audioHistorySize]
		packet.timestamp, packet.marker = header.Timestamp, header.Marker
		packet.rtxPayload = append(binary.BigEndian.AppendUint16(packet.rtxPayload[:0], uint16(index)), payload...)
		if previous := &r.history[(index-1)%audioHistorySize]; r.IsRedundant && previous.rtxPayload != nil {
			r.retransmitPacket(previous)
		}
	}
	return index
}

// HandleRTCP notes the audio packets that compound requests.
func (r *AudioRepairer) HandleRTCP(compound []byte) {
	for feedback := range splitRTCP(compound) {
		mediaSSRC, information := feedback.splitFeedback()
		isNACK := feedback.packetType == rtcp.TypeTransportSpecificFeedback && feedback.count == rtcp.FormatTLN
		if !isNACK || mediaSSRC != r.parameters.SSRC {
			continue
		}
		for sequenceNumber := range parseNACKs(information) {
			packet := &r.history[sequenceNumber%audioHistorySize]
			isKept := packet.rtxPayload != nil && binary.BigEndian.Uint16(packet.rtxPayload) == sequenceNumber
			if isKept && !packet.isRequested {
				packet.isRequested = true
				r.requests = append(r.requests, packet)
			}
		}
	}
}

// StartPoll sends the requested packets, and makes writer the destination of all further packets.
func (r *AudioRepairer) StartPoll(writer transport.PacketWriter) {
	r.PacketWriter = writer
	for _, packet := range r.requests {
		packet.isRequested = false
		r.retransmitPacket(packet)
	}
	r.requests = r.requests[:0]
}

func (r *AudioRepairer) retransmitPacket(packet *sentAudioPacket) {
	header := transport.RTPHeader{SSRC: r.parameters.RTXSSRC, PayloadType: r.parameters.RTXPayloadType, Timestamp: packet.timestamp, Marker: packet.marker}
	r.PacketWriter.WriteRTP(header, packet.rtxPayload)
}
