// Package native serves the SDK's protocol to viewers.
//
//   - tickets.go issues a ticket only after a store quorum has it (P1).
//   - resume.go starts a resumed epoch only after the store has redeemed its ticket (P2), in one round trip (P6).
//   - srtp_keys.go gives each connection its own SRTP keys (P3).
//   - epoch_ownership.go ends a session's earlier epochs (P4), which epoch_registry.go finds at other relays.
//   - token_binding.go accepts a restart or a resume only under a key that derives from the session token (P5).
package native

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"hash"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/support/expiring"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// Options configures a Server. relay.Options describes the fields.
type Options struct {
	TicketLifetime time.Duration
	Keyring        *auth.Keyring
	Tokens         *auth.TokenVerifier
	Store          store.TicketStore
	Members        cascade.Membership
	// OnResume runs on a shard when a resume has opened there, and gets backlog from the cache, or when restarts have
	// repeated that much media. It must not block.
	OnResume func(session shard.Descriptor, backlog time.Duration)
	// IsPostponed, if set, reports whether the session limit refuses the subject's joins and resumes of show for now.
	IsPostponed func(subject [16]byte, show string) bool

	MaxSessionsPerSubject int
}

// Server is what the Handlers of all shards share. It is safe for concurrent use.
type Server struct {
	options         Options
	group           *shard.Group
	challengeSecret [32]byte
	metrics         *metrics
	credits         *creditIssuer
	ownership       *epochOwnership
	liveness        *livenessMonitor
	// grantedAddresses is control.Grant.RelayAddresses.
	grantedAddresses []netip.AddrPort
	// usedTickets holds the transaction of each resume that this relay has admitted lately, by formatTicketKey.
	usedTickets expiring.Table[*control.TransactionID]
	// endedConnections is indexed by formatConnectionKey.
	endedConnections expiring.Table[endedConnection]
	// passQuota counts the unfinished joins of each pass. The other two count by subject and show.
	passQuota, earlyMediaQuota, preparationQuota keyframeQuota
	// unfinishedJoinCount is the sum over the Handlers.
	unfinishedJoinCount atomic.Int64
}

// NewServer returns the Server for the shards of group.
func NewServer(group *shard.Group, options Options) *Server {
	server := &Server{
		options:   options,
		group:     group,
		metrics:   newMetrics(group.Registerer),
		credits:   newCreditIssuer(group.Registerer),
		ownership: newEpochOwnership(group, options.Members),
		liveness:  newLivenessMonitor(group.RelayID, options.Members),
	}
	if addresses := options.Members.GetSelf().MediaAddresses; len(addresses) > 1 {
		server.grantedAddresses = addresses
	}
	options.Members.HandleMessages(membership.KindPlaybackCorrection, server.handleCorrection)
	rand.Read(server.challengeSecret[:])
	return server
}

// Handler holds the connections of one shard, and implements shard.Handler.
type Handler struct {
	server *Server
	shard  *shard.Shard
	// connections has every connection from its server flight on, and attempts from its first request.
	connections map[control.ConnectionID]*connection
	attempts    map[control.TransactionID]*connection

	closedConnections map[control.ConnectionID]closedConnection
	// leaveTransaction is that of the latest Leave. Its second copy needs no answer either.
	leaveTransaction control.TransactionID

	handshakes admission.HandshakeQueue[*connection]
	dtls       dtls13.Server
	refusals   recentRefusals
	// unfinishedJoinCount counts the joins that are queued or wait for their token.
	unfinishedJoinCount int
	// cancellations wait for their retry, oldest first.
	cancellations []ticketCancellation
	// request is reused for parsing, and responseBuffer for encoding.
	request        control.Request
	responseBuffer [udpio.MaxDatagramSize]byte
	// challengeMAC has the key challengeSecret. challengeBuffer holds its input and then its output.
	challengeMAC    hash.Hash
	challengeBuffer [sha256.Size]byte
}

// NewHandler returns the Handler for owner.
func (s *Server) NewHandler(owner *shard.Shard) *Handler {
	return &Handler{
		server:       s,
		shard:        owner,
		challengeMAC: hmac.New(sha256.New, s.challengeSecret[:]),
		connections:  map[control.ConnectionID]*connection{},
		attempts:     map[control.TransactionID]*connection{},

		closedConnections: map[control.ConnectionID]closedConnection{},
	}
}

// RunMaintenance implements shard.Handler.
func (h *Handler) RunMaintenance(now time.Time) {
	h.handshakes.DecayOverload(h.shard.GetIdleDuration())
	h.retryCancellations(now)
	h.expireClosedConnections(now)
	h.server.liveness.expireRecords(now)
	h.server.liveness.recordOwnLag(h.server.group.Lag.GetLag(now))
	h.server.ownership.registry.expireRecords(now)
	ownership := h.server.ownership
	ownership.ended.repeatReports(now, ownership.members.GetSnapshot(), h.server.group.SessionLifetime, ownership.sendReport)
}

// IsIdle implements shard.Handler.
func (h *Handler) IsIdle() bool {
	return len(h.connections) == 0 && len(h.attempts) == 0 && h.handshakes.Len() == 0 && h.unfinishedJoinCount == 0 &&
		len(h.cancellations) == 0 && len(h.closedConnections) == 0
}
