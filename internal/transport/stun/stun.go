// Package stun frames the Binding messages of RFC 8489. The SDK imports it, and a program that imports pion/stun does not
// link for Android without -checklinkname=0.
package stun

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha1"
	"encoding/binary"
	"hash/crc32"
	"net/netip"

	"golang.org/x/crypto/cryptobyte"

	"github.com/liverelay/liverelay/internal/crypto/mac"
)

// The Binding message types.
const (
	TypeRequest         = 0x0001
	TypeIndication      = 0x0011
	TypeSuccessResponse = 0x0101
	TypeErrorResponse   = 0x0111
)

// The attribute types of RFC 8489 and RFC 8445.
const (
	AttributeUsername     = 0x0006
	AttributeIntegrity    = 0x0008
	AttributePriority     = 0x0024
	AttributeUseCandidate = 0x0025
	AttributeControlled   = 0x8029
	AttributeControlling  = 0x802A

	attributeErrorCode        = 0x0009
	attributeXORMappedAddress = 0x0020
	attributeFingerprint      = 0x8028
)

// Sizes and offsets, in bytes.
const (
	HeaderSize          = 20
	TransactionIDOffset = 8
	AttributeHeaderSize = 4
	IntegritySize       = AttributeHeaderSize + sha1.Size

	fingerprintSize = AttributeHeaderSize + crc32.Size
)

const (
	magicCookie     = 0x2112A442
	fingerprintMask = 0x5354554E
)

// TransactionID matches a response to its request.
type TransactionID [HeaderSize - TransactionIDOffset]byte

// NewTransactionID returns a random ID.
func NewTransactionID() (id TransactionID) {
	_, _ = rand.Read(id[:]) // It never fails.
	return id
}

// HasHeader reports whether datagram starts with the header of a message.
func HasHeader(datagram []byte) bool {
	return len(datagram) >= HeaderSize && datagram[0] < 4 && binary.BigEndian.Uint32(datagram[4:]) == magicCookie
}

// Begin returns a message without attributes. It reuses buffer.
func Begin(buffer []byte, messageType uint16, id TransactionID) []byte {
	message := binary.BigEndian.AppendUint32(buffer[:0], uint32(messageType)<<16)
	return append(binary.BigEndian.AppendUint32(message, magicCookie), id[:]...)
}

// SetSize writes the length of a message that will have size bytes into its header.
func SetSize(message []byte, size int) {
	binary.BigEndian.PutUint16(message[2:], uint16(size-HeaderSize))
}

// GetSize returns the size that the header of message states, including the header.
func GetSize(message []byte) int { return HeaderSize + int(binary.BigEndian.Uint16(message[2:])) }

// AppendAttribute appends an attribute with value.
func AppendAttribute(message []byte, attributeType uint16, value []byte) []byte {
	return AppendPaddedAttribute(message, attributeType, len(value), value)
}

// AppendPaddedAttribute appends an attribute of size bytes: value, then zeros up to a multiple of 4.
func AppendPaddedAttribute(message []byte, attributeType uint16, size int, value []byte) []byte {
	message = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(message, attributeType), uint16(size))
	return append(append(message, value...), make([]byte, (size+3)&^3-len(value))...)
}

// AppendErrorCode appends ERROR-CODE without a reason phrase.
func AppendErrorCode(message []byte, code int) []byte {
	return AppendAttribute(message, attributeErrorCode, []byte{0, 0, byte(code / 100), byte(code % 100)})
}

// AppendMappedAddress appends XOR-MAPPED-ADDRESS.
func AppendMappedAddress(message []byte, address netip.AddrPort) []byte {
	ip, family := address.Addr().Unmap().AsSlice(), uint16(2)
	if address.Addr().Unmap().Is4() {
		family = 1
	}
	for index := range ip {
		ip[index] ^= message[4+index] // The cookie, and then the transaction ID.
	}
	value := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, family), address.Port()^magicCookie>>16)
	return AppendAttribute(message, attributeXORMappedAddress, append(value, ip...))
}

// Sign appends MESSAGE-INTEGRITY for a short-term password, and FINGERPRINT.
func Sign(message []byte, password string) []byte {
	message = AppendIntegrity(message, []byte(password))
	SetSize(message, len(message)+fingerprintSize)
	fingerprint := crc32.ChecksumIEEE(message) ^ fingerprintMask
	return AppendAttribute(message, attributeFingerprint, binary.BigEndian.AppendUint32(nil, fingerprint))
}

// AppendIntegrity appends MESSAGE-INTEGRITY, and sets the size.
func AppendIntegrity(message, key []byte) []byte {
	SetSize(message, len(message)+IntegritySize)
	sum := computeIntegrity(message, key)
	return AppendAttribute(message, AttributeIntegrity, sum[:])
}

// computeIntegrity returns the value of a MESSAGE-INTEGRITY that follows signed, which it does not change.
func computeIntegrity(signed, key []byte) [sha1.Size]byte {
	header := [HeaderSize]byte(signed)
	SetSize(header[:], len(signed)+IntegritySize)
	return mac.SumSHA1(key, header[:], signed[HeaderSize:])
}

// Attribute refers to the bytes of its message.
type Attribute struct {
	// Preceding is the message up to the attribute, which is what a MAC in Value covers.
	Preceding, Value []byte
}

// VerifyIntegrity reports whether a is a MESSAGE-INTEGRITY under key. It is false for the zero value.
func (a Attribute) VerifyIntegrity(key []byte) bool {
	if a.Preceding == nil {
		return false
	}
	expected := computeIntegrity(a.Preceding, key)
	return hmac.Equal(a.Value, expected[:])
}

// VisitAttributes calls visit for each attribute of message, which has a header and no bytes behind its attributes. It
// returns false if one is truncated.
func VisitAttributes(message []byte, visit func(attributeType uint16, attribute Attribute)) bool {
	for input := cryptobyte.String(message[HeaderSize:]); !input.Empty(); {
		preceding := message[:len(message)-len(input)]
		var attributeType uint16
		var value cryptobyte.String
		if !input.ReadUint16(&attributeType) || !input.ReadUint16LengthPrefixed(&value) || !input.Skip(-len(value)&3) {
			return false
		}
		visit(attributeType, Attribute{preceding, value})
	}
	return true
}

// Message is a parsed message. It refers to the bytes of its datagram, and ignores what follows MESSAGE-INTEGRITY.
type Message struct {
	Type            uint16
	TransactionID   TransactionID
	Username        []byte
	HasUseCandidate bool
	// Size is that of the datagram.
	Size      int
	integrity Attribute
}

// Parse returns false if datagram is malformed.
func Parse(datagram []byte) (message Message, ok bool) {
	if !HasHeader(datagram) || GetSize(datagram) > len(datagram) {
		return Message{}, false
	}
	message = Message{Type: binary.BigEndian.Uint16(datagram), TransactionID: TransactionID(datagram[TransactionIDOffset:]), Size: len(datagram)}
	ok = VisitAttributes(datagram[:GetSize(datagram)], func(attributeType uint16, attribute Attribute) {
		switch {
		case message.integrity.Preceding != nil:
		case attributeType == AttributeUsername && message.Username == nil:
			message.Username = attribute.Value
		case attributeType == AttributeUseCandidate:
			message.HasUseCandidate = true
		case attributeType == AttributeIntegrity:
			message.integrity = attribute
		}
	})
	if !ok {
		return Message{}, false
	}
	return message, true
}

// VerifyIntegrity reports whether the message is signed with a short-term password.
func (m *Message) VerifyIntegrity(password string) bool {
	return m.integrity.VerifyIntegrity([]byte(password))
}
