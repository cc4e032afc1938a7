package native

import (
	"crypto/sha256"
	"errors"
	"math"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/store"
)

// cancellationRetryInterval separates the attempts to cancel tickets while the store has no quorum.
const cancellationRetryInterval = time.Second

// ticketCancellation is a store call of cancelTickets that has found no quorum.
type ticketCancellation struct {
	repeatCall func()
	retryTime  time.Time
}

// deriveEvictionID returns the ID of the store record that marks session as evicted. The store gives no reason for a
// refusal, so the marker is a record of its own, whose epochs are all issued at the eviction.
func deriveEvictionID(session ids.SessionID) ids.SessionID {
	digest := sha256.Sum256(append([]byte("liverelay eviction v1"), session[:]...))
	return ids.SessionID(digest[:])
}

// cancelTickets marks a session as evicted and spends all its tickets, so that it resumes at no relay. window is its
// latest, or nil. It redeems an epoch above every ticket's: the store refuses that as never issued, but records it, and
// with it all lower epochs.
func (h *Handler) cancelTickets(window *auth.TicketWindow) {
	if window == nil {
		return
	}
	h.markEvicted(store.IssueRequest{Session: deriveEvictionID(window.Session), ThroughEpoch: math.MaxUint32, Expiry: window.Expiry})
	retryCount := ids.Epoch(h.server.options.TicketLifetime / cancellationRetryInterval)
	h.sendCancellation(store.RedeemRequest{
		Session:       window.Session,
		Epoch:         math.MaxUint32 - retryCount,
		Generation:    window.StoreGeneration,
		SessionExpiry: window.SessionExpiry,
		Expiry:        window.Expiry,
	})
}

func (h *Handler) markEvicted(request store.IssueRequest) {
	h.server.options.Store.Issue(request, func(_ uint64, err error) {
		if err != nil && h.server.group.GetWallTime().Before(request.Expiry) {
			h.scheduleCancellation(func() { h.markEvicted(request) })
		}
	})
}

func (h *Handler) sendCancellation(request store.RedeemRequest) {
	h.server.options.Store.Redeem(request, func(err error) {
		if !errors.Is(err, store.ErrNoQuorum) || request.Epoch == math.MaxUint32 {
			return
		}
		// With the same epoch, the one replica that has recorded it would end the retry with ErrSpent.
		request.Epoch++
		h.scheduleCancellation(func() { h.sendCancellation(request) })
	})
}

func (h *Handler) scheduleCancellation(repeatCall func()) {
	h.shard.PostTask(func(now time.Time) {
		h.cancellations = append(h.cancellations, ticketCancellation{repeatCall, now.Add(cancellationRetryInterval)})
	})
}

func (h *Handler) retryCancellations(now time.Time) {
	for len(h.cancellations) > 0 && !now.Before(h.cancellations[0].retryTime) {
		h.cancellations[0].repeatCall()
		h.cancellations = h.cancellations[1:]
	}
}

var errEvicted = errors.New("the session limit has ended the session")

// redeemTicket is Store.Redeem, but fails with errEvicted if cancelTickets has spent the ticket.
func (s *Server) redeemTicket(request store.RedeemRequest, done func(error)) {
	s.options.Store.Redeem(request, func(err error) {
		if !errors.Is(err, store.ErrSpent) || s.options.MaxSessionsPerSubject == 0 {
			done(err)
			return
		}
		marker := store.RedeemRequest{
			Session: deriveEvictionID(request.Session), Epoch: request.Epoch,
			Generation: request.Generation, SessionExpiry: request.SessionExpiry,
		}
		s.options.Store.Redeem(marker, func(markerErr error) {
			if markerErr == nil {
				done(errEvicted)
			} else {
				done(err)
			}
		})
	})
}
