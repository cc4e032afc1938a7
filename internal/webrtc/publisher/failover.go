package publisher

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// A gateway that has exceeded one of these timeouts gets a competitor, and may still answer first.
const (
	// connectionTimeout covers the TCP and TLS handshakes on a round trip of up to 200 ms.
	connectionTimeout = 400 * time.Millisecond
	// answerTimeout lets a gateway try a second origin.
	answerTimeout = 2 * time.Second
)

// offerResult is the outcome of one POST.
type offerResult struct {
	session *signaling.Session
	err     error
}

// postOffer posts to urls in order, each when the one before has failed or exceeded a timeout, and returns the first
// session or final refusal. Any other session never connects, and so replaces no publisher.
func postOffer(ctx context.Context, urls []string, options signaling.ClientOptions) (*signaling.Session, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, timeouts := make(chan offerResult, len(urls)), make(chan struct{}, len(urls))
	var reportedErr error
	for startedCount, failedCount := 0, 0; failedCount < len(urls); {
		if startedCount < len(urls) {
			options.URL = urls[startedCount]
			startedCount++
			go postWithTimeouts(ctx, options, results, timeouts)
		}
		select {
		case <-timeouts:
		case result := <-results:
			refusal, isRefusal := errors.AsType[*signaling.StatusError](result.err)
			if result.err == nil || isRefusal && !isTemporary(refusal) {
				return result.session, result.err
			}
			// A gateway's own answer says more than another's silence.
			if failedCount++; isRefusal || reportedErr == nil {
				reportedErr = result.err
			}
		}
	}
	return nil, reportedErr
}

// postWithTimeouts sends one result, and before it at most one timeout.
func postWithTimeouts(ctx context.Context, options signaling.ClientOptions, results chan<- offerResult, timeouts chan<- struct{}) {
	var hasTimedOut atomic.Bool
	timer := time.AfterFunc(connectionTimeout, func() {
		if !hasTimedOut.Swap(true) {
			timeouts <- struct{}{}
		}
	})
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { timer.Reset(answerTimeout) }}
	session, err := signaling.Connect(httptrace.WithClientTrace(ctx, trace), options)
	timer.Stop()
	results <- offerResult{session, err}
}

// isTemporary reports whether a later request, or another gateway, can succeed.
func isTemporary(refusal *signaling.StatusError) bool {
	return refusal.Status >= http.StatusInternalServerError || refusal.Status == http.StatusTooManyRequests
}
