package native

import (
	"bytes"
	"errors"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/pass"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/transport"
)

// Early media is the SRTP that follows the server flight of a join with a pass. The request can be a replay, so
// the connection stays unfinished: it has no slot, session or ticket, its feedback is ignored, and it sends only
// within the path's budget. See journal/passes.md.

// flightRepeatInterval spaces the server flights among early media, so that one burst of loss does not take all.
const flightRepeatInterval = 40 * time.Millisecond

// passCheckInterval is the time between two checks of an unfinished join's revocations. The shard checks only sessions.
const passCheckInterval = 250 * time.Millisecond

// earlyMedia is what a join with an accepted pass keeps until its Hello.
type earlyMedia struct {
	continuation []byte
	// identity is that of the pass, and checkTime is when its revocations were last checked.
	identity  auth.Identity
	checkTime time.Time
	// flightTime is when the server flight was last sent.
	flightTime       time.Time
	isFlightRepeated bool
}

// checkPass prepares early media if the join's first request has a usable pass. Otherwise the join continues as one
// without a pass.
func (c *connection) checkPass(request inboundRequest) {
	opened, result := c.server.verifyPass(request)
	c.server.metrics.passResults[result].Inc()
	if result != pass.ResultAccepted {
		return
	}
	c.attempt.early = &earlyMedia{continuation: bytes.Clone(request.Continuation), identity: opened.Identity}
	c.verifyProofs(request, opened.VerifyAddress(request.path.Remote.Addr(), c.server.group.GetWallTime()))
}

func (s *Server) verifyPass(request inboundRequest) (pass.Pass, pass.Result) {
	opened, secret, err := pass.Open(s.options.Keyring, request.Pass, request.Show, s.group.GetWallTime())
	if errors.Is(err, pass.ErrExpired) {
		return opened, pass.ResultExpired
	}
	if err != nil || !request.VerifyPassTag(secret) {
		return opened, pass.ResultInvalid
	}
	controller := s.group.Admission
	if controller.CheckAccess(opened.Identity, request.Show, time.Time{}) != control.StatusOK {
		return opened, pass.ResultRevoked
	}
	// A picture that is followed by a refusal would be worse than the refusal alone.
	if int(s.unfinishedJoinCount.Load()) > controller.Slots(admission.RoleViewer).FreeCount() {
		return opened, pass.ResultNoRoom
	}
	return opened, pass.ResultAccepted
}

// startEarlyMedia sends the server flight twice, and the first media behind it.
func (c *connection) startEarlyMedia(now time.Time) {
	c.state = stateSendingEarly
	c.attempt.early.checkTime = now
	c.AttachFeed(c.server.group.Cascade.AcquireForJoin(c.Show))
	c.startSender(now, 0, c.attempt.early.continuation)
	c.sendFlight(now)
	c.sendFlight(now)
	c.pollMedia(now)
}

func (c *connection) sendFlight(now time.Time) {
	c.attempt.early.flightTime = now
	c.sendOnPath(&c.attempt.key, c.buildAnswer())
}

// handleEarlyCopy handles a copy of a request with an accepted pass. Unlike other copies it moves nothing, or a
// replay from another address would divert the viewer's keyframe.
func (c *connection) handleEarlyCopy(now time.Time, request inboundRequest) {
	isOnPath := request.path == c.path
	if isOnPath {
		c.budget.RecordReceived(request.size)
	}
	switch {
	case c.state != stateSendingEarly:
	case isOnPath:
		if now.Sub(c.attempt.early.flightTime) >= flightRepeatInterval {
			c.attempt.early.isFlightRepeated = true
			c.sendFlight(now)
		}
		c.borrowBudget(now)
		c.RequestPoll()
	default:
		answer := c.buildAnswer()
		answer.Challenge = c.handler.computeChallenge(request.path, uint64(c.connectionID))
		c.handler.sendLimitedResponse(request.path, &c.attempt.key, answer, transport.AmplificationFactor*request.size)
	}
}

// handlePadding verifies no integrity, because a join's key is public: any bytes from the path earn their budget.
func (h *Handler) handlePadding(request inboundRequest) {
	c := h.attempts[request.Transaction]
	if c == nil || c.attempt == nil || c.attempt.early == nil || request.path != c.path {
		return
	}
	c.budget.RecordReceived(request.size)
	if c.state == stateSendingEarly && c.loan.state != loanOutstanding {
		c.RequestPoll()
	}
}

func (c *connection) pollEarlyMedia(now time.Time) time.Time {
	// A validated path has no limit, so further media waits for the token.
	if c.budget.IsValidated() {
		return time.Time{}
	}
	early := c.attempt.early
	if now.Sub(early.checkTime) >= passCheckInterval {
		early.checkTime = now
		status := c.server.group.Admission.CheckAccess(early.identity, c.Show, time.Time{})
		if status != control.StatusOK {
			c.reject(status)
			return time.Time{}
		}
	}
	repeatTime := early.flightTime.Add(flightRepeatInterval)
	switch {
	case early.isFlightRepeated:
	case now.Before(repeatTime):
		return transport.PickEarlier(c.pollMedia(now), repeatTime)
	default:
		// The budget may not cover this one, so it must not suppress the answer to the next copy.
		early.isFlightRepeated = true
		c.sendOnPath(&c.attempt.key, c.buildAnswer())
	}
	return c.pollMedia(now)
}
