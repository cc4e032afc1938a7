package native

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/sender"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// firstPacketBudget covers a padded reply, one full-sized media packet and keepalives.
const firstPacketBudget = udpio.MaxDatagramSize * 5 / 2

// resumeAttempt is what a connection keeps of its resume request until the client's Finished.
type resumeAttempt struct {
	boundResume
	rtt            time.Duration
	continuation   []byte
	previousRelays []ids.RelayID
	condition      control.ResumeCondition
	arrivalTime    time.Time
}

// handleResume runs the steps that precede public-key work: the reply cache, integrity and target,
// expiry and access, and admission. RunHandshakes then checks the PSK binder, and acceptResume calls
// the store. A request that fails before that call spends no ticket.
func (h *Handler) handleResume(now time.Time, request inboundRequest) {
	if c := h.attempts[request.Transaction]; c != nil {
		switch {
		case !c.handshake.isUnfinishedResume():
			h.shard.CountDrop(shard.DropReplay)
		case !request.VerifyIntegrity(c.handshake.key):
			h.shard.CountDrop(shard.DropAuthentication)
		default:
			c.handleAttemptCopy(now, request, c.handshake.key)
		}
		return
	}
	resume, isAuthentic := h.server.verifyResume(request)
	if !isAuthentic {
		h.shard.CountDrop(shard.DropAuthentication)
		return
	}
	tickets := &resume.tickets
	if refusal := h.refuseResume(now, request, tickets); refusal != nil {
		h.sendResponse(request.path, &resume.key, refusal)
		return
	}
	c := h.addConnection(now, handshakeResume, request, resume.key, tickets.Show)
	c.session.ID = tickets.Session
	c.session.Epoch = request.Epoch
	c.session.Identity = tickets.Identity
	c.session.Expiry = tickets.SessionExpiry
	c.handshake.resume = &resumeAttempt{
		resume, request.RTT, bytes.Clone(request.Continuation), request.PreviousRelays, request.Condition, now,
	}
	c.handshake.offer.PSK = c.handshake.resume.psk[:]
	if hasSlot := c.session.AcquireSlot(); !hasSlot {
		c.refuseAttempt(now)
		return
	}
	// Otherwise one ticket could occupy any number of slots and queue entries, ahead of all joins.
	ticketKey := formatTicketKey(tickets.Session, request.Epoch)
	h.server.usedTickets.Add(now, ticketKey, new(request.Transaction), now.Add(ConsentTimeout))
	if request.Condition.IsSet() {
		c.handshake.state = handshakeHeld
		c.session.RequestPoll()
		return
	}
	h.handshakes.Push(now, admission.PriorityResume, c)
}

func formatTicketKey(session ids.SessionID, epoch ids.Epoch) string {
	return string(binary.BigEndian.AppendUint32(session[:], uint32(epoch)))
}

// refuseResume returns nil if the relay admits a resume with one of tickets.
func (h *Handler) refuseResume(now time.Time, request inboundRequest, tickets *auth.TicketWindow) *control.Response {
	transaction := request.Transaction
	group := h.server.group
	if status := group.FindCloseReason(shard.FormatSessionKey(tickets.Session)).Status; status != control.StatusOK {
		return &control.Response{Transaction: transaction, Status: status}
	}
	status := group.Admission.Admit(admission.Request{
		Role:          admission.RoleViewer,
		Need:          admission.NeedResume,
		Show:          tickets.Show,
		Identity:      &tickets.Identity,
		SessionExpiry: tickets.SessionExpiry,
		IsQueueFull:   h.isQueueFull(now, admission.PriorityResume),
	})
	firstUse := h.server.usedTickets.Lookup(formatTicketKey(tickets.Session, request.Epoch))
	isUsed := firstUse != nil
	switch {
	case status != control.StatusOK && status != control.StatusRetryAfter:
		return &control.Response{Transaction: transaction, Status: status}
	case !group.GetWallTime().Before(tickets.Expiry) || isUsed && *firstUse != transaction:
		return &control.Response{Transaction: transaction, Status: control.StatusSpent}
	case status == control.StatusRetryAfter || h.server.isPostponed(tickets.Identity.GetLimitedSubject(tickets.Show), tickets.Show):
		return h.server.buildRefusal(tickets.Show, transaction)
	case isUsed:
		// A late copy of a closed resume must not get StatusSpent, which would make the viewer drop its other tickets.
		group.Admission.CountRefusal(availability.ReasonTicketInUse)
		return h.server.buildRefusal(tickets.Show, transaction)
	default:
		return nil
	}
}

// acceptResume redeems the ticket of a queued resume, and holds the server flight until the store answers.
func (c *connection) acceptResume() {
	tickets := &c.handshake.resume.tickets
	nextWindow := c.session.planTickets()
	nextWindow.StoreGeneration = tickets.StoreGeneration
	request := store.RedeemRequest{
		Session:       c.session.ID,
		Epoch:         c.session.Epoch,
		Generation:    tickets.StoreGeneration,
		SessionExpiry: tickets.SessionExpiry,
		ThroughEpoch:  nextWindow.LastEpoch,
		Expiry:        nextWindow.Expiry,
	}
	c.handler.server.redeemTicket(request, func(err error) {
		c.handler.shard.PostTask(func(now time.Time) {
			if err == nil {
				c.session.tickets.stored = &nextWindow
			}
			c.finishResume(now, err)
		})
	})
}

func (c *connection) finishResume(now time.Time, redeemErr error) {
	resume := c.handshake.resume
	switch {
	case redeemErr == nil:
		c.handler.server.group.Metrics.Resumes.Inc()
		c.handshake.state = handshakeAnswered
		c.session.startPlaying()
		c.startSender(now, resume.rtt, resume.continuation)
		c.answerWithFirstPacket(now)
		c.session.announceEpoch(now, epochRedeemed, resume.previousRelays)
		backlog := sender.EstimateBacklog(c.session.Feed().Stream, resume.continuation)
		c.handler.server.options.OnResume(c.session.Descriptor, backlog)
	case errors.Is(redeemErr, errEvicted):
		c.reject(control.StatusSessionLimit)
	case errors.Is(redeemErr, store.ErrSpent):
		c.reject(control.StatusSpent)
	default:
		c.reject(control.StatusNoQuorum)
	}
	c.handshake.answerCopies(&c.path, c.handshake.buildAnswer(c.path.challenge()))
	if c.session.isOpen() {
		c.pollMedia(now) // The first packets follow the flight, however many sessions are due.
	}
}

// answerWithFirstPacket answers one copy at the full size, so that the answer shares a GSO send with the
// first media packet and a preempted thread cannot send one without the other. The rest of the budget
// stays for the other copies. See journal/crash-herd.md.
func (c *connection) answerWithFirstPacket(now time.Time) {
	if c.path.budget.RemainingSize() < firstPacketBudget {
		return
	}
	response := c.handshake.buildAnswer(c.path.challenge())
	response.PaddedSize = udpio.MaxDatagramSize
	reservedSize := c.path.budget.ReduceTo(firstPacketBudget)
	c.path.sendResponse(&c.handshake.key, response)
	c.pollMedia(now)
	c.path.budget.Grant(reservedSize)
	c.handshake.unansweredCount = min(c.handshake.unansweredCount, maxReplyCopies) - 1
}
