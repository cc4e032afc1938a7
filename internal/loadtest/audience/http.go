package audience

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"
)

// httpRetryDelay follows a failed request that names no Retry-After.
const httpRetryDelay = 250 * time.Millisecond

// httpRequests runs a player's HTTP requests over the viewer's link, and returns their results to
// the worker.
type httpRequests struct {
	viewer *viewer
	client atomic.Pointer[http.Client]
	// ctx is nil until the first request after a reset.
	ctx    context.Context
	cancel context.CancelFunc
}

// RoundTrip implements http.RoundTripper, so that a session's client follows a reset.
func (h *httpRequests) RoundTrip(request *http.Request) (*http.Response, error) {
	return h.client.Load().Transport.RoundTrip(request)
}

// start calls perform on another goroutine, then finish on the worker, unless reset comes first.
func (h *httpRequests) start(perform func(context.Context, *http.Client) error, finish func(now time.Time, err error)) {
	v := h.viewer
	if h.ctx == nil {
		h.ctx, h.cancel = context.WithCancel(context.Background())
		h.client.Store(v.newHTTPClient(h.ctx))
	}
	ctx, device := h.ctx, v.device
	go func() {
		err := perform(ctx, &http.Client{Transport: h})
		v.worker.Post(func(now time.Time) {
			if ctx.Err() == nil {
				device.RequestPoll()
				finish(now, err)
			}
		})
	}()
}

// retry runs action at deadline, unless reset comes first.
func (h *httpRequests) retry(deadline time.Time, action func(now time.Time)) {
	ctx := h.ctx
	h.viewer.schedule(deadline, func(now time.Time) {
		if ctx.Err() == nil {
			action(now)
		}
	})
}

// reset cancels the requests in progress. The next request opens a new connection.
func (h *httpRequests) reset() {
	if h.ctx != nil {
		h.cancel()
		go h.client.Load().CloseIdleConnections() // The TLS close_notify waits for this worker.
		h.ctx = nil
	}
}
