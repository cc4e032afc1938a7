package native

import (
	"bytes"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// maxReplyCopies limits the replies to the copies that arrived before the answer was ready.
const maxReplyCopies = 3

// firstPacketBudget has room for a padded reply, one full-sized media packet and keepalives.
const firstPacketBudget = udpio.MaxDatagramSize * 5 / 2

// attempt is the part of a connection that lasts from the first request to the client's Finished. It is
// also the reply cache for copies of that request.
type attempt struct {
	deadline        time.Time
	key             control.Key
	clientHello     []byte
	serverFlight    []byte
	unansweredCount int

	hello  control.HelloAssembler // Only for handshakeJoin.
	early  *earlyMedia            // Only for a handshakeJoin with an accepted pass.
	resume resumeAttempt          // Only for handshakeResume.
}

// beginAttempt creates the connection for a request that key has authenticated.
func (h *Handler) beginAttempt(
	now time.Time, request inboundRequest, key control.Key, kind shard.Kind, show string,
) *connection {
	c := &connection{
		handler:       h,
		server:        h.server,
		transaction:   request.Transaction,
		lastInputTime: now,
		consentTime:   now,
		attempt: &attempt{
			deadline: now.Add(handshakeTimeout), key: key, clientHello: bytes.Clone(request.DTLS), unansweredCount: 1,
		},
	}
	c.Initialize(h.shard, c, kind, show)
	c.creditPath(now, request)
	h.attempts[c.transaction] = c
	return c
}

// acceptsAttemptCopy reports whether request repeats the first request, and the viewer has sent nothing later.
func (c *connection) acceptsAttemptCopy(request inboundRequest, key control.Key) bool {
	if c.attempt == nil || c.binding.counter > 0 || c.budget.IsValidated() {
		return false
	}
	return c.attempt.key == key && bytes.Equal(c.attempt.clientHello, request.DTLS)
}

// handleAttemptCopy handles a request that has this connection's transaction ID and that key has authenticated.
func (c *connection) handleAttemptCopy(now time.Time, request inboundRequest, key control.Key) {
	if !c.acceptsAttemptCopy(request, key) {
		c.Shard().CountDrop(shard.DropReplay)
		return
	}
	if c.attempt.early != nil {
		c.handleEarlyCopy(now, request)
		return
	}
	if hasCapacity := c.recordInput(now); !hasCapacity {
		c.handler.sendResponse(request.path, &key, c.server.buildRefusal(c.Show, request.Transaction))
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
		response.Connection = c.connectionID
		response.DTLS = c.attempt.serverFlight
		response.Challenge = c.handler.computeChallenge(c.path, uint64(c.connectionID))
	}
	return response
}

// answerAttempt sends the server flight or the rejection.
func (c *connection) answerAttempt() { c.answerCopies(c.buildAnswer()) }

// answerCopies sends response once for each unanswered copy.
func (c *connection) answerCopies(response *control.Response) {
	for range min(c.attempt.unansweredCount, maxReplyCopies) {
		c.sendOnPath(&c.attempt.key, response)
	}
	c.attempt.unansweredCount = 0
}

// answerWithFirstPacket answers one copy at the full size, so that the answer shares a GSO send with the
// first media packet and a preempted thread cannot send one without the other. The rest of the budget
// stays for the other copies. See journal/crash-herd.md.
func (c *connection) answerWithFirstPacket(now time.Time) {
	reservedSize := c.budget.RemainingSize() - firstPacketBudget
	if reservedSize < 0 {
		return
	}
	response := c.buildAnswer()
	response.PaddedSize = udpio.MaxDatagramSize
	c.budget.Spend(reservedSize)
	c.sendOnPath(&c.attempt.key, response)
	c.pollMedia(now)
	c.budget.Grant(reservedSize)
	c.attempt.unansweredCount = min(c.attempt.unansweredCount, maxReplyCopies) - 1
}

// refuseAttempt answers a queued attempt with a retry-after, and keeps no state.
func (c *connection) refuseAttempt(now time.Time) {
	c.answerCopies(c.server.buildRefusal(c.Show, c.transaction))
	c.Close(now, control.StatusOK)
}
