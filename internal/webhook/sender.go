// Package webhook delivers the registry's events to the backend, as Standard Webhooks.
package webhook

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/support/httpclient"
)

const (
	requestTimeout = 15 * time.Second
	// maxResponseSize is how much of an answer is read, so that its connection can carry the next request.
	maxResponseSize = 64 << 10
)

// Endpoint is the backend's receiver.
type Endpoint struct {
	URL     string
	Secrets Secrets
	// Concurrency is the highest number of concurrent calls of DeliverEvent.
	Concurrency int
}

// Sender makes single attempts. The registry repeats those that fail. It is safe for concurrent use.
type Sender struct {
	endpoint  Endpoint
	logger    *slog.Logger
	warnings  rate.Sometimes
	transport atomic.Pointer[http.Transport]
}

// NewSender returns a Sender.
func NewSender(endpoint Endpoint, logger *slog.Logger) *Sender {
	s := &Sender{endpoint: endpoint, logger: logger, warnings: rate.Sometimes{Interval: 10 * time.Second}}
	transport := httpclient.NewPooledTransport(http.DefaultTransport.(*http.Transport))
	transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost = endpoint.Concurrency, endpoint.Concurrency
	transport.MaxIdleConns = endpoint.Concurrency
	transport.HTTP2.PingTimeout = requestTimeout // A backend with one thread answers no ping while it handles a request.
	s.transport.Store(transport)
	return s
}

// DeliverEvent returns nil if the backend has confirmed event.
func (s *Sender) DeliverEvent(ctx context.Context, event state.Event) error {
	transport := s.transport.Load()
	err := s.postMessage(ctx, transport, event.ID, encodeMessage(event))
	// A timeout leaves an HTTP/2 connection open, although it may be dead.
	if errors.Is(err, context.DeadlineExceeded) {
		s.transport.CompareAndSwap(transport, transport.Clone())
		transport.CloseIdleConnections()
	}
	if err != nil && ctx.Err() == nil {
		s.warnings.Do(func() {
			s.logger.Warn("webhook failed, and will be retried", "show", event.Show, "type", event.Type, "id", event.ID, "error", err)
		})
	}
	return err
}

func encodeMessage(event state.Event) []byte {
	var fields map[string]json.RawMessage
	_ = json.Unmarshal(event.Data, &fields) // Data is empty or an object.
	data := map[string]any{}
	for name, value := range fields {
		data[name] = value
	}
	for name, value := range map[string]any{
		"show": event.Show, "sequence": event.Sequence, "video_sequence": event.VideoSequence,
		"reason": event.Reason, "message": event.Message, "subject": event.Subject,
		"guest": event.Guest, "guest_sequence": event.GuestSequence,
	} {
		if value != "" && value != uint64(0) {
			data[name] = value
		}
	}
	body, _ := json.Marshal(map[string]any{ // These values are always encodable.
		"type": event.Type, "timestamp": time.UnixMilli(event.Time).UTC(), "data": data,
	})
	return body
}

// postMessage uses no http.Client, which would turn a redirect into a GET, and put the URL's query in its errors.
func (s *Sender) postMessage(ctx context.Context, transport http.RoundTripper, id string, body []byte) error {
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
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseSize) // Only the status counts.
	if response.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("the backend answered with status %d, expected 2xx", response.StatusCode)
	}
	return nil
}
