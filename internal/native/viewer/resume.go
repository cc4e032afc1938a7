package viewer

import (
	"time"

	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
)

const (
	maxPendingResumes = 3
	// paddedCopyCount copies let the relay send about 10 KB, more than one frame, in its first flight.
	paddedCopyCount = 3
	// A resume has one copy per rttPerResumeCopy, so that the first flight lasts until the path is validated.
	rttPerResumeCopy   = 35 * time.Millisecond
	maxResumeCopyCount = 8
	// resumeTimeout is how long resumes may stay unanswered on a working link.
	resumeTimeout = time.Second
	// maxAnswerDelay is how long even a slow relay may take to answer a request.
	maxAnswerDelay = 3 * time.Second
)

func isResume(t *transaction) bool { return t.request.Kind == control.KindResume }

func isPendingResume(t *transaction) bool { return isResume(t) && t.state == transactionAwaited }

func isSpeculativeResume(t *transaction) bool { return t.state == transactionSpeculative }

// isAwaitedResume leaves out the pending resumes of an earlier recovery, which limitLifetimes has given an expiry.
func isAwaitedResume(t *transaction) bool { return isPendingResume(t) && t.expiry.IsZero() }

// resumer redeems tickets. Its resumes can outlast the recovery that started them.
type resumer struct {
	engine *Engine
}

func (r *resumer) isActive() bool { return r.engine.transactions.find(isResume) != nil }

// listOffers returns the unanswered resumes with the ticket of epoch.
func (r *resumer) listOffers(epoch ids.Epoch) (offers []*transaction) {
	for _, t := range r.engine.transactions.pending {
		if isResume(t) && !t.state.isAnswered() && t.request.Epoch == epoch {
			offers = append(offers, t)
		}
	}
	return offers
}

// start spends the next ticket, which must exist, at relay.
func (r *resumer) start(now time.Time, relay target) {
	r.engine.transactions.start(now, r.makeResume(relay))
}

func (r *resumer) makeResume(relay target) *transaction {
	e := r.engine
	use := ticketExclusive
	if e.session.isTicketShared {
		use = ticketShared
	}
	ticket, _ := e.TakeTicket()
	key, psk := control.DeriveResumeKeys(ticket.Secret, e.session.tokenHash, ticket.Epoch, relay.id)
	handshake := dtls13.NewClient(psk[:])
	path := e.network.makePath(relay.address, e.network.useTCP)
	t := &transaction{
		request: control.Request{
			Kind: control.KindResume, DTLS: handshake.GetHello(), SealedTickets: ticket.Sealed, Epoch: ticket.Epoch,
			Target: relay.id, RTT: e.network.measuredRTT, AddressProofs: e.proofs.list,
		},
		key: key, subject: Event{Path: path, Session: ticket.Session, Epoch: ticket.Epoch}, region: relay.region,
		handshake: handshake, ticketUse: use,
	}
	for _, other := range r.listOffers(ticket.Epoch) {
		other.ticketUse = max(other.ticketUse, ticketShared)
	}
	t.copyCount = min(max(int(e.network.rtt()/rttPerResumeCopy), paddedCopyCount), maxResumeCopyCount)
	if e.current != nil {
		e.session.addPreviousRelay(e.current.relay)
	}
	t.request.PreviousRelays = e.session.previousRelays
	e.session.addPreviousRelay(relay.id)
	return t
}

// awaitAnswer repeats the resume t until its relay answers, and leaves the ticket to it.
func (r *resumer) awaitAnswer(now time.Time, t *transaction) {
	t.handleEvent(transactionPromoted)
	t.expiry = time.Time{}
	// After an outage t is overdue, although this is its first repetition.
	if now.Sub(t.subject.StartTime) > resumeAnswerDelay-resumeMargin {
		t.extendedDeadline = now.Add(max(linkReturnDelay, r.engine.network.rtt()+resumeMargin))
	}
	r.repeatOnPresentPath(now, t)
	r.engine.session.retireTicket(t.request.Epoch)
}

// followPath repeats the pending resumes on the present link and transport.
func (r *resumer) followPath(now time.Time) {
	for _, t := range r.engine.transactions.pending {
		if isPendingResume(t) {
			r.repeatOnPresentPath(now, t)
		}
	}
}

func (r *resumer) repeatOnPresentPath(now time.Time, t *transaction) {
	network := &r.engine.network
	t.subject.Path = network.makePath(t.subject.Path.Remote, network.useTCP)
	t.sendTime = now
	t.interval = retransmitInterval
}

// limitLifetimes gives the pending resumes a deadline and fewer copies once they are no longer needed. They are not
// removed at once: if a relay redeems one, however late, the viewer should follow its higher epoch.
func (r *resumer) limitLifetimes(now time.Time) {
	for _, t := range r.engine.transactions.pending {
		if isResume(t) && t.expiry.IsZero() {
			t.expiry = transport.PickLater(now.Add(resumeTimeout), t.subject.StartTime.Add(maxAnswerDelay))
			t.interval = max(t.interval, refusedRoundInterval)
		}
	}
}

// abandon ends the resumes of a session that a join has replaced.
func (r *resumer) abandon(now time.Time) {
	r.engine.transactions.removeKind(now, control.KindResume)
}

func (r *resumer) handleResponse(now time.Time, t *transaction, response *control.Response) {
	if response.Status == control.StatusOK {
		r.finish(now, t, response)
		return
	}
	if t.state.isAnswered() {
		return
	}
	e := r.engine
	e.transactions.recordAnswer(now, t, response)
	t.expiry = now.Add(resumeTimeout)
	isLater := func(other *transaction) bool { return isPendingResume(other) && other.request.Epoch > t.request.Epoch }
	if response.Status == control.StatusSpent || response.Status == control.StatusNoQuorum {
		e.session.retireTicket(t.request.Epoch)
		for _, offer := range r.listOffers(t.request.Epoch) {
			offer.ticketUse = ticketHedged
		}
	}
	switch {
	case response.Status >= control.StatusRevoked:
		e.stop(StatusError{response.Status})
	case response.Status == control.StatusPathChanged: // The relay has declined a conditional resume.
	case e.recovery == nil || e.join != nil && e.join.state == joinRequesting:
	case response.Status == control.StatusRetryAfter && t.state.isSpeculative(): // The probes beside it get the same answer.
	case response.Status == control.StatusRetryAfter || response.Status == control.StatusRedirect:
		e.session.recordRefusedTicket(t.request.Epoch)
		e.directory.learnAlternates(response.Alternates)
		e.recovery.handleRefusedResume(now, t.subject.Path.Remote, response)
	case response.Status == control.StatusSpent && t.ticketUse != ticketExclusive:
		r.handleLostOffer(now, t)
	case e.join != nil:
		e.recovery.postponeMove(now)
	case e.transactions.find(isLater) == nil:
		e.startJoin(now, &target{address: t.subject.Path.Remote, region: t.region, id: t.request.Target})
	}
}

// handleLostOffer continues after the store has refused the ticket of t, probably because of another offer of it.
func (r *resumer) handleLostOffer(now time.Time, t *transaction) {
	e := r.engine
	offers := r.listOffers(t.request.Epoch)
	for _, offer := range offers {
		if offer.state.isSpeculative() {
			r.awaitAnswer(now, offer)
		}
	}
	if len(offers) == 0 {
		e.recovery.recordCandidate(now, target{address: t.subject.Path.Remote, region: t.region, id: t.request.Target})
	}
}

func (r *resumer) finish(now time.Time, t *transaction, response *control.Response) {
	e := r.engine
	c, err := openConnection(now, e, t, response)
	if err != nil {
		e.countDroppedDatagram()
		return
	}
	e.session.retireTicket(t.request.Epoch)
	if t.state.isSpeculative() && (e.recovery == nil || e.recovery.isRelayHeard(now)) {
		// The silent relay has returned. The new one would send again what has just arrived.
		e.transactions.remove(now, func(other *transaction) bool { return other == t })
		c.leave(now)
		e.events.emit(now, EventAbandoned, c.subject)
		return
	}
	s := &e.session
	if e.current != nil {
		s.addPreviousRelay(e.current.relay)
	}
	c.continueSession(s)
	s.scheduleRefresh(now)
	// No epoch at or below this one can become current again (P4).
	e.transactions.remove(now, func(other *transaction) bool {
		return isResume(other) && other.request.Epoch <= t.request.Epoch
	})
	r.limitLifetimes(now)
	e.countResume()
	e.adoptConnection(now, c)
	c.startCheck(now, true)
	e.handleEarlyPackets(now, t)
}
