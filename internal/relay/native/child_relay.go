package native

import (
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/relay/shard"
)

// This file serves child relays of version 0.1.0, which open one session for each show. Package children serves the
// others.

const (
	// releasedChildViewerCount stands for the audience of such a child, which reports none.
	releasedChildViewerCount = 10

	nodeProofSize = 16
	// nodeProofRetention is how long a relay refuses a used NodeProof, which has no expiry of its own.
	nodeProofRetention = 24 * time.Hour
)

// hasNodeProof reports whether a node of this deployment has sent the join.
func (s *Server) hasNodeProof(request inboundRequest) bool {
	return len(request.NodeProof) == nodeProofSize &&
		s.options.Keyring.VerifyNodeMessage(request.Transaction[:], [nodeProofSize]byte(request.NodeProof))
}

// redeemNodeProof returns false if the proof of transaction has already started a handshake on this relay.
func (s *Server) redeemNodeProof(now time.Time, transaction control.TransactionID) bool {
	key := string(transaction[:])
	isAdded := s.usedNodeProofs.Add(now, key, true, now.Add(nodeProofRetention))
	// Add also fails when the table is full, which must not keep child relays out.
	return isAdded || !s.usedNodeProofs.Lookup(key)
}

// handleChildJoin returns a refusal, or nil if a connection answers. A child relay serves many viewers, so it has the
// priority of a resume.
func (h *Handler) handleChildJoin(now time.Time, request inboundRequest) *control.Response {
	status := h.server.group.Admission.Admit(admission.Request{
		Role:        admission.RoleChildRelay,
		Show:        request.Show,
		IsQueueFull: h.handshakes.IsFull(now, admission.PriorityResume),
	})
	if status != control.StatusOK {
		return h.server.buildRefusal(request.Show, request.Transaction)
	}
	if isFirstUse := h.server.redeemNodeProof(now, request.Transaction); !isFirstUse {
		return h.server.buildRefusal(request.Show, request.Transaction)
	}
	h.enqueueJoin(now, request, shard.KindChildRelay, admission.PriorityResume)
	return nil
}

func (c *connection) authorizeChild(token string) (*cascade.Feed, control.Status) {
	group := c.server.group
	feed, err := group.Cascade.AdmitChild(c.Show, token)
	if err != nil {
		group.Logger.Debug("refused a child relay", "show", c.Show, "address", c.path.Remote, "error", err)
		return nil, control.StatusUnauthorized
	}
	feed.SetViewerCount(releasedChildViewerCount)
	c.AcquireSlot() // The slots of child relays are unlimited.
	c.AssignIdentity(auth.Identity{TokenHash: control.HashToken(token)})
	return feed, control.StatusOK
}
