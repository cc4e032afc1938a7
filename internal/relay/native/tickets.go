package native

import (
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/store"
)

const (
	ticketWindowSize = 8
	// maxSkippedEpochs limits the store writes and the epochs that one connection can use up.
	maxSkippedEpochs = 64
)

// ticketState tracks the window of tickets that a connection may hand to its viewer.
type ticketState struct {
	// stored is nil until a quorum of the store has confirmed a window (P1).
	stored *auth.TicketWindow
	// transaction is the latest check that waits for the store, while isIssuing is set.
	transaction control.TransactionID
	isIssuing   bool
	// isRequested is from the latest Update. It also applies to copies of that check, whose records DTLS skips.
	isRequested bool
	// skippedEpochs counts the tickets that the viewer has spent on resumes that it then did not need.
	skippedEpochs ids.Epoch
}

func (s *session) recordTicketRequest(update *control.Update) {
	s.tickets.isRequested = update.RequestTickets
	if update.RequestTickets && update.NextEpoch > s.Epoch {
		s.tickets.skippedEpochs = min(update.NextEpoch-s.Epoch-1, maxSkippedEpochs)
	}
}

// planTickets returns the window that follows the viewer's latest attempt, without a store generation.
func (s *session) planTickets() auth.TicketWindow {
	usedEpoch := s.Epoch + s.tickets.skippedEpochs
	return auth.TicketWindow{
		Session:       s.ID,
		FirstEpoch:    usedEpoch + 1,
		LastEpoch:     usedEpoch + ticketWindowSize,
		Expiry:        s.server.group.GetWallTime().Add(s.server.options.TicketLifetime).Truncate(time.Second),
		SessionExpiry: s.Expiry,
		Identity:      s.Identity,
		Show:          s.Show,
	}
}

// canReuseStoredWindow reports whether the stored window has enough tickets and is in the first quarter of its
// lifetime. Such a window is sent again, so that a viewer causes few writes to the store.
func (s *session) canReuseStoredWindow() bool {
	stored := s.tickets.stored
	if stored == nil || stored.LastEpoch < s.Epoch+s.tickets.skippedEpochs+control.MinTicketCount {
		return false
	}
	return stored.Expiry.Sub(s.server.group.GetWallTime()) > s.server.options.TicketLifetime*3/4
}

// grantSender answers the check with the given transaction ID.
type grantSender func(control.TransactionID, control.Tickets)

// provideTickets calls sendGrant with the tickets that the viewer has requested, if any. If they must first be stored,
// only the latest check is answered.
func (s *session) provideTickets(transaction control.TransactionID, sendGrant grantSender) {
	switch {
	case !s.tickets.isRequested:
		sendGrant(transaction, control.Tickets{})
	case s.canReuseStoredWindow():
		sendGrant(transaction, s.sealTickets())
	default:
		s.tickets.transaction = transaction
		if !s.tickets.isIssuing {
			s.startIssue(sendGrant)
		}
	}
}

func (s *session) startIssue(sendGrant grantSender) {
	s.tickets.isIssuing = true
	window := s.planTickets()
	request := store.IssueRequest{Session: s.ID, ThroughEpoch: window.LastEpoch, Expiry: window.Expiry}
	s.server.options.Store.Issue(request, func(generation uint64, err error) {
		window.StoreGeneration = generation
		s.Shard().PostTask(func(time.Time) { s.finishIssue(&window, err, sendGrant) })
	})
}

func (s *session) finishIssue(window *auth.TicketWindow, issueErr error, sendGrant grantSender) {
	s.tickets.isIssuing = false
	isClosed := s.State() == shard.StateClosed
	stored := s.tickets.stored
	if issueErr == nil && stored != nil && stored.StoreGeneration != window.StoreGeneration {
		// The store has lost the redemptions of s.ID, so a new ticket for that ID could repeat an epoch (P4).
		if !isClosed {
			s.RotateID()
			s.tickets.stored = nil
			s.startIssue(sendGrant)
		}
		return
	}
	var tickets control.Tickets
	if issueErr == nil {
		s.tickets.stored = window
		tickets = s.sealTickets()
	} else {
		s.server.metrics.issueFailures.Inc()
	}
	if !isClosed {
		sendGrant(s.tickets.transaction, tickets)
	}
}

func (s *session) sealTickets() control.Tickets {
	window := s.tickets.stored
	sealed, secret := s.server.options.Keyring.SealTickets(*window)
	return control.Tickets{
		Sealed:     sealed,
		Secret:     secret,
		FirstEpoch: window.FirstEpoch,
		LastEpoch:  window.LastEpoch,
		Lifetime:   min(window.Expiry.Sub(s.server.group.GetWallTime()), s.server.options.TicketLifetime),
	}
}
