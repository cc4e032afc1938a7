package native

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/store"
)

// resumeAttempt is what a connection keeps of its resume request until the client's Finished.
type resumeAttempt struct {
	boundResume
	rtt            time.Duration
	continuation   []byte
	previousRelays []ids.RelayID
}

// handleResume runs the steps that precede public-key work: integrity and target, the reply cache,
// expiry and access, and admission. acceptResume then checks the PSK binder and calls the store. A
// request that fails before that call spends no ticket.
func (h *Handler) handleResume(now time.Time, request inboundRequest) {
	resume, isAuthentic := h.server.verifyResume(request)
	if !isAuthentic {
		h.shard.CountDrop(shard.DropAuthentication)
		return
	}
	if connection := h.attempts[request.Transaction]; connection != nil {
		connection.handleAttemptCopy(now, request, resume.key)
		return
	}
	tickets := &resume.tickets
	if refusal := h.refuseResume(now, request, tickets); refusal != nil {
		h.sendResponse(request.path, &resume.key, refusal)
		return
	}
	c := h.beginAttempt(now, request, resume.key, shard.KindSDK, tickets.Show)
	c.handshakeKind = handshakeResume
	c.ID = tickets.Session
	c.Epoch = request.Epoch
	c.Identity = tickets.Identity
	c.Expiry = tickets.SessionExpiry
	c.attempt.resume = resumeAttempt{resume, request.RTT, bytes.Clone(request.Continuation), request.PreviousRelays}
	if hasSlot := c.AcquireSlot(); !hasSlot {
		c.refuseAttempt(now)
		return
	}
	// Otherwise one ticket could occupy any number of slots and queue entries, ahead of all joins.
	h.server.usedTickets.Add(now, formatTicketKey(c.ID, c.Epoch), new(c.transaction), now.Add(ConsentTimeout))
	h.handshakes.Push(now, admission.PriorityResume, c)
}

func formatTicketKey(session ids.SessionID, epoch ids.Epoch) string {
	return string(binary.BigEndian.AppendUint32(session[:], uint32(epoch)))
}

// refuseResume returns nil if the relay admits a resume with one of tickets.
func (h *Handler) refuseResume(now time.Time, request inboundRequest, tickets *auth.TicketWindow) *control.Response {
	transaction := request.Transaction
	group := h.server.group
	status := group.Admission.Admit(admission.Request{
		Role:          admission.RoleViewer,
		Show:          tickets.Show,
		Identity:      &tickets.Identity,
		SessionExpiry: tickets.SessionExpiry,
		IsQueueFull:   h.handshakes.IsFull(now, admission.PriorityResume),
	})
	firstUse := h.server.usedTickets.Lookup(formatTicketKey(tickets.Session, request.Epoch))
	isUsed := firstUse != nil
	switch {
	case status != control.StatusOK && status != control.StatusRetryAfter:
		return &control.Response{Transaction: transaction, Status: status}
	case !group.GetWallTime().Before(tickets.Expiry) || isUsed && *firstUse != transaction:
		return &control.Response{Transaction: transaction, Status: control.StatusSpent}
	case status == control.StatusRetryAfter || isUsed:
		// A late copy of a closed resume must not get StatusSpent, which would make the viewer drop its other tickets.
		return h.server.buildRefusal(tickets.Show, transaction)
	default:
		return nil
	}
}

// acceptResume does the public-key work of a queued resume, and holds the server flight until the
// store answers.
func (c *connection) acceptResume(now time.Time) {
	dtls, flight, err := dtls13.AcceptPSK(c.attempt.clientHello, c.attempt.resume.psk[:])
	if err == nil {
		err = c.adoptHandshake(dtls, flight)
	}
	if err != nil {
		c.failHandshake(now)
		return
	}
	tickets := &c.attempt.resume.tickets
	nextWindow := c.planTickets()
	nextWindow.StoreGeneration = tickets.StoreGeneration
	request := store.RedeemRequest{
		Session:       c.ID,
		Epoch:         c.Epoch,
		Generation:    tickets.StoreGeneration,
		SessionExpiry: tickets.SessionExpiry,
		ThroughEpoch:  nextWindow.LastEpoch,
		Expiry:        nextWindow.Expiry,
	}
	c.server.options.Store.Redeem(request, func(err error) {
		c.Shard().PostTask(func(now time.Time) {
			if err == nil {
				c.tickets.stored = &nextWindow
			}
			c.finishResume(now, err)
		})
	})
}

func (c *connection) finishResume(now time.Time, redeemErr error) {
	resume := &c.attempt.resume
	switch {
	case redeemErr == nil:
		c.server.group.Metrics.Resumes.Inc()
		c.startMedia(now, c.server.group.Cascade.Acquire(c.Show), resume.rtt, resume.continuation)
		c.answerWithFirstPacket(now)
		c.announceEpoch(now, resume.previousRelays)
		c.server.options.OnResume(c.Descriptor)
	case errors.Is(redeemErr, store.ErrSpent):
		c.reject(control.StatusSpent)
	default:
		c.reject(control.StatusNoQuorum)
	}
	c.answerAttempt()
	if c.state == stateOpen {
		c.pollMedia(now) // The first packets follow the flight, however many sessions are due.
	}
}

// isUnfinishedResume reports whether the connection is a resume that still lacks a check with the client's Finished.
// Its path stays unvalidated, and it ends handshakeTimeout after its first request, whatever arrives meanwhile.
func (c *connection) isUnfinishedResume() bool {
	return c.handshakeKind == handshakeResume && c.attempt != nil
}

// confirmResume ends the attempt of an unfinished resume, and closes the session's earlier epochs.
func (c *connection) confirmResume(now time.Time, previousRelays []ids.RelayID) {
	c.attempt = nil
	c.announceEpoch(now, previousRelays)
}
