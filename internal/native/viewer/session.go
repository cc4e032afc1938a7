package viewer

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
)

const (
	// Tickets are requested firstFrameTicketDelay after the first frame or admissionTicketDelay after
	// admission, so that a viewer who swipes past a show costs the store nothing.
	firstFrameTicketDelay = 50 * time.Millisecond
	admissionTicketDelay  = time.Second
	ticketRetryInterval   = time.Second
)

// session is the state that lasts from one join to the next.
type session struct {
	id        ids.SessionID
	tokenHash [32]byte
	tickets   control.Tickets
	expiry    time.Time
	// nextEpoch is above every epoch that a request has named.
	nextEpoch ids.Epoch
	// isTicketShared makes the next resume offer the ticket of nextEpoch - 1 again. The store admits one of the offers.
	isTicketShared bool
	// refillEpoch is nextEpoch at the latest request to replace spent tickets.
	refillEpoch ids.Epoch
	// refreshTime is when to request tickets, and zero for a preparation.
	refreshTime time.Time
	// previousRelays may hold an earlier epoch, latest first.
	previousRelays []ids.RelayID
	// firstJoinTime is when the Engine's first session began, and priorAge is the time from then to this one.
	firstJoinTime time.Time
	priorAge      time.Duration
}

// startSession replaces the session after a join.
func (e *Engine) startSession(now time.Time, tokenHash [32]byte) {
	e.session = session{tokenHash: tokenHash, firstJoinTime: e.session.firstJoinTime}
	if e.isPlayer() {
		e.session.recordJoinTime(now)
	}
	switch {
	case !e.isPlayer():
	case e.statistics.FirstFrameTime > 0:
		e.session.scheduleRefresh(now)
	default:
		e.session.scheduleRefresh(now.Add(admissionTicketDelay))
	}
}

func (s *session) recordJoinTime(now time.Time) {
	if s.firstJoinTime.IsZero() {
		s.firstJoinTime = now
	}
	// Only the wall clock runs while a device sleeps.
	s.priorAge = max(now.Sub(s.firstJoinTime), now.Round(0).Sub(s.firstJoinTime))
}

// replaceID returns the previous ID.
func (s *session) replaceID(id ids.SessionID) (previousID ids.SessionID) {
	previousID, s.id = s.id, id
	return previousID
}

func (s *session) storeTickets(now time.Time, tickets control.Tickets) {
	s.tickets, s.isTicketShared = tickets, false
	s.expiry = now.Add(tickets.Lifetime)
	s.nextEpoch = max(s.nextEpoch, tickets.FirstEpoch)
}

// getTicketEpoch returns the epoch of the ticket that the next resume spends.
func (s *session) getTicketEpoch() ids.Epoch {
	if s.isTicketShared {
		return s.nextEpoch - 1
	}
	return s.nextEpoch
}

func (s *session) spendTicket() { s.nextEpoch, s.isTicketShared = s.getTicketEpoch()+1, false }

// shareTicket makes the next resume offer the ticket of epoch again, and reports whether that is the latest ticket.
func (s *session) shareTicket(epoch ids.Epoch) bool {
	isLatest := epoch+1 == s.nextEpoch && s.tickets.Sealed != nil && epoch >= s.tickets.FirstEpoch
	s.isTicketShared = s.isTicketShared || isLatest
	return isLatest
}

// retireTicket ends the sharing of the ticket of epoch, which a relay has or may have redeemed.
func (s *session) retireTicket(epoch ids.Epoch) {
	s.isTicketShared = s.isTicketShared && epoch+1 < s.nextEpoch
}

// recordRefusedTicket notes that a relay had no capacity for the resume of epoch, which spends no ticket in the store.
// Only the window's last ticket is offered again, because the relay may admit a later copy of the request.
func (s *session) recordRefusedTicket(epoch ids.Epoch) {
	if epoch == s.tickets.LastEpoch {
		s.shareTicket(epoch)
	}
}

func (s *session) discardTickets()                    { s.tickets = control.Tickets{} }
func (s *session) scheduleRefresh(deadline time.Time) { s.refreshTime = deadline }
func (s *session) clearPreviousRelays()               { s.previousRelays = nil }

func (s *session) countTickets() int {
	if s.tickets.Sealed == nil {
		return 0
	}
	return max(int(s.tickets.LastEpoch)-int(s.getTicketEpoch())+1, 0)
}

func (s *session) canResume(now time.Time) bool { return s.countTickets() > 0 && now.Before(s.expiry) }

func (s *session) advanceRefresh(deadline time.Time) {
	if s.tickets.Sealed == nil && deadline.Before(s.refreshTime) {
		s.refreshTime = deadline
	}
}

// refillTickets makes a refresh due if abandoned resumes have spent most of the window.
func (s *session) refillTickets(now time.Time) {
	if s.nextEpoch > s.refillEpoch && s.countTickets() < control.MinTicketCount {
		s.refillEpoch = s.nextEpoch
		s.refreshTime = now
	}
}

func (s *session) addPreviousRelay(relay ids.RelayID) {
	if !slices.Contains(s.previousRelays, relay) {
		kept := s.previousRelays[:min(len(s.previousRelays), control.MaxPreviousRelays-1)]
		s.previousRelays = append([]ids.RelayID{relay}, kept...)
	}
}
