package relay

import (
	"errors"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/native/control"
)

const (
	// challengeThreshold is the number of a shard's unfinished joins from which a join must first echo an
	// address challenge. Real viewers stay below it: 3,000 joins/s for 200 ms, and 10% abandoned for 5 s.
	challengeThreshold = 2500
	maxUnfinishedJoins = 4 * challengeThreshold
	// A stateless challenge is valid for one to two intervals.
	challengeInterval = 10 * time.Second
	// nodeProofRetention is how long a relay refuses a used NodeProof, which has no expiry of its own.
	nodeProofRetention = 24 * time.Hour
)

// handleFirstContact handles a join or a probe. Its key is the viewer's own choice, and authorizes nothing.
func (s *shard) handleFirstContact(now time.Time, request inboundRequest) {
	if request.size < control.MinJoinSize || !request.VerifyIntegrity(request.ReplyKey) {
		s.countDrop(dropMalformed)
		return
	}
	var response *control.Response
	if request.Kind == control.KindJoin {
		response = s.handleJoin(now, request)
	} else if response = s.relay.buildRefusal(request.Show, request.Transaction); s.canAdmitResume(now, request.Show) {
		response.Status, response.RetryAfter = control.StatusOK, 0
	}
	if response != nil {
		s.sendResponse(request.path, &request.ReplyKey, response)
	}
}

// handleJoin returns the stateless answer, or nil if a connection answers.
func (s *shard) handleJoin(now time.Time, request inboundRequest) *control.Response {
	if connection := s.attempts[request.Transaction]; connection != nil {
		connection.handleAttemptCopy(now, request, request.ReplyKey)
		return nil
	}
	kind, queue := kindSDK, &s.joinQueue
	if len(request.NodeProof) == 16 && s.relay.options.Keyring.VerifyNodeMessage(request.Transaction[:], [16]byte(request.NodeProof)) {
		// A child relay serves many viewers, so it takes no slot and has the priority of a resume.
		kind, queue = kindChild, &s.resumeQueue
		if !queue.hasRoom(now, maxResumeQueueDelay) || !s.relay.redeemNodeProof(now, request.Transaction) {
			return s.relay.buildRefusal(request.Show, request.Transaction)
		}
	} else if refusal := s.checkJoinAdmission(now, request); refusal != nil {
		return refusal
	} else if challenge := s.checkJoinAddress(now, request); challenge != nil {
		return challenge
	}
	*queue = append(*queue, s.beginAttempt(now, request, request.ReplyKey, kind, request.Show))
	s.unfinishedJoinCount++
	return nil
}

// redeemNodeProof returns false if the proof of transaction has already started a handshake on this relay.
func (r *Relay) redeemNodeProof(now time.Time, transaction control.TransactionID) bool {
	key := string(transaction[:])
	// addEntry also fails when the table is full, which must not keep child relays out.
	return r.usedNodeProofs.addEntry(now, key, true, now.Add(nodeProofRetention)) || !r.usedNodeProofs.getValue(key)
}

// checkJoinAddress returns the challenge that the join must echo first, or nil.
func (s *shard) checkJoinAddress(now time.Time, request inboundRequest) *control.Response {
	if s.unfinishedJoinCount < challengeThreshold {
		return nil
	}
	scope := 1<<32 + uint64(now.UnixNano()/int64(challengeInterval)) // Above every connection ID.
	challenge := s.relay.computeChallenge(request.path, scope)
	if request.Challenge == challenge || request.Challenge == s.relay.computeChallenge(request.path, scope-1) {
		return nil
	}
	return &control.Response{Transaction: request.Transaction, Status: control.StatusChallenge, Challenge: challenge}
}

// acceptJoin does the public-key work of a queued join.
func (c *connection) acceptJoin(now time.Time) {
	dtls, flight, err := dtls13.AcceptFull(c.attempt.clientHello, c.shard.relay.options.Keyring.GetCertificate())
	if c.adoptHandshake(now, dtls, flight, err) {
		c.state = stateAwaitingHello
		c.answerAttempt()
		c.requestPoll()
	}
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
	feed, status := c.authorizeJoin(hello.Token)
	if status == control.StatusOK {
		c.shard.unfinishedJoinCount--
		c.shard.relay.metrics.joins[c.kind].Inc()
		c.startMedia(now, feed, hello.RTT, hello.Continuation)
	} else if status != control.StatusPending {
		c.reject(status)
	}
}

func (c *connection) authorizeJoin(token string) (*cascade.Feed, control.Status) {
	options := &c.shard.relay.options
	if c.kind == kindChild {
		feed, err := options.Cascade.AdmitChild(c.show, token)
		if err != nil {
			options.Logger.Debug("refused a child relay", "show", c.show, "address", c.path.Remote, "error", err)
			return nil, control.StatusUnauthorized
		}
		c.assignIdentity(auth.Identity{TokenHash: control.HashToken(token)})
		return feed, control.StatusOK
	}
	identity, err := options.Tokens.VerifyToken(token, c.show, auth.RoleViewer, options.GetWallTime())
	switch {
	case errors.Is(err, auth.ErrKeyPending):
		return nil, control.StatusPending
	case errors.Is(err, auth.ErrTokenExpired):
		return nil, control.StatusTokenExpired
	case err != nil:
		options.Logger.Debug("refused a token", "show", c.show, "address", c.path.Remote, "error", err)
		return nil, control.StatusUnauthorized
	}
	if status := options.GetAccessStatus(identity, c.show); status != control.StatusOK {
		return nil, status
	}
	if !options.Cascade.HasRoomForShow(c.show) || !c.acquireSlot() {
		return nil, control.StatusRetryAfter
	}
	c.assignIdentity(identity)
	return options.Cascade.Acquire(c.show), control.StatusOK
}
