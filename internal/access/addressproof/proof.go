// Package addressproof lets a relay send about one keyframe to an address before that address has echoed its
// challenge. A Proof shows that the viewer recently received packets in that network, and a Ledger bounds what
// a replayed or spoofed proof can reflect.
package addressproof

import (
	"crypto/hmac"
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/crypto/mac"
)

const (
	// Lifetime is the greatest age of a valid proof.
	Lifetime = 10 * time.Minute
	// maxClockSkew is how far the issuer's clock may be ahead of the verifier's.
	maxClockSkew = time.Minute

	// Size is the size of a proof: the version (1), the issue time in Unix seconds (4) and a truncated HMAC (11).
	Size       = 16
	headerSize = 5
	version    = 1
)

// Proof is valid at every relay of a region, for every show. The zero value is no proof.
type Proof = [Size]byte

// Result is the outcome of Verify, and a metric's label.
type Result string

// The results.
const (
	ResultMatch   Result = "match"
	ResultAbsent  Result = "absent"
	ResultExpired Result = "expired"
	// ResultMismatch is a proof of another network or region, or a damaged one.
	ResultMismatch Result = "mismatch"
)

// NetworkOf returns what a proof names: an IPv4 address, or the /64 of an IPv6 address.
func NetworkOf(address netip.Addr) netip.Addr {
	if address.Unmap().Is4() {
		return address.Unmap()
	}
	return netip.PrefixFrom(address, 64).Masked().Addr()
}

// Issue returns a proof for address, which the caller has validated.
func Issue(keyring *auth.Keyring, address netip.Addr, wallTime time.Time) Proof {
	return computeProof(keyring.DerivedKeys(auth.PurposeAddressProof)[0], address, uint32(wallTime.Unix()))
}

// Verify checks that proof names the network of source.
func Verify(keyring *auth.Keyring, proof Proof, source netip.Addr, wallTime time.Time) Result {
	if proof == (Proof{}) {
		return ResultAbsent
	}
	issueTime := binary.BigEndian.Uint32(proof[1:headerSize])
	if !IsRecent(time.Unix(int64(issueTime), 0), wallTime) {
		return ResultExpired
	}
	for _, key := range keyring.DerivedKeys(auth.PurposeAddressProof) {
		if expected := computeProof(key, source, issueTime); hmac.Equal(proof[:], expected[:]) {
			return ResultMatch
		}
	}
	return ResultMismatch
}

// IsRecent reports whether an address that was seen at issueTime still counts as proven.
func IsRecent(issueTime, wallTime time.Time) bool {
	age := wallTime.Sub(issueTime)
	return age <= Lifetime && age >= -maxClockSkew
}

func computeProof(key []byte, address netip.Addr, issueTime uint32) Proof {
	message := binary.BigEndian.AppendUint32(append(make([]byte, 0, headerSize+16), version), issueTime)
	network := NetworkOf(address).As16()
	sum := mac.SumSHA256([mac.KeySize]byte(key), append(message, network[:]...))
	return Proof(append(message, sum[:Size-headerSize]...))
}
