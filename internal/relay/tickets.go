package relay

import (
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/native/control"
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
	skippedEpochs control.Epoch
}

func (c *connection) recordTicketRequest(update *control.Update) {
	if c.tickets.isRequested = update.RequestTickets; update.RequestTickets && update.NextEpoch > c.epoch {
		c.tickets.skippedEpochs = min(update.NextEpoch-c.epoch-1, maxSkippedEpochs)
	}
}

// planTickets returns the window that follows the viewer's latest attempt, without a store generation.
func (c *connection) planTickets() auth.TicketWindow {
	options, usedEpoch := &c.shard.relay.options, c.epoch+c.tickets.skippedEpochs
	return auth.TicketWindow{
		Session: c.id, FirstEpoch: usedEpoch + 1, LastEpoch: usedEpoch + ticketWindowSize,
		Expiry: options.GetWallTime().Add(options.TicketLifetime).Truncate(time.Second), SessionExpiry: c.expiry,
		Identity: c.identity, Show: c.show,
	}
}

// answerTicketRequest answers a check that requests tickets. A window in the first quarter of its
// lifetime is sent again while it has enough tickets, so that a viewer causes few writes to the store.
func (c *connection) answerTicketRequest(transaction control.TransactionID) {
	options := &c.shard.relay.options
	if stored := c.tickets.stored; stored != nil && stored.LastEpoch >= c.epoch+c.tickets.skippedEpochs+control.MinTicketCount &&
		stored.Expiry.Sub(options.GetWallTime()) > options.TicketLifetime*3/4 {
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
	request := store.IssueRequest{Session: c.id, ThroughEpoch: window.LastEpoch, Expiry: window.Expiry}
	c.shard.relay.options.Store.Issue(request, func(generation uint64, err error) {
		window.StoreGeneration = generation
		c.shard.postTask(func(time.Time) { c.finishIssue(&window, err) })
	})
}

func (c *connection) finishIssue(window *auth.TicketWindow, issueErr error) {
	c.tickets.isIssuing = false
	if stored := c.tickets.stored; issueErr == nil && stored != nil && stored.StoreGeneration != window.StoreGeneration {
		// The store has lost the redemptions of c.id, so a new ticket for that ID could repeat an epoch (P4).
		if !c.isClosed {
			c.rotateID()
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
		c.shard.relay.metrics.issueFailures.Inc()
	}
	if !c.isClosed && c.isPathValidated() {
		c.sendGrant(c.tickets.transaction, tickets)
	}
}

func (c *connection) sealTickets() control.Tickets {
	options, window := &c.shard.relay.options, c.tickets.stored
	sealed, secret := options.Keyring.SealTickets(*window)
	return control.Tickets{
		Sealed: sealed, Secret: secret, FirstEpoch: window.FirstEpoch, LastEpoch: window.LastEpoch,
		Lifetime: min(window.Expiry.Sub(options.GetWallTime()), options.TicketLifetime),
	}
}
