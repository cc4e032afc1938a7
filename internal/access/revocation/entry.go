// Package revocation replicates the set of revoked tokens, subjects and shows to every node.
//
// Entries only accumulate until they expire, so lists merge in any order and need no leader. Every
// node keeps them on disk and long-polls its region's stores, and the stores also long-poll nodes of the
// other regions. Relays and gateways without a store quorum copy each other and the other regions.
package revocation

import (
	"fmt"
	"time"
)

// DefaultLifetime is how long an entry is kept unless the caller knows when the affected tokens expire.
const DefaultLifetime = 30 * 24 * time.Hour

// Kind is what an entry names.
type Kind string

// The kinds. A subject or a show is revoked for the tokens issued up to the entry's RevokedAt, and for
// tokens without an iat claim.
const (
	KindToken   Kind = "token"
	KindSubject Kind = "subject"
	KindShow    Kind = "show"
)

// Entry is one revocation. It holds no token text and no subject name.
type Entry struct {
	Kind Kind `json:"kind"`
	// Hash has 16 bytes: auth.HashClaim of the token ID, subject or show name.
	Hash []byte `json:"hash"`
	// RevokedAt and Expiry are Unix seconds.
	RevokedAt int64 `json:"revoked_at"`
	Expiry    int64 `json:"expiry"`
}

// NewEntry returns a revocation that is kept for at least lifetime. For a token's text, hash is the
// TokenIDHash of auth.ParseIdentity; for a token ID, subject or show it is auth.HashClaim.
func NewEntry(kind Kind, hash [16]byte, now time.Time, lifetime time.Duration) Entry {
	return Entry{Kind: kind, Hash: hash[:], RevokedAt: now.Unix(), Expiry: now.Add(lifetime).Unix()}
}

type entryKey struct {
	kind Kind
	hash [16]byte
}

func (e Entry) getKey() entryKey { return entryKey{e.Kind, [16]byte(e.Hash)} }

func (e Entry) validate() error {
	if e.Kind != KindToken && e.Kind != KindSubject && e.Kind != KindShow {
		return fmt.Errorf("revocation kind is %q, expected token, subject or show", e.Kind)
	}
	// The zero hash stands for an absent claim, and would match every token without it.
	if len(e.Hash) != 16 || [16]byte(e.Hash) == [16]byte{} {
		return fmt.Errorf("revocation of a %s needs the 16-byte hash of a non-empty value", e.Kind)
	}
	return nil
}
