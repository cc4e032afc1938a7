// Package mac computes the HMAC (RFC 2104) of one message without allocating. Each call of crypto/hmac allocates about
// 500 bytes, and a handshake makes about 50 on each side.
package mac

import (
	"crypto/sha1"
	"crypto/sha256"
	"encoding/binary"
)

const (
	// KeySize is below blockSize, so such a key is never hashed.
	KeySize = 32
	// blockSize is that of both SHA-1 and SHA-256.
	blockSize = 64
	innerPad  = 0x3636363636363636
	outerPad  = 0x5c5c5c5c5c5c5c5c
)

func padKey(key []byte, pad uint64) (block [blockSize]byte) {
	copy(block[:], key)
	for offset := 0; offset < blockSize; offset += 8 {
		binary.LittleEndian.PutUint64(block[offset:], binary.LittleEndian.Uint64(block[offset:])^pad)
	}
	return block
}

// The two functions below share no code, because a hash that is passed to a function moves to the heap.

// SumSHA256 returns the HMAC-SHA-256 of message.
func SumSHA256(key [KeySize]byte, message []byte) (sum [sha256.Size]byte) {
	hash := sha256.New()
	for _, pad := range [...]uint64{innerPad, outerPad} {
		block := padKey(key[:], pad)
		hash.Reset()
		hash.Write(block[:])
		hash.Write(message)
		message = hash.Sum(sum[:0])
	}
	return sum
}

// SumSHA1 returns the HMAC-SHA-1 of header and message, concatenated. key may have any size.
func SumSHA1(key, header, message []byte) (sum [sha1.Size]byte) {
	if len(key) > blockSize {
		hashedKey := sha1.Sum(key)
		key = hashedKey[:]
	}
	hash := sha1.New()
	for _, pad := range [...]uint64{innerPad, outerPad} {
		block := padKey(key, pad)
		hash.Reset()
		hash.Write(block[:])
		hash.Write(header)
		hash.Write(message)
		header, message = nil, hash.Sum(sum[:0])
	}
	return sum
}
