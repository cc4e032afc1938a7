package control

import (
	"crypto/rand"
	"net/netip"

	"github.com/liverelay/liverelay/internal/ids"
)

// Version is the first byte of every request and response body.
const Version = 1

// Limits of the protocol, in bytes or items.
const (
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

// ConnectionID names one epoch at one relay. It is even, and is the SSRC of the relay's SRTP stream.
// The viewer's SRTCP has the SSRC ConnectionID | 1. Its high byte is the shard selector.
type ConnectionID uint32

// GetShardSelector returns the byte by which a relay finds the shard that owns the connection.
func (c ConnectionID) GetShardSelector() byte { return byte(c >> 24) }

// TransactionID is a STUN transaction ID. Its first byte is the shard selector.
type TransactionID [12]byte

// TransactionPrefixSize is the part of a TransactionID that all copies of a request share. A check, restart or probe
// writes its send time into the rest, so that every answer gives an unambiguous round-trip sample.
const TransactionPrefixSize = 10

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

// Relay tells a viewer how to reach a relay. Each address serves UDP and ICE-TCP.
type Relay struct {
	ID        ids.RelayID      `json:"id,string"`
	Addresses []netip.AddrPort `json:"addresses"`
}
