package native

import (
	"errors"
	"math"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/store"
)

// cancellationRetryInterval separates the attempts to cancel tickets while the store has no quorum.
const cancellationRetryInterval = time.Second

// ticketCancellation spends all tickets of an evicted session, so that it resumes at no relay. It redeems an epoch
// above every ticket's: the store refuses that as never issued, but records it, and with it all lower epochs.
type ticketCancellation struct {
	request   store.RedeemRequest
	retryTime time.Time
}

// cancelTickets starts the cancellation of a session's tickets. window is its latest, or nil.
func (h *Handler) cancelTickets(window *auth.TicketWindow) {
	if window == nil {
		return
	}
	retryCount := ids.Epoch(h.server.options.TicketLifetime / cancellationRetryInterval)
	h.sendCancellation(store.RedeemRequest{
		Session:       window.Session,
		Epoch:         math.MaxUint32 - retryCount,
		Generation:    window.StoreGeneration,
		SessionExpiry: window.SessionExpiry,
		Expiry:        window.Expiry,
	})
}

func (h *Handler) sendCancellation(request store.RedeemRequest) {
	h.server.options.Store.Redeem(request, func(err error) {
		if !errors.Is(err, store.ErrNoQuorum) || request.Epoch == math.MaxUint32 {
			return
		}
		// With the same epoch, the one replica that has recorded it would end the retry with ErrSpent.
		request.Epoch++
		h.shard.PostTask(func(now time.Time) {
			h.cancellations = append(h.cancellations, ticketCancellation{request, now.Add(cancellationRetryInterval)})
		})
	})
}

func (h *Handler) retryCancellations(now time.Time) {
	for len(h.cancellations) > 0 && !now.Before(h.cancellations[0].retryTime) {
		h.sendCancellation(h.cancellations[0].request)
		h.cancellations = h.cancellations[1:]
	}
}
