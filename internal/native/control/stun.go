package control

import (
	"encoding/binary"
	"slices"

	"github.com/liverelay/liverelay/internal/transport/stun"
)

const (
	// attributeBody is always the first attribute, which tells our messages from standard ICE.
	attributeBody    = 0xC0A0
	attributeDTLS    = 0xC070 // DTLS-in-STUN DATA, as in Chromium and pion.
	attributePadding = 0x0026 // RFC 5780.

	// maxFramingSize covers the header, and the attributes apart from the values of the body and of DTLS.
	maxFramingSize = 84

	// STUNSelectorOffset is the offset of the shard selector in a STUN message.
	STUNSelectorOffset = stun.TransactionIDOffset
	// FeedbackSelectorOffset is the offset of the shard selector in a viewer's SRTCP packet.
	FeedbackSelectorOffset = 4
	// FeedbackPacketType is the RTCP type of a viewer's feedback: APP.
	FeedbackPacketType = 204
)

// IsControl reports whether datagram looks like a Request or a Response.
func IsControl(datagram []byte) bool {
	return len(datagram) >= stun.HeaderSize+stun.AttributeHeaderSize && stun.HasHeader(datagram) &&
		binary.BigEndian.Uint16(datagram[stun.HeaderSize:]) == attributeBody
}

// GetFeedbackConnection returns the connection that datagram names, if it looks like a viewer's SRTCP.
func GetFeedbackConnection(datagram []byte) (ConnectionID, bool) {
	if len(datagram) < 8 || datagram[0]>>6 != 2 || datagram[1] != FeedbackPacketType {
		return 0, false
	}
	return ConnectionID(binary.BigEndian.Uint32(datagram[FeedbackSelectorOffset:]) &^ 1), true
}

// beginMessage returns a message without its padding and integrity, with the capacity for both. It reuses buffer.
func beginMessage(
	buffer []byte, messageType uint16, transaction TransactionID, body, dtls []byte, minimumSize int,
) []byte {
	message := stun.Begin(slices.Grow(buffer[:0], max(minimumSize, len(body)+len(dtls)+maxFramingSize)), messageType, stun.TransactionID(transaction))
	message = stun.AppendAttribute(message, attributeBody, body)
	if len(dtls) > 0 {
		message = stun.AppendAttribute(message, attributeDTLS, dtls)
	}
	return message
}

// finishMessage pads the datagram to minimumSize, rounded down to a multiple of 4. A nil key omits
// MESSAGE-INTEGRITY.
func finishMessage(message []byte, key *Key, minimumSize int) []byte {
	if paddingSize := minimumSize&^3 - len(message) - stun.AttributeHeaderSize - stun.IntegritySize; paddingSize >= 0 {
		message = stun.AppendPaddedAttribute(message, attributePadding, paddingSize, nil)
	}
	if key == nil {
		stun.SetSize(message, len(message))
		return message
	}
	return stun.AppendIntegrity(message, key[:])
}

// envelope is the STUN message around a parsed Request or Response.
type envelope struct {
	messageType uint16
	transaction TransactionID
	// integrity is MESSAGE-INTEGRITY if that is the last attribute.
	integrity, passTag stun.Attribute
}

// parseMessage returns a reader positioned behind the body's version, and the DTLS datagram.
func (e *envelope) parseMessage(datagram []byte) (body fieldReader, dtls []byte) {
	if !IsControl(datagram) || len(datagram) != stun.GetSize(datagram) {
		return fieldReader{failed: true}, nil
	}
	e.messageType, e.transaction = binary.BigEndian.Uint16(datagram), TransactionID(datagram[STUNSelectorOffset:])
	isComplete := stun.VisitAttributes(datagram, func(attributeType uint16, attribute stun.Attribute) {
		switch offset := len(attribute.Preceding); {
		case offset == stun.HeaderSize:
			body.input = attribute.Value
		case attributeType == attributeDTLS && dtls == nil:
			dtls = attribute.Value
		case attributeType == attributePassTag && dtls != nil:
			e.passTag = attribute
		case attributeType == stun.AttributeIntegrity && offset+stun.IntegritySize == len(datagram):
			e.integrity = attribute
		}
	})
	if !isComplete {
		return fieldReader{failed: true}, nil
	}
	body.require(body.readUint8() == Version)
	return body, dtls
}

// VerifyIntegrity reports whether the whole parsed datagram is signed with key. The datagram must be
// unchanged since parsing.
func (e *envelope) VerifyIntegrity(key Key) bool {
	return e.integrity.VerifyIntegrity(key[:])
}
