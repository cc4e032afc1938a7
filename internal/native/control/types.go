package control

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net/netip"
)

// Version is the first byte of every request and response body.
const Version = 1

// Limits of the protocol, in bytes or items.
const (
	MaxShowNameSize = 64
	MaxTokenSize    = 4096
	// MinJoinSize is the smallest datagram for KindJoin and KindProbe. It keeps every reply within 3
	// times the request.
	MinJoinSize = 420
	// PaddedRequestSize is the size of a resume or restart. Each copy lets the relay send 3 packets before the
	// address is validated.
	PaddedRequestSize = 1200
	MaxAlternates     = 4
	MaxRelayAddresses = 2
	MaxPreviousRelays = 8
	// A viewer with fewer than MinTicketCount unused tickets requests more.
	MinTicketCount = 3
)

// SessionID is drawn at random by the relay that completes a join.
type SessionID [16]byte

func (s SessionID) String() string { return hex.EncodeToString(s[:]) }

// Epoch counts a session's connections. A join is epoch 0, and each ticket is for a later one.
type Epoch uint32

// ConnectionID names one epoch at one relay. It is even, and is the SSRC of the relay's SRTP stream.
// The viewer's SRTCP has the SSRC ConnectionID | 1. Its high byte is the shard selector.
type ConnectionID uint32

// GetShardSelector returns the byte by which a relay finds the shard that owns the connection.
func (c ConnectionID) GetShardSelector() byte { return byte(c >> 24) }

// TransactionID is a STUN transaction ID. Its first byte is the shard selector.
type TransactionID [12]byte

// NewTransactionID returns a random ID for a request on connection, which is 0 for a join, probe or resume.
func NewTransactionID(connection ConnectionID) TransactionID {
	var id TransactionID
	_, _ = rand.Read(id[:])
	if connection != 0 {
		id[0] = connection.GetShardSelector()
	}
	return id
}

// Challenge is the unpredictable value by which an address shows that it receives.
type Challenge [8]byte

// RelayID identifies a relay within its region, across restarts.
type RelayID uint64

// DeriveRelayID returns the ID of the relay with the given node name.
func DeriveRelayID(name string) RelayID {
	digest := sha256.Sum256([]byte(name))
	return RelayID(binary.BigEndian.Uint64(digest[:]))
}

// Relay tells a viewer how to reach a relay. Each address serves UDP and ICE-TCP.
type Relay struct {
	ID        RelayID          `json:"id,string"`
	Addresses []netip.AddrPort `json:"addresses"`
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

// SessionPrefixSize is the number of leading bytes of a SessionID that a rotation keeps.
const SessionPrefixSize = 8

// GetPrefix returns what identifies a viewer's session across rotations of its ID.
func (s SessionID) GetPrefix() [SessionPrefixSize]byte { return [SessionPrefixSize]byte(s[:]) }
