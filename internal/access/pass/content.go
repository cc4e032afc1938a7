package pass

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
)

// The offsets in a pass's content, which starts with the fingerprint of the token's signing key. Released players fix
// the size of a pass, so the fingerprints are short.
const (
	tokenFingerprintSize = 3

	tokenFingerprintOffset = 2
	remainderOffset        = tokenFingerprintOffset + tokenFingerprintSize
	lifetimeOffset         = remainderOffset + 3
	claimsOffset           = lifetimeOffset + 3
	contentSize            = claimsOffset + claimsSize

	// The offsets in the claims, which start with the token ID.
	subjectOffset  = 16
	issuedAtOffset = subjectOffset + 16
	networkOffset  = issuedAtOffset + 8
	claimsSize     = networkOffset + 8
)

const (
	// The remainder is a number of seconds with a 2-bit exponent of base 16. It is exact up to 48 days, and
	// rounded down by less than 4 parts per million above.
	mantissaBitCount = 22
	maxMantissa      = 1<<mantissaBitCount - 1
	bitsPerExponent  = 4
	maxRemainder     = maxMantissa << (3 * bitsPerExponent)

	// The lifetime is the number of seconds from the issue to the expiry, plus lifetimeBias. That allows 97 days.
	lifetimeBias = 1 << 23

	// ipv4Marker precedes an IPv4 address. As the start of a /64 it is multicast, which is never a source.
	ipv4Marker = 0xFFFF_FFFF
)

// tokenFingerprint is the start of Identity.TokenHash.
type tokenFingerprint [tokenFingerprintSize]byte

// shortenSigningKey returns 0 only for the zero key of an unbound pass.
func shortenSigningKey(key auth.KeyFingerprint) uint16 {
	if key == (auth.KeyFingerprint{}) {
		return 0
	}
	return max(binary.BigEndian.Uint16(key[:]), 1)
}

func (p *Pass) appendContent(output []byte) []byte {
	output = binary.BigEndian.AppendUint16(output, shortenSigningKey(p.SigningKey))
	output = append(output, p.Identity.TokenHash[:tokenFingerprintSize]...)
	output = appendUint24(output, encodeRemainder(p.Identity.ExpiresAt-p.Expiry.Unix()))
	output = appendUint24(output, min(max(p.Expiry.Unix()-p.IssueTime.Unix()+lifetimeBias, 0), 2*lifetimeBias-1))
	output = append(append(output, p.Identity.TokenIDHash[:]...), p.Identity.SubjectHash[:]...)
	return appendNetwork(binary.BigEndian.AppendUint64(output, p.Identity.EncodeIssuedAt()), p.Address)
}

// parseContent needs IssueTime. It returns false if the pass is bound to a key that is not among signingKeys.
func (p *Pass) parseContent(content []byte, signingKeys []auth.KeyFingerprint) (isAccepted bool) {
	p.tokenFingerprint = tokenFingerprint(content[tokenFingerprintOffset:])
	p.remainder = parseRemainder(content[remainderOffset:])
	p.Expiry = time.Unix(p.IssueTime.Unix()+parseUint24(content[lifetimeOffset:])-lifetimeBias, 0)
	p.parseClaims(content[claimsOffset:])
	shortKey := binary.BigEndian.Uint16(content)
	for _, key := range signingKeys {
		if shortenSigningKey(key) == shortKey {
			p.SigningKey = key
			return true
		}
	}
	return shortKey == 0
}

func (p *Pass) parseClaims(claims []byte) {
	p.Identity.TokenIDHash, p.Identity.SubjectHash = [16]byte(claims), [16]byte(claims[subjectOffset:])
	p.Identity.IssuedAt, p.Identity.IsHidden = auth.DecodeIssuedAt(binary.BigEndian.Uint64(claims[issuedAtOffset:]))
	p.Address = parseNetwork(claims[networkOffset:])
}

func parseRemainder(input []byte) int64 {
	encoded := parseUint24(input)
	return (encoded & maxMantissa) << (bitsPerExponent * (encoded >> mantissaBitCount))
}

func encodeRemainder(remainder int64) int64 {
	mantissa, exponent := min(max(remainder, 0), maxRemainder), int64(0)
	for ; mantissa > maxMantissa; exponent++ {
		mantissa >>= bitsPerExponent
	}
	return exponent<<mantissaBitCount | mantissa
}

func appendUint24(output []byte, value int64) []byte {
	return append(output, byte(value>>16), byte(value>>8), byte(value))
}

func parseUint24(input []byte) int64 {
	return int64(input[0])<<16 | int64(input[1])<<8 | int64(input[2])
}

func appendNetwork(output []byte, address netip.Addr) []byte {
	if address.Unmap().Is4() {
		return append(binary.BigEndian.AppendUint32(output, ipv4Marker), address.Unmap().AsSlice()...)
	}
	bytes := address.As16()
	return append(output, bytes[:8]...)
}

func parseNetwork(input []byte) netip.Addr {
	if binary.BigEndian.Uint32(input) == ipv4Marker {
		return netip.AddrFrom4([4]byte(input[4:]))
	}
	var bytes [16]byte
	copy(bytes[:], input)
	return netip.AddrFrom16(bytes)
}
