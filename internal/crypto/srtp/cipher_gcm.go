package srtp

import (
	"crypto/cipher"

	"github.com/liverelay/liverelay/internal/crypto/aesgcm"
	"github.com/liverelay/liverelay/internal/transport"
)

// gcmCipher is AEAD_AES_128_GCM (RFC 7714).
type gcmCipher struct {
	aead cipher.AEAD
	salt [gcmSaltSize]byte
	// Arguments of interface methods escape, so these buffers are fields and not locals.
	nonce          [gcmSaltSize]byte
	associatedData [rtcpHeaderSize + rtcpIndexSize]byte
}

func newGCMCipher(key *[keySize]byte, salt [gcmSaltSize]byte) *gcmCipher {
	aead, err := aesgcm.New(key)
	if err != nil {
		panic(err) // The key size is constant and valid.
	}
	return &gcmCipher{aead: aead, salt: salt}
}

func (c *gcmCipher) makeNonce(ssrc uint32, index transport.PacketIndex) []byte {
	writeNonce(c.nonce[:], c.salt[:], ssrc, index)
	return c.nonce[:]
}

func (c *gcmCipher) makeRTCPAssociatedData(packet []byte) []byte {
	copy(c.associatedData[:], packet[:rtcpHeaderSize])
	copy(c.associatedData[rtcpHeaderSize:], c.getRTCPIndexField(packet))
	return c.associatedData[:]
}

func (c *gcmCipher) getRTCPIndexField(packet []byte) []byte {
	return packet[len(packet)-rtcpIndexSize:]
}

func (c *gcmCipher) sealRTP(packet []byte, headerSize int, payload []byte, ssrc uint32, index transport.PacketIndex) {
	c.aead.Seal(packet[:headerSize], c.makeNonce(ssrc, index), payload, packet[:headerSize])
}

func (c *gcmCipher) openRTP(packet []byte, headerSize int, ssrc uint32, index transport.PacketIndex) bool {
	_, err := c.aead.Open(packet[:headerSize], c.makeNonce(ssrc, index), packet[headerSize:], packet[:headerSize])
	return err == nil
}

func (c *gcmCipher) sealRTCP(packet, payload []byte, ssrc uint32, index transport.PacketIndex) {
	c.aead.Seal(packet[:rtcpHeaderSize], c.makeNonce(ssrc, index), payload, c.makeRTCPAssociatedData(packet))
}

func (c *gcmCipher) openRTCP(packet []byte, ssrc uint32, index transport.PacketIndex) bool {
	ciphertext := packet[rtcpHeaderSize : len(packet)-rtcpIndexSize]
	_, err := c.aead.Open(packet[:rtcpHeaderSize], c.makeNonce(ssrc, index), ciphertext, c.makeRTCPAssociatedData(packet))
	return err == nil
}
