// Package store is a region's ticket store: three durable replicas without a leader, and the quorum
// client that relays use. A ticket counts as issued once two replicas have it on disk, and it is
// redeemed at most once.
//
// This package holds the interface. quorum.Quorum enforces the first promise (P1), and replica.Ledger the
// second (P2). Packages protocol and link are the messages and connections between them.
package store

import (
	"errors"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
)

// ReplicaCount is the number of replicas in a region. Any two form a quorum.
const ReplicaCount = 3

// DefaultTimeout is the deadline of a call, unless two replicas are still answering earlier ones.
const DefaultTimeout = 250 * time.Millisecond

var (
	// ErrNoQuorum reports that two replicas did not grant the call before its deadline.
	// A redemption that fails this way may still have spent its ticket.
	ErrNoQuorum = errors.New("ticket store has no quorum")
	// ErrSpent reports a ticket that is redeemed, superseded by a higher epoch, expired, never
	// issued, or of an older generation.
	ErrSpent = errors.New("ticket is spent")
)

// IssueRequest records that a session holds tickets up to ThroughEpoch, valid until Expiry.
type IssueRequest struct {
	Session      ids.SessionID
	ThroughEpoch ids.Epoch
	Expiry       time.Time // Whole seconds, equal to the expiry sealed in the tickets.
}

// RedeemRequest spends the ticket for Epoch, and issues the session's next window.
type RedeemRequest struct {
	Session       ids.SessionID
	Epoch         ids.Epoch
	Generation    uint64    // The store generation sealed in the ticket. The next window has the same one.
	SessionExpiry time.Time // Equal in all tickets of the session. The store retains the redemption until then.
	ThroughEpoch  ids.Epoch
	Expiry        time.Time // The expiry of the next window.
}

// TicketStore issues and redeems tickets. Its methods are safe for concurrent use and never block.
// done runs exactly once, within the store's deadline, on any goroutine including the caller's,
// and must not block.
type TicketStore interface {
	// Issue may wait about 10 ms to fill a batch. The tickets must name the returned generation.
	Issue(request IssueRequest, done func(generation uint64, err error))
	// Redeem succeeds at most once for each session epoch of a generation, and also spends all lower
	// epochs, including tickets issued later. It fails with ErrSpent or ErrNoQuorum. The caller checks
	// the ticket's own expiry.
	Redeem(request RedeemRequest, done func(err error))
}
