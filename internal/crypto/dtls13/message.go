package dtls13

import (
	"crypto/rand"
	"encoding/binary"

	"golang.org/x/crypto/cryptobyte"
)

const (
	typeClientHello         = 1
	typeServerHello         = 2
	typeEncryptedExtensions = 8
	typeCertificate         = 11
	typeCertificateVerify   = 15
	typeFinished            = 20

	extensionSupportedGroups     = 10
	extensionSignatureAlgorithms = 13
	extensionUseSRTP             = 14
	extensionPreSharedKey        = 41
	extensionSupportedVersions   = 43
	extensionPSKModes            = 45
	extensionKeyShare            = 51

	versionDTLS12      = 0xfefd
	versionDTLS13      = 0xfefc
	suiteAES128GCM     = 0x1301
	groupX25519        = 0x001d
	signatureECDSAP256 = 0x0403
	profileAES128GCM   = 0x0007
	pskModeDHE         = 1

	messageHeaderSize = 12
	randomSize        = 32
	shareSize         = 32

	// useSRTPData lists the profile AEAD_AES_128_GCM and no MKI (RFC 5764, section 4.1.1).
	useSRTPData = "\x00\x02\x00\x07\x00"
)

func appendUint16s(dst []byte, values ...uint16) []byte {
	for _, value := range values {
		dst = binary.BigEndian.AppendUint16(dst, value)
	}
	return dst
}

func appendUint24(dst []byte, value int) []byte {
	return append(dst, byte(value>>16), byte(value>>8), byte(value))
}

func appendUseSRTP(dst []byte) []byte {
	return append(appendUint16s(dst, extensionUseSRTP, uint16(len(useSRTPData))), useSRTPData...)
}

// appendMessage appends an unfragmented handshake message.
func appendMessage(dst []byte, messageType uint8, sequence uint16, body []byte) []byte {
	dst = appendUint24(append(dst, messageType), len(body))
	dst = appendUint24(appendUint16s(dst, sequence), 0)
	return append(appendUint24(dst, len(body)), body...)
}

// readMessage consumes an unfragmented handshake message of expectedType.
func readMessage(input *cryptobyte.String, expectedType uint8, body *cryptobyte.String) bool {
	var messageType uint8
	var size, offset uint32
	return input.ReadUint8(&messageType) && messageType == expectedType && input.ReadUint24(&size) && input.Skip(2) &&
		input.ReadUint24(&offset) && offset == 0 && input.ReadUint24LengthPrefixed(body) && len(*body) == int(size)
}

// readExpected consumes a 16-bit value and reports whether it equals expected.
func readExpected(input *cryptobyte.String, expected uint16) bool {
	var value uint16
	return input.ReadUint16(&value) && value == expected
}

// containsValue reports whether a list of 16-bit values contains expected.
func containsValue(list cryptobyte.String, expected uint16) bool {
	for len(list) >= 2 {
		if readExpected(&list, expected) {
			return true
		}
	}
	return false
}

// extensionSet holds the data of the extensions that this package reads. An absent one is nil.
type extensionSet struct {
	signatureAlgorithms, useSRTP, preSharedKey, supportedVersions, pskModes, keyShare cryptobyte.String
	lastType                                                                          uint16
}

// parseExtensions parses the extension list that ends a message.
func parseExtensions(input cryptobyte.String) (set extensionSet, ok bool) {
	var list cryptobyte.String
	if !input.ReadUint16LengthPrefixed(&list) || !input.Empty() {
		return set, false
	}
	for !list.Empty() {
		if !list.ReadUint16(&set.lastType) {
			return set, false
		}
		var unknown cryptobyte.String
		data := &unknown
		switch set.lastType {
		case extensionSignatureAlgorithms:
			data = &set.signatureAlgorithms
		case extensionUseSRTP:
			data = &set.useSRTP
		case extensionPreSharedKey:
			data = &set.preSharedKey
		case extensionSupportedVersions:
			data = &set.supportedVersions
		case extensionPSKModes:
			data = &set.pskModes
		case extensionKeyShare:
			data = &set.keyShare
		}
		if *data != nil || !list.ReadUint16LengthPrefixed(data) {
			return set, false
		}
	}
	return set, true
}

// findShare returns the X25519 share in a list of KeyShareEntry, or nil.
func findShare(entries cryptobyte.String) []byte {
	var group uint16
	var share cryptobyte.String
	for entries.ReadUint16(&group) && entries.ReadUint16LengthPrefixed(&share) {
		if group == groupX25519 && len(share) == shareSize {
			return share
		}
	}
	return nil
}

// appendHelloPrefix appends legacy_version, a new random and an empty legacy_session_id.
func appendHelloPrefix(dst []byte) []byte {
	var random [randomSize]byte
	_, _ = rand.Read(random[:]) // crypto/rand.Read never returns an error.
	return append(append(appendUint16s(dst, versionDTLS12), random[:]...), 0)
}
