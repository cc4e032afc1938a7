package wire

import (
	"encoding/binary"

	"github.com/pion/stun/v4"
)

const (
	// attributeBody is always the first attribute, which tells our messages from standard ICE.
	attributeBody    stun.AttrType = 0xC0A0
	attributeDTLS    stun.AttrType = 0xC070 // DTLS-in-STUN DATA, as in Chromium and pion.
	attributePadding stun.AttrType = 0x0026 // RFC 5780.

	stunHeaderSize      = 20
	attributeHeaderSize = 4
	integritySize       = attributeHeaderSize + 20

	// STUNSelectorOffset is the offset of the shard selector in a STUN message.
	STUNSelectorOffset = 8
	// FeedbackSelectorOffset is the offset of the shard selector in a viewer's SRTCP packet.
	FeedbackSelectorOffset = 4
	// FeedbackPacketType is the RTCP type of a viewer's feedback: APP.
	FeedbackPacketType = 204
)

// IsControl reports whether datagram looks like a Request or a Response.
func IsControl(datagram []byte) bool {
	return len(datagram) >= stunHeaderSize+attributeHeaderSize && datagram[0] < 4 && stun.IsMessage(datagram) &&
		stun.AttrType(binary.BigEndian.Uint16(datagram[stunHeaderSize:])) == attributeBody
}

// GetFeedbackConnection returns the connection that datagram names, if it looks like a viewer's SRTCP.
func GetFeedbackConnection(datagram []byte) (ConnectionID, bool) {
	if len(datagram) < 8 || datagram[0]>>6 != 2 || datagram[1] != FeedbackPacketType {
		return 0, false
	}
	return ConnectionID(binary.BigEndian.Uint32(datagram[FeedbackSelectorOffset:]) &^ 1), true
}

// encodeMessage pads the datagram to minimumSize, rounded down to a multiple of 4. A nil key omits
// MESSAGE-INTEGRITY.
func encodeMessage(class stun.MessageClass, transaction TransactionID, body, dtls []byte, key *Key, minimumSize int) []byte {
	message := stun.Message{
		Type:          stun.NewType(stun.MethodBinding, class),
		TransactionID: transaction,
		Raw:           make([]byte, 0, max(minimumSize, len(body)+len(dtls))+96),
		Attributes:    make(stun.Attributes, 0, 4),
	}
	message.WriteHeader()
	message.Add(attributeBody, body)
	if len(dtls) > 0 {
		message.Add(attributeDTLS, dtls)
	}
	if paddingSize := minimumSize&^3 - len(message.Raw) - attributeHeaderSize - integritySize; paddingSize >= 0 {
		message.Add(attributePadding, make([]byte, paddingSize))
	}
	if key != nil {
		_ = stun.MessageIntegrity(key[:]).AddTo(&message) // Fails only behind FINGERPRINT.
	}
	return message.Raw
}

// envelope is the STUN message around a parsed Request or Response.
type envelope struct{ message stun.Message }

// parseMessage returns a reader positioned behind the body's version, and the DTLS datagram.
func (e *envelope) parseMessage(datagram []byte) (body fieldReader, dtls []byte) {
	e.message.Raw = datagram[:len(datagram):len(datagram)]
	if !IsControl(datagram) || e.message.Decode() != nil || e.message.Type.Method != stun.MethodBinding ||
		len(datagram) != stunHeaderSize+int(e.message.Length) {
		return fieldReader{failed: true}, nil
	}
	body.input, _ = e.message.Get(attributeBody)
	dtls, _ = e.message.Get(attributeDTLS)
	body.require(body.readUint8() == Version)
	return body, dtls
}

// VerifyIntegrity reports whether the whole parsed datagram is signed with key. The datagram must be
// unchanged since parsing.
func (e *envelope) VerifyIntegrity(key Key) bool {
	for index, attribute := range e.message.Attributes {
		if attribute.Type == stun.AttrMessageIntegrity {
			isLast := index == len(e.message.Attributes)-1 && len(attribute.Value) == integritySize-attributeHeaderSize &&
				cap(attribute.Value) == len(attribute.Value)
			return isLast && stun.MessageIntegrity(key[:]).Check(&e.message) == nil
		}
	}
	return false
}
