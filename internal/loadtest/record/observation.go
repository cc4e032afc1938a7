package record

import (
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
)

// Observation is the evidence for the safety checks that one client's link and key log gave.
type Observation struct {
	// Host is the index into Run.Hosts of the machine whose clock gave the times. A merge sets it.
	Host int

	Keys      []KeyLog
	Tickets   []TicketWindow
	Flows     []*Flow
	Accepted  []AcceptedRun
	Approvals []Approval

	UnvalidatedPaths []*UnvalidatedPath
}

// KeyFingerprint is the start of the SHA-256 digest of an SRTP master key and salt.
type KeyFingerprint [16]byte

// KeyLog records one handshake for which the client derived keys.
type KeyLog struct {
	Time       time.Duration
	Relay      NodeIndex
	Connection control.ConnectionID
	// Session is zero if the client never learned it, as in a join that it did not finish.
	Session              ids.SessionID
	Epoch                ids.Epoch
	ClientKey, ServerKey KeyFingerprint
}

// TicketWindow records tickets that a viewer received.
type TicketWindow struct {
	// Time is when the viewer had them.
	Time                  time.Duration
	Session               ids.SessionID
	FirstEpoch, LastEpoch ids.Epoch
	StoreGeneration       uint64
	Expiry                time.Time
}

// Approval records that a relay answered a resume or a restart with StatusOK. It is captured before
// emulated loss, once per transaction and connection.
type Approval struct {
	Time       time.Duration
	Kind       AttemptKind
	Relay      NodeIndex
	Connection control.ConnectionID
	// Session and Epoch name the ticket of a resume.
	Session ids.SessionID
	Epoch   ids.Epoch
}

// AcceptedRun is a series of consecutive media packets that the client accepted under one key.
type AcceptedRun struct {
	// KeyIndex is an index into Observation.Keys.
	KeyIndex            int
	FirstTime, LastTime time.Duration
	PacketCount         int
}

// BadInput is one case of a bad_input entry.
type BadInput struct {
	Kind string
	// PassFlaw describes the pass of a bad_pass.
	PassFlaw string
	Time     time.Duration
	// ViewerID names the owner, whose session the case was built from.
	ViewerID int
	// Session and Epoch name the ticket or the connection that the case used.
	Session ids.SessionID
	Epoch   ids.Epoch
	// Requests is empty for late_old_epoch_media, and for a duplicate_request from the owner's address.
	// The owner's Observation shows their result.
	Requests []BadRequest
	// OwnerCheck is a correct resume with the same ticket, sent after a request that had to be
	// rejected. StatusSpent shows that the owner lost the ticket. It is nil for other cases.
	OwnerCheck *BadRequest
	// Observation covers the addresses from which the requests were sent.
	Observation
}

// BadRequest is one request of a BadInput, sent from a new address over a link without loss.
type BadRequest struct {
	Attempt
	// MediaPacketCount counts the SRTP packets that arrived at the address.
	MediaPacketCount int
}
