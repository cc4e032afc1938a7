package native

import (
	"encoding/binary"
	"time"

	"github.com/liverelay/liverelay/internal/access/addressproof"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// minRewindInterval exceeds the round trip of a slow link, so that a retransmission that crossed the
// first packets does not cause them to be sent again.
const minRewindInterval = 300 * time.Millisecond

// computeChallenge returns a value that only a receiver at path learns. scope is a connection ID or a
// time interval.
func (h *Handler) computeChallenge(path udpio.Path, scope uint64) control.Challenge {
	address := path.Remote.Addr().As16()
	input := append(h.challengeBuffer[:0], address[:]...)
	input = binary.BigEndian.AppendUint16(input, path.Remote.Port())
	input = binary.BigEndian.AppendUint32(input, path.Link)
	input = binary.BigEndian.AppendUint64(input, scope)
	h.challengeMAC.Reset()
	h.challengeMAC.Write(input)
	return control.Challenge(h.challengeMAC.Sum(h.challengeBuffer[:0]))
}

func (c *connection) Path() udpio.Path { return c.path }

// creditPath moves the connection to the request's source and adds the request to that path's budget.
func (c *connection) creditPath(now time.Time, request inboundRequest) (hasMoved bool) {
	c.Shard().ShortenWakeInterval(now)
	hasMoved = c.path != request.path
	if hasMoved {
		c.path = request.path
		c.budget = transport.AmplificationBudget{}
		c.pathChangeTime = now
		c.loan = pathLoan{}
		// A join's proofs matter only with a pass, so checkPass verifies them.
		if request.Kind != control.KindJoin {
			c.verifyProofs(request, addressproof.ResultAbsent)
		}
	}
	c.budget.RecordReceived(request.size)
	return hasMoved
}

// checkPath returns nil if a check comes from the validated path, or there is none and it echoes its own path's
// challenge.
func (c *connection) checkPath(request inboundRequest) *control.Response {
	if c.budget.IsValidated() {
		if request.path != c.path {
			return &control.Response{Status: control.StatusPathChanged}
		}
		return nil
	}
	challenge := c.handler.computeChallenge(request.path, uint64(c.connectionID))
	if request.Challenge != challenge {
		return &control.Response{Status: control.StatusChallenge, Challenge: challenge}
	}
	return nil
}

// sendOnPath drops a response that exceeds the budget. The viewer's retransmission adds to the budget.
func (c *connection) sendOnPath(key *control.Key, response *control.Response) {
	sentSize := c.handler.sendLimitedResponse(c.path, key, response, c.budget.RemainingSize())
	c.budget.Spend(sentSize)
}

func (c *connection) rewindMedia(now time.Time, continuation []byte, hasMoved bool) {
	if hasMoved || now.Sub(c.rewindTime) >= minRewindInterval {
		c.rewindTime = now
		c.sender.Restart(now, continuation)
	}
	c.borrowBudget(now)
	c.pollMedia(now)
	c.RequestPoll()
}

// handleRestart handles an authenticated restart. key belongs to request.Counter.
func (c *connection) handleRestart(now time.Time, request inboundRequest, key control.Key) {
	isCopy := request.Counter == c.binding.counter
	if c.state != stateOpen || request.Counter == c.binding.confirmedCounter || isCopy && request.path != c.path {
		c.Shard().CountDrop(shard.DropReplay)
		return
	}
	if hasCapacity := c.recordInput(now); !hasCapacity {
		c.handler.sendResponse(request.path, &key, c.server.buildRefusal(c.Show, request.Transaction))
		return
	}
	if !isCopy {
		c.binding.advanceCounter(request.Counter, key)
		c.consentTime = now
	}
	hasMoved := c.creditPath(now, request)
	if hasMoved {
		c.server.group.Metrics.Restarts.Inc()
	}
	c.sendOnPath(&key, &control.Response{
		Transaction: request.Transaction,
		Connection:  c.connectionID,
		Challenge:   c.handler.computeChallenge(c.path, uint64(c.connectionID)),
	})
	c.rewindMedia(now, request.Continuation, hasMoved)
}
