package webhook

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
	"github.com/liverelay/liverelay/internal/support/expiring"
)

const (
	requestTimeout = 15 * time.Second
	minRetryDelay  = time.Second
	maxRetryDelay  = time.Minute
	// deliveryTimeout outlasts a night's outage of the backend.
	deliveryTimeout = 24 * time.Hour
	// takeoverDelay is how long a gateway waits for each gateway that ranks higher for the show.
	takeoverDelay = 3 * time.Second
	// deliveryRetention exceeds each wait before an attempt, so that every gateway sees another's delivery.
	deliveryRetention = 5 * maxRetryDelay
	// maxPendingCount bounds the waiting goroutines to about 200 MB.
	maxPendingCount = 20_000
)

// Endpoint is the backend's receiver.
type Endpoint struct {
	URL     string
	Secrets Secrets
}

// Sender delivers events at least once, and tells the other gateways so that they need not.
type Sender struct {
	endpoint     Endpoint
	members      membership.Region
	logger       *slog.Logger
	transport    http.RoundTripper
	pendingCount atomic.Int64
	deliveredIDs expiring.Table[bool]
}

// NewSender returns a Sender that already learns of other gateways' deliveries.
func NewSender(endpoint Endpoint, members membership.Region, logger *slog.Logger) *Sender {
	s := &Sender{endpoint: endpoint, members: members, logger: logger, transport: http.DefaultTransport}
	membership.HandleJSON(members, membership.KindWebhookDelivery, func(now time.Time, id string) {
		s.deliveredIDs.Add(now, id, true, now.Add(deliveryRetention))
	})
	return s
}

// PendingCount returns the number of events that the backend has not confirmed.
func (s *Sender) PendingCount() int { return int(s.pendingCount.Load()) }

// StartDelivery sends event in the background, until it is confirmed or ctx ends.
func (s *Sender) StartDelivery(ctx context.Context, event Event) {
	logger := s.logger.With("show", event.Show, "state", event.State.String(), "id", event.ID())
	if s.PendingCount() >= maxPendingCount {
		logger.Error("webhook dropped: too many are pending", "limit", maxPendingCount)
		return
	}
	s.pendingCount.Add(1)
	go func() {
		defer s.pendingCount.Add(-1)
		if err := s.deliverEvent(ctx, event, logger); err != nil {
			logger.Error("webhook was not delivered by this gateway", "error", err)
		}
	}()
}

func (s *Sender) deliverEvent(ctx context.Context, event Event, logger *slog.Logger) error {
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	body, err := json.Marshal(map[string]any{
		"type": "show." + event.State.String(), "timestamp": time.Now().UTC(), "data": event,
	})
	if err != nil {
		return err
	}
	rank := rendezvous.HashShow(event.Show).FindRank(rankGateways(s.members, event.Show), s.members.GetSelf().ID)
	delay := time.Duration(rank) * takeoverDelay
	for retryDelay := minRetryDelay; ; retryDelay = min(2*retryDelay, maxRetryDelay) {
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
		if s.deliveredIDs.Lookup(event.ID()) {
			return nil
		}
		err := s.postMessage(ctx, event.ID(), body)
		if err == nil {
			break
		}
		if ctx.Err() != nil {
			return err
		}
		if retryDelay == minRetryDelay {
			logger.Warn("webhook failed, and will be retried", "error", err)
		}
		delay = retryDelay/2 + rand.N(retryDelay)
	}
	for _, gateway := range rankGateways(s.members, event.Show) {
		s.members.SendMessage(gateway.ID, membership.KindWebhookDelivery, membership.EncodeJSON(event.ID()))
	}
	return nil
}

// postMessage uses no http.Client, which would turn a redirect into a GET, and put the URL's query in its errors.
func (s *Sender) postMessage(ctx context.Context, id string, body []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.endpoint.URL, bytes.NewReader(body))
	if err != nil {
		return err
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
