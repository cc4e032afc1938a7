package viewer

import (
	"time"

	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/native/control"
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

func isPendingResume(t *transaction) bool { return isResume(t) && !t.isAnswered && !t.isSpeculative }

// isAwaitedResume leaves out the pending resumes of an earlier recovery, which limitLifetimes has given an expiry.
func isAwaitedResume(t *transaction) bool { return isPendingResume(t) && t.expiry.IsZero() }

// resumer redeems tickets. Its resumes can outlast the recovery that started them.
type resumer struct {
	engine *Engine
}

func (r *resumer) isActive() bool { return r.engine.transactions.find(isResume) != nil }

// start spends the next ticket, which must exist, at relay.
func (r *resumer) start(now time.Time, relay target) *transaction {
	e := r.engine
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
		handshake: handshake,
	}
	t.copyCount = min(max(int(e.network.rtt()/rttPerResumeCopy), paddedCopyCount), maxResumeCopyCount)
	if e.current != nil {
		e.session.addPreviousRelay(e.current.relay)
	}
	t.request.PreviousRelays = e.session.previousRelays
	e.session.addPreviousRelay(relay.id)
	return e.transactions.start(now, t)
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
			t.expiry = pickLater(now.Add(resumeTimeout), t.subject.StartTime.Add(maxAnswerDelay))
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
	if t.isAnswered {
		return
	}
	e := r.engine
	e.transactions.recordAnswer(now, t, response)
	t.expiry = now.Add(resumeTimeout)
	isLater := func(other *transaction) bool { return isPendingResume(other) && other.request.Epoch > t.request.Epoch }
	switch {
	case response.Status >= control.StatusRevoked:
		e.stop(StatusError{response.Status})
	case e.recovery == nil || e.join != nil && e.join.state == joinRequesting:
	case response.Status == control.StatusRetryAfter || response.Status == control.StatusRedirect:
		e.session.recordRefusedTicket(t.request.Epoch)
		e.directory.learnAlternates(response.Alternates)
		e.recovery.handleRefusedResume(now, t.subject.Path.Remote, response)
	case e.join != nil:
		e.recovery.postponeMove(now)
	case e.transactions.find(isLater) == nil:
		e.startJoin(now, &target{address: t.subject.Path.Remote, region: t.region, id: t.request.Target})
	}
}

func (r *resumer) finish(now time.Time, t *transaction, response *control.Response) {
	e := r.engine
	c, err := openConnection(now, e, t, response)
	if err != nil {
		e.countDroppedDatagram()
		return
	}
	if t.isSpeculative && (e.recovery == nil || e.recovery.isRelayHeard(now)) {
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
	s.forgetRefusedTicket()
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
