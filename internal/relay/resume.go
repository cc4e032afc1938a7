package relay

import (
	"bytes"
	"errors"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/store"
)

// handleResume runs the steps that precede public-key work: integrity and target, the reply cache,
// expiry and access, and admission. acceptResume then checks the PSK binder and calls the store. A
// request that fails before that call spends no ticket.
func (s *shard) handleResume(now time.Time, request inboundRequest) {
	relay := s.relay
	tickets, secret, err := relay.options.Keyring.OpenTickets(request.SealedTickets)
	if err != nil || request.Target != relay.self.ID || request.Epoch < tickets.FirstEpoch || request.Epoch > tickets.LastEpoch {
		s.countDrop(dropAuthentication)
		return
	}
	key, psk := control.DeriveResumeKeys(secret, tickets.Identity.TokenHash, request.Epoch, request.Target)
	if !request.VerifyIntegrity(key) {
		s.countDrop(dropAuthentication)
		return
	}
	if connection := s.attempts[request.Transaction]; connection != nil {
		connection.handleAttemptCopy(now, request, key)
		return
	}
	canAdmit := s.canAdmitResume(now, tickets.Show) // First, because a status from before CanCheckAccess must admit nobody.
	status := relay.getSessionStatus(tickets.Identity, tickets.Show, tickets.SessionExpiry)
	if status == control.StatusOK && !relay.options.GetWallTime().Before(tickets.Expiry) {
		status = control.StatusSpent
	}
	if status != control.StatusOK {
		s.sendResponse(request.path, &key, &control.Response{Transaction: request.Transaction, Status: status})
		return
	}
	if !canAdmit {
		s.sendResponse(request.path, &key, relay.buildRefusal(tickets.Show, request.Transaction))
		return
	}
	c := s.beginAttempt(now, request, key, kindSDK, tickets.Show)
	c.id, c.epoch, c.identity, c.expiry = tickets.Session, request.Epoch, tickets.Identity, tickets.SessionExpiry
	c.attempt.psk, c.attempt.tickets, c.attempt.previousRelays = psk, tickets, request.PreviousRelays
	c.attempt.rtt, c.attempt.continuation = request.RTT, bytes.Clone(request.Continuation)
	if c.acquireSlot() {
		s.resumeQueue = append(s.resumeQueue, c)
	} else {
		c.refuseAttempt(now)
	}
}

// acceptResume does the public-key work of a queued resume, and holds the server flight until the
// store answers.
func (c *connection) acceptResume(now time.Time) {
	dtls, flight, err := dtls13.AcceptPSK(c.attempt.clientHello, c.attempt.psk[:])
	if !c.adoptHandshake(now, dtls, flight, err) {
		return
	}
	tickets, next := &c.attempt.tickets, c.planTickets()
	next.StoreGeneration = tickets.StoreGeneration
	c.shard.relay.options.Store.Redeem(store.RedeemRequest{
		Session: c.id, Epoch: c.epoch, Generation: tickets.StoreGeneration, SessionExpiry: tickets.SessionExpiry,
		ThroughEpoch: next.LastEpoch, Expiry: next.Expiry,
	}, func(err error) {
		c.shard.postTask(func(now time.Time) {
			if err == nil {
				c.tickets.stored = &next
			}
			c.finishResume(now, err)
		})
	})
}

func (c *connection) finishResume(now time.Time, redeemErr error) {
	relay := c.shard.relay
	switch {
	case redeemErr == nil:
		relay.metrics.resumes.Inc()
		relay.announceEpoch(c.id, c.epoch, epochRedeemed, c.attempt.previousRelays)
		c.startMedia(now, relay.options.Cascade.Acquire(c.show), c.attempt.rtt, c.attempt.continuation)
		c.answerWithFirstPacket(now)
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
