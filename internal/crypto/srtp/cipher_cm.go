package srtp

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha1"
	"encoding/binary"
	"hash"

	"github.com/liverelay/liverelay/internal/transport"
)

const cmAuthenticationKeySize = 20

// cmCipher is AES-128 in counter mode with HMAC-SHA1-80 (RFC 3711).
type cmCipher struct {
	block  cipher.Block
	mac    hash.Hash
	salt   [cmSaltSize]byte
	digest [sha1.Size]byte
}

func newCMCipher(block cipher.Block, salt [cmSaltSize]byte, authenticationKey []byte) *cmCipher {
	return &cmCipher{block: block, salt: salt, mac: hmac.New(sha1.New, authenticationKey)}
}

func (c *cmCipher) xorKeystream(dst, src []byte, ssrc uint32, index transport.PacketIndex) {
	var iv [aes.BlockSize]byte
	writeNonce(iv[:], c.salt[:], ssrc, index)
	cipher.NewCTR(c.block, iv[:]).XORKeyStream(dst, src)
}

// startTag hashes packet without its tag, and returns the tag's bytes.
func (c *cmCipher) startTag(packet []byte) []byte {
	c.mac.Reset()
	c.mac.Write(packet[:len(packet)-cmTagSize])
	return packet[len(packet)-cmTagSize:]
}

func (c *cmCipher) startRTPTag(packet []byte, index transport.PacketIndex) []byte {
	tag := c.startTag(packet)
	c.mac.Write(binary.BigEndian.AppendUint32(c.digest[:0], uint32(index>>16)))
	return tag
}

func (c *cmCipher) finishTag() []byte { return c.mac.Sum(c.digest[:0])[:cmTagSize] }

func (c *cmCipher) getRTCPIndexField(packet []byte) []byte {
	return packet[len(packet)-cmTagSize-rtcpIndexSize : len(packet)-cmTagSize]
}

func (c *cmCipher) sealRTP(packet []byte, headerSize int, payload []byte, ssrc uint32, index transport.PacketIndex) {
	c.xorKeystream(packet[headerSize:], payload, ssrc, index)
	copy(c.startRTPTag(packet, index), c.finishTag())
}

func (c *cmCipher) openRTP(packet []byte, headerSize int, ssrc uint32, index transport.PacketIndex) bool {
	if !hmac.Equal(c.startRTPTag(packet, index), c.finishTag()) {
		return false
	}
	payload := packet[headerSize : len(packet)-cmTagSize]
	c.xorKeystream(payload, payload, ssrc, index)
	return true
}

func (c *cmCipher) sealRTCP(packet, payload []byte, ssrc uint32, index transport.PacketIndex) {
	c.xorKeystream(packet[rtcpHeaderSize:], payload, ssrc, index)
	copy(c.startTag(packet), c.finishTag())
}

func (c *cmCipher) openRTCP(packet []byte, ssrc uint32, index transport.PacketIndex) bool {
	if !hmac.Equal(c.startTag(packet), c.finishTag()) {
		return false
	}
	payload := packet[rtcpHeaderSize : len(packet)-cmTagSize-rtcpIndexSize]
	c.xorKeystream(payload, payload, ssrc, index)
	return true
}
