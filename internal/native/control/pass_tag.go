package control

import (
	"crypto/hmac"

	"github.com/liverelay/liverelay/internal/crypto/mac"
)

// A join's MESSAGE-INTEGRITY has the reply key, which every relay can verify. The pass's secret signs a separate
// attribute, so that a relay that cannot use the pass still serves the join.
const (
	attributePassTag = 0xC0A1
	passTagSize      = 16
	// passTagStart skips the STUN type and length. The length depends on the padding behind the tag.
	passTagStart = 4
)

// computePassTag returns the tag of message, which ends before the tag's attribute.
func computePassTag(secret Key, message []byte) []byte {
	sum := mac.SumSHA256(secret, message[passTagStart:])
	return sum[:passTagSize]
}

// VerifyPassTag reports whether the holder of secret wrote the parsed request's transaction ID, body and
// ClientHello. The datagram must be unchanged since parsing.
func (r *Request) VerifyPassTag(secret Key) bool {
	return r.passTag.Value != nil && hmac.Equal(r.passTag.Value, computePassTag(secret, r.passTag.Preceding))
}
