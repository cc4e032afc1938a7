package viewer

import (
	"slices"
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
)

func isResume(t *transaction) bool { return t.request.Kind == control.KindResume }

func isPendingResume(t *transaction) bool { return isResume(t) && !t.isAnswered }

// makeResume returns the transaction that redeems ticket at relay.
func makeResume(ticket Ticket, tokenHash [32]byte, relay control.RelayID) *transaction {
	key, psk := control.DeriveResumeKeys(ticket.Secret, tokenHash, ticket.Epoch, relay)
	handshake := dtls13.NewClient(psk[:])
	return &transaction{
		request: control.Request{Kind: control.KindResume, DTLS: handshake.GetHello(), SealedTickets: ticket.Sealed, Epoch: ticket.Epoch, Target: relay},
		key:     key, subject: Event{Session: ticket.Session, Epoch: ticket.Epoch}, handshake: handshake, copyCount: paddedCopyCount,
	}
}

// startResume spends the next ticket, which must exist, at relay.
func (e *Engine) startResume(now time.Time, relay target) {
	if e.findTransaction(isResume) == nil {
		e.earlyPackets = nil
	}
	ticket, _ := e.TakeTicket()
	t := makeResume(ticket, e.session.tokenHash, relay.id)
	t.subject.Path, t.region, t.request.RTT = e.makePath(relay.address, e.useTCP), relay.region, e.rtt
	t.copyCount = min(max(int(e.getRTT()/rttPerResumeCopy), paddedCopyCount), maxResumeCopyCount)
	if e.current != nil {
		e.session.addPreviousRelay(e.current.relay)
	}
	t.request.PreviousRelays = e.session.previousRelays
	e.session.addPreviousRelay(relay.id)
	e.startTransaction(now, t)
}

// limitResumes gives the pending resumes a deadline once they are no longer needed. They are not removed
// at once: if one was redeemed, the viewer should follow its higher epoch.
func (e *Engine) limitResumes(now time.Time) {
	for _, t := range e.transactions {
		if isResume(t) && t.expiry.IsZero() {
			t.expiry = now.Add(resumeTimeout)
		}
	}
}

func (e *Engine) handleResumeResponse(now time.Time, t *transaction, response *control.Response) {
	if response.Status == control.StatusOK {
		e.finishResume(now, t, response)
		return
	}
	if !e.recordAnswer(now, t, response) {
		return
	}
	t.expiry = now.Add(resumeTimeout)
	switch r := e.recovery; {
	case response.Status >= control.StatusRevoked:
		e.stop(StatusError{response.Status})
	case r == nil || e.join != nil:
	case response.Status == control.StatusRetryAfter || response.Status == control.StatusRedirect:
		// The ticket is not reused: the relay may admit a later copy of this request.
		e.learnAlternates(response.Alternates)
		r.recordRefusal(now, t.subject.Path.Remote, response)
		r.roundTime = now
	case e.findTransaction(func(other *transaction) bool {
		return isPendingResume(other) && other.request.Epoch > t.request.Epoch
	}) == nil:
		e.startJoin(now, &target{address: t.subject.Path.Remote, region: t.region, id: t.request.Target})
	}
}

func (e *Engine) finishResume(now time.Time, t *transaction, response *control.Response) {
	c, err := e.openConnection(now, t, response)
	if err != nil {
		e.statistics.DroppedDatagramCount++
		return
	}
	s := &e.session
	if e.current != nil {
		s.addPreviousRelay(e.current.relay)
	}
	c.tokenHash, c.update.PreviousRelays = s.tokenHash, slices.Clone(s.previousRelays)
	s.refreshTime = now
	// No epoch at or below this one can become current again (P4).
	e.removeTransactions(now, func(other *transaction) bool { return isResume(other) && other.request.Epoch <= t.request.Epoch })
	e.limitResumes(now)
	e.statistics.ResumeCount++
	e.adoptConnection(now, c)
	e.startCheck(now, c, true)

	packets := e.earlyPackets
	e.earlyPackets = nil
	for _, packet := range packets {
		e.HandleDatagram(now, packet.Path, packet.Data)
	}
}
