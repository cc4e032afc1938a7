package control

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/liverelay/liverelay/internal/crypto/mac"
	"github.com/liverelay/liverelay/internal/ids"
)

const (
	// ConnectionSecretLabel is the DTLS exporter label of a connection's 32-byte secret.
	ConnectionSecretLabel = "EXPORTER-liverelay-connection"
	// PSKIdentity is the identity in a resume's ClientHello. The ticket itself travels in STUN.
	PSKIdentity = "liverelay"
)

// Key is a STUN integrity key, a PSK or a secret from which those derive.
type Key = [32]byte

// HashToken returns the digest that binds tickets and restarts to a session token.
func HashToken(token string) [32]byte { return sha256.Sum256([]byte(token)) }

// DeriveResumeKeys returns the STUN key and the PSK for redeeming one epoch at one relay.
func DeriveResumeKeys(windowSecret Key, tokenHash [32]byte, epoch ids.Epoch, target ids.RelayID) (stunKey, psk Key) {
	return deriveKey(windowSecret, "resume stun", tokenHash, uint32(epoch), target),
		deriveKey(windowSecret, "resume psk", tokenHash, uint32(epoch), target)
}

// DeriveConnectionKey returns the STUN key of a connection after restart number counter. Counter 0
// ignores tokenHash, because the first check of a join precedes the token.
func DeriveConnectionKey(connectionSecret Key, tokenHash [32]byte, counter uint32) Key {
	if counter == 0 {
		tokenHash = [32]byte{}
	}
	return deriveKey(connectionSecret, "connection", tokenHash, counter, 0)
}

func deriveKey(secret Key, label string, tokenHash [32]byte, counter uint32, target ids.RelayID) Key {
	message := append(make([]byte, 0, 80), "liverelay 1 "...)
	message = append(append(message, label...), 0)
	message = append(message, tokenHash[:]...)
	message = binary.BigEndian.AppendUint32(message, counter)
	message = binary.BigEndian.AppendUint64(message, uint64(target))
	return mac.SumSHA256(secret, message)
}
