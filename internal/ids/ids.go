// Package ids defines the identifiers that the wire formats, the store, gossip and credentials share.
package ids

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// Size limits, in bytes.
const (
	MaxShowNameSize = 64
	MaxTokenSize    = 4096
)

// SessionID is drawn at random by the relay that completes a join.
type SessionID [16]byte

func (s SessionID) String() string { return hex.EncodeToString(s[:]) }

// SessionPrefixSize is the number of leading bytes of a SessionID that a rotation keeps.
const SessionPrefixSize = 8

// GetPrefix returns what identifies a viewer's session across rotations of its ID.
func (s SessionID) GetPrefix() [SessionPrefixSize]byte { return [SessionPrefixSize]byte(s[:]) }

// Epoch counts a session's connections. A join is epoch 0, and each ticket is for a later one.
type Epoch uint32

// RelayID identifies a relay within its region, across restarts.
type RelayID uint64

// DeriveRelayID returns the ID of the relay with the given node name.
func DeriveRelayID(name string) RelayID {
	digest := sha256.Sum256([]byte(name))
	return RelayID(binary.BigEndian.Uint64(digest[:]))
}

// ValidateShowName checks that name has 1 to 64 ASCII letters, digits, '-', '_' or '.', and does not
// start with '.'.
func ValidateShowName(name string) error {
	if name == "" || len(name) > MaxShowNameSize {
		return fmt.Errorf("show name has %d bytes, expected 1 to %d", len(name), MaxShowNameSize)
	}
	for index, c := range name {
		isValid := c >= 'a' && c <= 'z' || c >= 'A' && c <= 'Z' || c >= '0' && c <= '9' || c == '-' || c == '_' || c == '.' && index > 0
		if !isValid {
			return fmt.Errorf("show name %q has %q at index %d, expected a letter, a digit, '-', '_' or a '.' that is not first", name, c, index)
		}
	}
	return nil
}
