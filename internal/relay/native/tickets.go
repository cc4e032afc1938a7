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

func (c *connection) recordTicketRequest(update *control.Update) {
	c.tickets.isRequested = update.RequestTickets
	if update.RequestTickets && update.NextEpoch > c.Epoch {
		c.tickets.skippedEpochs = min(update.NextEpoch-c.Epoch-1, maxSkippedEpochs)
	}
}

// planTickets returns the window that follows the viewer's latest attempt, without a store generation.
func (c *connection) planTickets() auth.TicketWindow {
	usedEpoch := c.Epoch + c.tickets.skippedEpochs
	return auth.TicketWindow{
		Session:       c.ID,
		FirstEpoch:    usedEpoch + 1,
		LastEpoch:     usedEpoch + ticketWindowSize,
		Expiry:        c.server.group.GetWallTime().Add(c.server.options.TicketLifetime).Truncate(time.Second),
		SessionExpiry: c.Expiry,
		Identity:      c.Identity,
		Show:          c.Show,
	}
}

// canReuseStoredWindow reports whether the stored window has enough tickets and is in the first quarter of its
// lifetime. Such a window is sent again, so that a viewer causes few writes to the store.
func (c *connection) canReuseStoredWindow() bool {
	stored := c.tickets.stored
	if stored == nil || stored.LastEpoch < c.Epoch+c.tickets.skippedEpochs+control.MinTicketCount {
		return false
	}
	return stored.Expiry.Sub(c.server.group.GetWallTime()) > c.server.options.TicketLifetime*3/4
}

// answerTicketRequest answers a check that requests tickets.
func (c *connection) answerTicketRequest(transaction control.TransactionID) {
	if c.canReuseStoredWindow() {
		c.sendGrant(transaction, c.sealTickets())
		return
	}
	c.tickets.transaction = transaction
	if !c.tickets.isIssuing {
		c.startIssue()
	}
}

func (c *connection) startIssue() {
	c.tickets.isIssuing = true
	window := c.planTickets()
	request := store.IssueRequest{Session: c.ID, ThroughEpoch: window.LastEpoch, Expiry: window.Expiry}
	c.server.options.Store.Issue(request, func(generation uint64, err error) {
		window.StoreGeneration = generation
		c.Shard().PostTask(func(time.Time) { c.finishIssue(&window, err) })
	})
}

func (c *connection) finishIssue(window *auth.TicketWindow, issueErr error) {
	c.tickets.isIssuing = false
	isClosed := c.State() == shard.StateClosed
	stored := c.tickets.stored
	if issueErr == nil && stored != nil && stored.StoreGeneration != window.StoreGeneration {
		// The store has lost the redemptions of c.ID, so a new ticket for that ID could repeat an epoch (P4).
		if !isClosed {
			c.RotateID()
			c.tickets.stored = nil
			c.startIssue()
		}
		return
	}
	var tickets control.Tickets
	if issueErr == nil {
		c.tickets.stored = window
		tickets = c.sealTickets()
	} else {
		c.server.metrics.issueFailures.Inc()
	}
	if !isClosed && c.budget.IsValidated() {
		c.sendGrant(c.tickets.transaction, tickets)
	}
}

func (c *connection) sealTickets() control.Tickets {
	window := c.tickets.stored
	sealed, secret := c.server.options.Keyring.SealTickets(*window)
	return control.Tickets{
		Sealed:     sealed,
		Secret:     secret,
		FirstEpoch: window.FirstEpoch,
		LastEpoch:  window.LastEpoch,
		Lifetime:   min(window.Expiry.Sub(c.server.group.GetWallTime()), c.server.options.TicketLifetime),
	}
}
