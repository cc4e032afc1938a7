package srtp

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"

	"github.com/liverelay/liverelay/internal/crypto/aesgcm"
	"github.com/liverelay/liverelay/internal/transport"
)

// sessionCipher protects either RTP or RTCP under one set of session keys. In every method, packet
// has the protected length and starts with its plaintext header. The open methods decrypt in place.
type sessionCipher interface {
	sealRTP(packet []byte, headerSize int, payload []byte, ssrc uint32, index transport.PacketIndex)
	openRTP(packet []byte, headerSize int, ssrc uint32, index transport.PacketIndex) bool
	sealRTCP(packet, payload []byte, ssrc uint32, index transport.PacketIndex)
	openRTCP(packet []byte, ssrc uint32, index transport.PacketIndex) bool
	// getRTCPIndexField returns the 4 bytes that hold the E flag and the SRTCP index.
	getRTCPIndexField(packet []byte) []byte
}

// The key derivation labels of RFC 3711, section 4.3, are a base plus an offset.
const (
	rtpLabelBase  = 0
	rtcpLabelBase = 3

	encryptionLabelOffset     = 0
	authenticationLabelOffset = 1
	saltLabelOffset           = 2
)

// masterKey derives each session cipher on first use. A native peer sends only RTP or only RTCP,
// and so needs half the key schedules.
type masterKey struct {
	rtp, rtcp sessionCipher
	profile   Profile
	key       [keySize]byte
	salt      [cmSaltSize]byte // A GCM salt is padded with zeros.
}

func newMasterKey(keys Keys) (masterKey, error) {
	saltSize, err := keys.Profile.getSaltSize()
	if err != nil {
		return masterKey{}, err
	}
	if len(keys.Key) != keySize || len(keys.Salt) != saltSize {
		return masterKey{}, fmt.Errorf("srtp: key and salt have %d and %d bytes, expected %d and %d",
			len(keys.Key), len(keys.Salt), keySize, saltSize)
	}
	master := masterKey{profile: keys.Profile, key: [keySize]byte(keys.Key)}
	copy(master.salt[:], keys.Salt)
	return master, nil
}

func (m *masterKey) getRTPCipher() sessionCipher {
	if m.rtp == nil {
		m.rtp = m.deriveCipher(rtpLabelBase)
	}
	return m.rtp
}

func (m *masterKey) getRTCPCipher() sessionCipher {
	if m.rtcp == nil {
		m.rtcp = m.deriveCipher(rtcpLabelBase)
	}
	return m.rtcp
}

func (m *masterKey) deriveCipher(labelBase byte) sessionCipher {
	deriveBlock := func(labelOffset, counter byte) [aes.BlockSize]byte {
		var input [aes.BlockSize]byte
		copy(input[:], m.salt[:])
		input[7] ^= labelBase + labelOffset
		input[15] = counter
		return aesgcm.EncryptBlock(&m.key, input)
	}
	key, salt := deriveBlock(encryptionLabelOffset, 0), deriveBlock(saltLabelOffset, 0)
	if m.profile == ProfileAES128GCM {
		return newGCMCipher(&key, [gcmSaltSize]byte(salt[:]))
	}
	first, second := deriveBlock(authenticationLabelOffset, 0), deriveBlock(authenticationLabelOffset, 1)
	return newCMCipher(newBlock(key), [cmSaltSize]byte(salt[:]), append(first[:], second[:]...)[:cmAuthenticationKeySize])
}

func newBlock(key [keySize]byte) cipher.Block {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // The key size is constant and valid.
	}
	return block
}

// writeNonce writes salt XOR (SSRC, 48-bit index), aligned at the end of salt.
func writeNonce(nonce, salt []byte, ssrc uint32, index transport.PacketIndex) {
	offset := len(salt) - gcmSaltSize
	if offset > 0 {
		copy(nonce, salt[:offset])
	}
	binary.BigEndian.PutUint32(nonce[offset:], binary.BigEndian.Uint32(salt[offset:])^ssrc>>16)
	binary.BigEndian.PutUint64(nonce[offset+4:], binary.BigEndian.Uint64(salt[offset+4:])^(uint64(ssrc)<<48|uint64(index)))
}
