package native

import (
	"errors"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/relay/shard"
)

const (
	// challengeThreshold is the number of a shard's unfinished joins from which a join must first echo an
	// address challenge. Real viewers stay below it: 3,000 joins/s for 200 ms, and 10% abandoned for 5 s.
	challengeThreshold = 2500
	maxUnfinishedJoins = 4 * challengeThreshold
	// A stateless challenge is valid for one to two intervals.
	challengeInterval = 10 * time.Second
	// firstIntervalScope puts the scopes of stateless challenges above every connection ID.
	firstIntervalScope = 1 << 32
)

// handleFirstContact handles a join or a probe. Its key is the viewer's own choice, and authorizes nothing.
func (h *Handler) handleFirstContact(now time.Time, request inboundRequest) {
	if request.size < control.MinJoinSize || !request.VerifyIntegrity(request.ReplyKey) {
		h.shard.CountDrop(shard.DropMalformed)
		return
	}
	var response *control.Response
	if request.Kind == control.KindProbe {
		response = h.answerProbe(now, request)
	} else {
		response = h.handleJoin(now, request)
	}
	if response != nil {
		h.sendResponse(request.path, &request.ReplyKey, response)
	}
}

// handleJoin returns the stateless answer, or nil if a connection answers.
func (h *Handler) handleJoin(now time.Time, request inboundRequest) *control.Response {
	if connection := h.attempts[request.Transaction]; connection != nil {
		connection.handleAttemptCopy(now, request, request.ReplyKey)
		return nil
	}
	if h.server.hasNodeProof(request) {
		return h.handleChildJoin(now, request)
	}
	if refusal := h.refuseOrRedirectJoin(now, request); refusal != nil {
		return refusal
	}
	if challenge := h.checkJoinAddress(now, request); challenge != nil {
		return challenge
	}
	h.enqueueJoin(now, request, shard.KindSDK, admission.PriorityJoin)
	return nil
}

func (h *Handler) enqueueJoin(now time.Time, request inboundRequest, kind shard.Kind, priority admission.Priority) {
	c := h.beginAttempt(now, request, request.ReplyKey, kind, request.Show)
	h.handshakes.Push(now, priority, c)
	h.addUnfinishedJoins(1)
	if kind == shard.KindSDK && request.RedirectCount == 0 && h.canDeferPlacement() {
		c.placement = newDeferredPlacement(now)
	}
	if kind == shard.KindSDK && request.Pass != nil {
		c.checkPass(request)
	}
}

func (h *Handler) addUnfinishedJoins(count int) {
	h.unfinishedJoinCount += count
	h.server.unfinishedJoinCount.Add(int64(count))
}

// checkJoinAddress returns the challenge that the join must echo first, or nil.
func (h *Handler) checkJoinAddress(now time.Time, request inboundRequest) *control.Response {
	if h.unfinishedJoinCount < challengeThreshold {
		return nil
	}
	scope := firstIntervalScope + uint64(now.UnixNano()/int64(challengeInterval))
	challenge := h.computeChallenge(request.path, scope)
	if request.Challenge == challenge || request.Challenge == h.computeChallenge(request.path, scope-1) {
		return nil
	}
	return &control.Response{Transaction: request.Transaction, Status: control.StatusChallenge, Challenge: challenge}
}

// acceptJoin does the public-key work of a queued join.
func (c *connection) acceptJoin(now time.Time) {
	dtls, flight, err := dtls13.AcceptFull(c.attempt.clientHello, c.server.options.Keyring.GetCertificate())
	if err == nil {
		err = c.adoptHandshake(dtls, flight)
	}
	if err != nil {
		c.failHandshake(now)
		return
	}
	if c.attempt.early != nil {
		c.startEarlyMedia(now)
	} else {
		c.state = stateAwaitingHello
		c.answerAttempt()
	}
	c.RequestPoll()
}

// handleHello handles one part of a join's Hello, and opens or rejects the connection after the last.
func (c *connection) handleHello(now time.Time, record []byte) {
	hello, err := c.attempt.hello.AddPart(record)
	if err != nil {
		c.reject(control.StatusUnauthorized)
	}
	if hello == nil {
		return
	}
	start := c.startSession
	if hello.IsPreparation {
		start = c.startPreparation
	}
	switch status := start(now, hello); status {
	case control.StatusOK:
		c.handler.addUnfinishedJoins(-1)
	case control.StatusPending: // The viewer repeats its Hello.
	default:
		c.reject(status)
	}
}

// startSession opens the connection, or returns why not.
func (c *connection) startSession(now time.Time, hello *control.Hello) control.Status {
	authorize := c.authorizeViewer
	if c.Kind == shard.KindChildRelay {
		authorize = c.authorizeChild
	}
	feed, status := authorize(hello.Token)
	if status == control.StatusOK {
		c.server.group.Metrics.Joins[c.Kind].Inc()
		c.startMedia(now, feed, hello.RTT, hello.Continuation)
	}
	return status
}

// admitToken verifies a viewer's token and its access to the show. It takes no slot.
func (c *connection) admitToken(token string) (auth.Identity, control.Status) {
	group := c.server.group
	identity, err := c.server.options.Tokens.VerifyToken(token, c.Show, auth.RoleViewer, group.GetWallTime())
	switch {
	case errors.Is(err, auth.ErrKeyPending):
		return identity, control.StatusPending
	case errors.Is(err, auth.ErrTokenExpired):
		return identity, control.StatusTokenExpired
	case err != nil:
		group.Logger.Debug("refused a token", "show", c.Show, "address", c.path.Remote, "error", err)
		return identity, control.StatusUnauthorized
	}
	status := group.Admission.Admit(admission.Request{Role: admission.RoleViewer, Show: c.Show, Identity: &identity})
	return identity, status
}

func (c *connection) authorizeViewer(token string) (*cascade.Feed, control.Status) {
	identity, status := c.admitToken(token)
	if status != control.StatusOK {
		return nil, status
	}
	if hasSlot := c.AcquireSlot(); !hasSlot {
		return nil, control.StatusRetryAfter
	}
	c.AssignIdentity(identity)
	return c.server.group.Cascade.Acquire(c.Show), control.StatusOK
}
