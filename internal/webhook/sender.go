package webhook

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
	"github.com/liverelay/liverelay/internal/cluster/showlog"
	"github.com/liverelay/liverelay/internal/support/httpclient"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	requestTimeout = 15 * time.Second
	minRetryDelay  = time.Second
	maxRetryDelay  = time.Minute
	// takeoverDelay is how long a gateway waits for each gateway that ranks higher for the show.
	takeoverDelay = 3 * time.Second
	// storeTimeout bounds the delay that silent stores add to an event's first attempt.
	storeTimeout = time.Second
	// maxActiveCount bounds the waiting goroutines to about 200 MB. Further events wait in the log.
	maxActiveCount = 20_000
	// maxConnectionCount delivers the 2,500 events of a dead origin in 16 s to a backend that answers in 100 ms.
	maxConnectionCount = 16
)

// Endpoint is the backend's receiver.
type Endpoint struct {
	URL     string
	Secrets Secrets
}

// Sender delivers the events of the show log at least once, and records each delivery there.
type Sender struct {
	endpoint  Endpoint
	members   membership.Region
	log       *showlog.Log
	logger    *slog.Logger
	transport http.RoundTripper
	// connections has maxConnectionCount units.
	connections *semaphore.Weighted
}

// NewSender returns a Sender. Call Run next.
func NewSender(endpoint Endpoint, members membership.Region, log *showlog.Log, logger *slog.Logger) *Sender {
	transport := httpclient.NewPooledTransport(http.DefaultTransport.(*http.Transport))
	transport.MaxConnsPerHost = maxConnectionCount
	transport.MaxIdleConnsPerHost = maxConnectionCount
	return &Sender{endpoint, members, log, logger, transport, semaphore.NewWeighted(maxConnectionCount)}
}

// Run delivers events until ctx ends.
func (s *Sender) Run(ctx context.Context) {
	var activeKeys sync.Map
	var deliveries errgroup.Group
	deliveries.SetLimit(maxActiveCount)
	periodic.Run(ctx, tickInterval/2, func() {
		for _, entry := range s.log.ListUndeliveredEvents(time.Now()) {
			if _, isActive := activeKeys.LoadOrStore(entry.Key(), true); isActive {
				continue
			}
			isStarted := deliveries.TryGo(func() error {
				defer activeKeys.Delete(entry.Key())
				s.deliverEvent(ctx, entry)
				return nil
			})
			if !isStarted {
				activeKeys.Delete(entry.Key())
				return
			}
		}
	})
	_ = deliveries.Wait() // No delivery returns an error.
}

// deliverEvent returns when any gateway has delivered the event, it has expired, or ctx ends.
func (s *Sender) deliverEvent(ctx context.Context, entry showlog.Entry) {
	logger := s.logger.With("show", entry.Show, "state", entry.Event.State.String(), "id", makeMessageID(entry))
	delay := time.Duration(findOwnRank(s.members, entry.Show)) * takeoverDelay
	firstRetryDelay := minRetryDelay
	if entry.Event.ReporterRegion != s.members.GetSelf().Region {
		delay += remoteDelay + rand.N(remoteDelay)
		firstRetryDelay = maxRetryDelay
	}
	for retryDelay, hasFailed := firstRetryDelay, false; ; retryDelay = min(2*retryDelay, maxRetryDelay) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		switch err := s.attemptDelivery(ctx, entry.Key()); {
		case err == nil || ctx.Err() != nil:
			return
		case errors.Is(err, errExpired):
			logger.Error("webhook was not delivered", "error", err)
			return
		case !hasFailed:
			hasFailed = true
			logger.Warn("webhook failed, and will be retried", "error", err)
		}
		delay = retryDelay/2 + rand.N(retryDelay)
	}
}

var errExpired = fmt.Errorf("the backend has not confirmed the event within %s", eventLifetime)

// attemptDelivery returns nil if the event needs no further attempt.
func (s *Sender) attemptDelivery(ctx context.Context, key showlog.Key) error {
	if err := s.connections.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.connections.Release(1)
	entry, found := s.log.FindEntry(key)
	switch {
	case found && entry.Event.Stage == showlog.StageDelivered:
		return nil
	case !found || entry.Event.IsExpired(time.Now()):
		return errExpired
	case entry.Event.Stage == showlog.StageDerived:
		s.recordAttempt(ctx, entry)
	}
	if err := s.postMessage(ctx, makeMessageID(entry), encodeMessage(entry)); err != nil {
		return err
	}
	s.log.PublishEntry(entry.WithStage(showlog.StageDelivered))
	return nil
}

// recordAttempt makes all gateways use the timestamp that this one is about to send.
func (s *Sender) recordAttempt(ctx context.Context, entry showlog.Entry) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	entry = entry.WithStage(showlog.StageAttempted)
	s.log.PublishEntry(entry)
	_ = s.log.WriteToStores(ctx, entry) // Webhooks also work without stores, and the log repeats the write.
}

// makeMessageID omits the show's name, because a webhook-id must not contain a full stop.
func makeMessageID(entry showlog.Entry) string {
	return fmt.Sprintf("msg_%016x_%d", rendezvous.HashShow(entry.Show), entry.Event.Sequence)
}

func encodeMessage(entry showlog.Entry) []byte {
	event := entry.Event
	data := map[string]any{"show": entry.Show, "sequence": event.Sequence}
	if event.Reason != "" {
		data["reason"] = event.Reason
	}
	body, _ := json.Marshal(map[string]any{ // These values are always encodable.
		"type": "show." + event.State.String(), "timestamp": time.UnixMilli(event.Time).UTC(), "data": data,
	})
	return body
}

// postMessage uses no http.Client, which would turn a redirect into a GET, and put the URL's query in its errors.
func (s *Sender) postMessage(ctx context.Context, id string, body []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.endpoint.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if user := request.URL.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	timestamp := strconv.FormatInt(time.Now().Unix(), 10)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Webhook-Id", id)
	request.Header.Set("Webhook-Timestamp", timestamp)
	request.Header.Set("Webhook-Signature", s.endpoint.Secrets.signMessage(id, timestamp, body))
	response, err := s.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("the backend answered with status %d, expected 2xx", response.StatusCode)
	}
	return nil
}
