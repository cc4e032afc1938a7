package backend

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	// answerTimeout is twice the second within which a gateway answers a cue.
	answerTimeout = 2 * time.Second
	// slowAnswerTimeout is for an end, which first waits 2.5 s for the latest cue, and for all pages of a reading.
	slowAnswerTimeout = answerTimeout + 2500*time.Millisecond
	repeatDelay       = 100 * time.Millisecond
	// idleConnectionCount per gateway lets 1,000 calls a second take 250 ms each.
	idleConnectionCount = 256
	// totalIdleConnectionCount bounds the descriptors that many gateways keep. It limits no request.
	totalIdleConnectionCount = 4 * idleConnectionCount
)

var errNoGateway = errors.New("no gateway is alive")

// refusal is an answer other than 2xx.
type refusal struct {
	status     int
	body       []byte
	retryAfter time.Duration
}

func (r *refusal) Error() string {
	return fmt.Sprintf("status %d: %.200s", r.status, bytes.TrimSpace(r.body))
}

// repeatCall runs attempt at a random live gateway until it succeeds, or record.RepeatTime has passed.
func (b *Backend) repeatCall(ctx context.Context, timeout time.Duration, attempt func(ctx context.Context, gatewayURL string) error) record.Call {
	startTime := time.Now()
	call := record.Call{Start: record.ConvertToMillis(b.Clock.GetOffset(startTime)), HasGivenUp: true}
	for time.Since(startTime) < record.RepeatTime && ctx.Err() == nil {
		err := errNoGateway
		if urls := b.ListLiveGateways(); len(urls) > 0 {
			attemptContext, cancel := context.WithTimeout(ctx, timeout)
			err = attempt(attemptContext, urls[rand.IntN(len(urls))])
			cancel()
		}
		if err == nil {
			call.HasGivenUp = false
			break
		}
		call.FailureCount++
		delay := repeatDelay
		if refused, isRefusal := errors.AsType[*refusal](err); isRefusal {
			delay = min(max(delay, refused.retryAfter), record.RepeatTime-time.Since(startTime))
		}
		b.reportFailure(err)
		periodic.Sleep(ctx, delay)
	}
	call.Elapsed = record.ConvertToMillis(time.Since(startTime) + time.Millisecond - 1)
	return call
}

// repeatPost is repeatCall for one request.
func (b *Backend) repeatPost(ctx context.Context, timeout time.Duration, path string, body any) record.Call {
	encoded, _ := json.Marshal(body) // The callers pass only strings, numbers and valid JSON.
	status := 0
	call := b.repeatCall(ctx, timeout, func(ctx context.Context, gatewayURL string) (err error) {
		status, _, err = b.sendRequest(ctx, http.MethodPost, gatewayURL+path, encoded)
		return err
	})
	call.IsPending = status == http.StatusAccepted
	return call
}

func (b *Backend) sendRequest(ctx context.Context, method, url string, body []byte) (status int, answer []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Authorization", "Bearer "+b.AdminToken)
	response, err := b.httpClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	answer, err = io.ReadAll(response.Body)
	if err == nil && response.StatusCode/100 != 2 {
		seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
		err = fmt.Errorf("%s %s: %w", method, url, &refusal{response.StatusCode, answer, time.Duration(seconds) * time.Second})
	}
	return response.StatusCode, answer, err
}
