package relay

import (
	"bytes"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// maxReplyCopies limits the replies to the copies that arrived before the answer was ready.
const maxReplyCopies = 3

// firstPacketBudget has room for a padded reply, one full-sized media packet and keepalives.
const firstPacketBudget = udpio.MaxDatagramSize * 5 / 2

// attempt is the part of a connection that lasts from the first request to the client's Finished. It is
// also the reply cache for copies of that request.
type attempt struct {
	arrivalTime     time.Time
	key             control.Key
	clientHello     []byte
	serverFlight    []byte
	unansweredCount int

	hello control.HelloAssembler // Join.

	// Resume.
	psk            control.Key
	tickets        auth.TicketWindow
	rtt            time.Duration
	continuation   []byte
	previousRelays []control.RelayID
}

// beginAttempt creates the connection for a request that key has authenticated.
func (s *shard) beginAttempt(now time.Time, request inboundRequest, key control.Key, kind sessionKind, show string) *connection {
	c := &connection{
		transaction: request.Transaction, lastInputTime: now, consentTime: now,
		attempt: &attempt{arrivalTime: now, key: key, clientHello: bytes.Clone(request.DTLS), unansweredCount: 1},
	}
	c.initialize(s, c, kind, show)
	c.creditPath(now, request)
	s.attempts[c.transaction] = c
	return c
}

// handleAttemptCopy handles a request that has this connection's transaction ID and that key has authenticated.
func (c *connection) handleAttemptCopy(now time.Time, request inboundRequest, key control.Key) {
	if c.attempt == nil || c.counter > 0 || c.isPathValidated() || c.attempt.key != key || !bytes.Equal(c.attempt.clientHello, request.DTLS) {
		c.shard.countDrop(dropReplay)
		return
	}
	if !c.recordInput(now) {
		c.shard.sendResponse(request.path, &key, c.shard.relay.buildRefusal(c.show, request.Transaction))
		return
	}
	hasMoved := c.creditPath(now, request)
	if hasMoved {
		c.attempt.unansweredCount = 0 // The earlier copies added to the budget of another address.
	}
	c.attempt.unansweredCount++
	if c.state == stateQueued {
		return
	}
	c.answerAttempt()
	if c.state == stateOpen {
		c.rewindMedia(now, request.Continuation, hasMoved)
	}
}

// buildAnswer returns the server flight or the rejection.
func (c *connection) buildAnswer() *control.Response {
	response := &control.Response{Transaction: c.transaction, Status: c.rejection}
	if c.state != stateRejected {
		response.Connection, response.DTLS = c.connectionID, c.attempt.serverFlight
		response.Challenge = c.shard.relay.computeChallenge(c.path, uint64(c.connectionID))
	}
	return response
}

// answerAttempt sends the answer once for each unanswered copy.
func (c *connection) answerAttempt() {
	response := c.buildAnswer()
	for range min(c.attempt.unansweredCount, maxReplyCopies) {
		c.sendOnPath(&c.attempt.key, response)
	}
	c.attempt.unansweredCount = 0
}

// answerWithFirstPacket answers one copy at the full size, so that the answer shares a GSO send with the
// first media packet and a preempted thread cannot send one without the other. The rest of the budget
// stays for the other copies. See journal/crash-herd.md.
func (c *connection) answerWithFirstPacket(now time.Time) {
	remainingBudget := c.budget - firstPacketBudget
	if remainingBudget < 0 {
		return
	}
	response := c.buildAnswer()
	response.PaddedSize, c.budget = udpio.MaxDatagramSize, firstPacketBudget
	c.sendOnPath(&c.attempt.key, response)
	c.pollMedia(now)
	c.budget += remainingBudget
	c.attempt.unansweredCount = min(c.attempt.unansweredCount, maxReplyCopies) - 1
}

// refuseAttempt answers a queued attempt with a retry-after, and keeps no state.
func (c *connection) refuseAttempt(now time.Time) {
	response := c.shard.relay.buildRefusal(c.show, c.transaction)
	for range min(c.attempt.unansweredCount, maxReplyCopies) {
		c.sendOnPath(&c.attempt.key, response)
	}
	c.close(now, control.StatusOK)
}
