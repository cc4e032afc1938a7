package control

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/liverelay/liverelay/internal/crypto/mac"
)

// The Binding message types of RFC 8489. This package frames STUN itself because the SDK imports it, and
// a program that imports pion/stun does not link for Android without -checklinkname=0.
const (
	typeRequest         = 0x0001
	typeIndication      = 0x0011
	typeSuccessResponse = 0x0101
	typeErrorResponse   = 0x0111
)

const (
	// attributeBody is always the first attribute, which tells our messages from standard ICE.
	attributeBody      = 0xC0A0
	attributeDTLS      = 0xC070 // DTLS-in-STUN DATA, as in Chromium and pion.
	attributePadding   = 0x0026 // RFC 5780.
	attributeIntegrity = 0x0008

	magicCookie         = 0x2112A442
	stunHeaderSize      = 20
	attributeHeaderSize = 4
	integritySize       = attributeHeaderSize + sha1.Size
	// maxFramingSize covers the header, and the attributes apart from the values of the body and of DTLS.
	maxFramingSize = 84

	// STUNSelectorOffset is the offset of the shard selector in a STUN message.
	STUNSelectorOffset = 8
	// FeedbackSelectorOffset is the offset of the shard selector in a viewer's SRTCP packet.
	FeedbackSelectorOffset = 4
	// FeedbackPacketType is the RTCP type of a viewer's feedback: APP.
	FeedbackPacketType = 204
)

// IsControl reports whether datagram looks like a Request or a Response.
func IsControl(datagram []byte) bool {
	return len(datagram) >= stunHeaderSize+attributeHeaderSize && datagram[0] < 4 &&
		binary.BigEndian.Uint32(datagram[4:]) == magicCookie && binary.BigEndian.Uint16(datagram[stunHeaderSize:]) == attributeBody
}

// GetFeedbackConnection returns the connection that datagram names, if it looks like a viewer's SRTCP.
func GetFeedbackConnection(datagram []byte) (ConnectionID, bool) {
	if len(datagram) < 8 || datagram[0]>>6 != 2 || datagram[1] != FeedbackPacketType {
		return 0, false
	}
	return ConnectionID(binary.BigEndian.Uint32(datagram[FeedbackSelectorOffset:]) &^ 1), true
}

// appendAttribute appends an attribute of size bytes: value, then zeros up to a multiple of 4.
func appendAttribute(message []byte, attributeType uint16, size int, value []byte) []byte {
	message = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(message, attributeType), uint16(size))
	return append(append(message, value...), make([]byte, (size+3)&^3-len(value))...)
}

func computeIntegrity(key Key, signed []byte) []byte {
	sum := mac.SumSHA1(key, signed)
	return sum[:]
}

// beginMessage returns a message without its padding and integrity, with the capacity for both. It reuses buffer.
func beginMessage(
	buffer []byte, messageType uint16, transaction TransactionID, body, dtls []byte, minimumSize int,
) []byte {
	message := slices.Grow(buffer[:0], max(minimumSize, len(body)+len(dtls)+maxFramingSize))[:stunHeaderSize]
	binary.BigEndian.PutUint16(message, messageType)
	binary.BigEndian.PutUint32(message[4:], magicCookie)
	copy(message[STUNSelectorOffset:], transaction[:])
	message = appendAttribute(message, attributeBody, len(body), body)
	if len(dtls) > 0 {
		message = appendAttribute(message, attributeDTLS, len(dtls), dtls)
	}
	return message
}

// finishMessage pads the datagram to minimumSize, rounded down to a multiple of 4. A nil key omits
// MESSAGE-INTEGRITY.
func finishMessage(message []byte, key *Key, minimumSize int) []byte {
	if paddingSize := minimumSize&^3 - len(message) - attributeHeaderSize - integritySize; paddingSize >= 0 {
		message = appendAttribute(message, attributePadding, paddingSize, nil)
	}
	if key == nil {
		binary.BigEndian.PutUint16(message[2:], uint16(len(message)-stunHeaderSize))
		return message
	}
	binary.BigEndian.PutUint16(message[2:], uint16(len(message)-stunHeaderSize+integritySize))
	return appendAttribute(message, attributeIntegrity, sha1.Size, computeIntegrity(*key, message))
}

// envelope is the STUN message around a parsed Request or Response.
type envelope struct {
	messageType uint16
	transaction TransactionID
	// integrity is the value of MESSAGE-INTEGRITY if that is the last attribute, and signed is what precedes it.
	signed, integrity []byte
	// passTag is the value of attributePassTag, and tagged is what precedes it.
	tagged, passTag []byte
}

// parseMessage returns a reader positioned behind the body's version, and the DTLS datagram.
func (e *envelope) parseMessage(datagram []byte) (body fieldReader, dtls []byte) {
	if !IsControl(datagram) || len(datagram) != stunHeaderSize+int(binary.BigEndian.Uint16(datagram[2:])) {
		return fieldReader{failed: true}, nil
	}
	e.messageType, e.transaction = binary.BigEndian.Uint16(datagram), TransactionID(datagram[STUNSelectorOffset:])
	for input := cryptobyte.String(datagram[stunHeaderSize:]); !input.Empty(); {
		offset := len(datagram) - len(input)
		var attributeType uint16
		var value cryptobyte.String
		switch {
		case !input.ReadUint16(&attributeType) || !input.ReadUint16LengthPrefixed(&value) || !input.Skip(-len(value)&3):
			return fieldReader{failed: true}, nil
		case offset == stunHeaderSize:
			body.input = value
		case attributeType == attributeDTLS && dtls == nil:
			dtls = value
		case attributeType == attributePassTag && dtls != nil:
			e.tagged, e.passTag = datagram[:offset], value
		case attributeType == attributeIntegrity && input.Empty():
			e.signed, e.integrity = datagram[:offset], value
		}
	}
	body.require(body.readUint8() == Version)
	return body, dtls
}

// VerifyIntegrity reports whether the whole parsed datagram is signed with key. The datagram must be
// unchanged since parsing.
func (e *envelope) VerifyIntegrity(key Key) bool {
	return hmac.Equal(e.integrity, computeIntegrity(key, e.signed))
}
