package backend

import (
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

// Receiver is a webhook endpoint that records each delivery.
type Receiver struct {
	delayMs scenario.Range
	clock   record.SharedClock
	// ranks maps the shows' names to their ranks.
	ranks map[string]int

	mutex      sync.Mutex
	random     *rand.Rand
	deliveries []record.Delivery
}

// NewReceiver returns a receiver that takes delayMs for each answer.
func NewReceiver(delayMs scenario.Range, clock record.SharedClock, ranks map[string]int, random *rand.Rand) *Receiver {
	return &Receiver{delayMs: delayMs, clock: clock, ranks: ranks, random: random}
}

// ServeHTTP implements http.Handler.
func (r *Receiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var event struct {
		Type      string
		Timestamp time.Time
		Data      struct{ Show, Reason string }
	}
	body, err := io.ReadAll(request.Body)
	if err != nil || json.Unmarshal(body, &event) != nil {
		writer.WriteHeader(http.StatusBadRequest)
		return
	}
	delivery := record.Delivery{
		Time:      record.ConvertToMillis(r.clock.GetOffset(time.Now())),
		Timestamp: record.ConvertToMillis(event.Timestamp.Sub(r.clock.StartTime)),
		ID:        xxhash.Sum64String(request.Header.Get("Webhook-Id")),
		Type:      event.Type, Show: r.ranks[event.Data.Show],
	}
	if event.Type == record.EventEnded {
		delivery.Reason = event.Data.Reason
	}
	r.mutex.Lock()
	r.deliveries = append(r.deliveries, delivery)
	delay := r.delayMs.DrawMilliseconds(r.random)
	r.mutex.Unlock()
	periodic.Sleep(request.Context(), delay)
	writer.WriteHeader(http.StatusNoContent)
}

// ListDeliveries returns the deliveries so far.
func (r *Receiver) ListDeliveries() []record.Delivery {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.deliveries)
}
