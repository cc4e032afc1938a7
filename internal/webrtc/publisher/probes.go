package publisher

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

const (
	// probeTimeout covers TCP, TLS and the request on a round trip of 1 s, and one retransmission.
	probeTimeout = 5 * time.Second
	// A gateway is silent if it has not answered silenceDelay after the first one did. That answer rules out the
	// publisher's own outage. After failureDelay, it counts as failed.
	silenceDelay = 200 * time.Millisecond
	failureDelay = time.Second
	// One connection uses at most maxGatewayCount gateways, of which preferredGatewayCount are the first of the list.
	maxGatewayCount       = 8
	preferredGatewayCount = 3
)

type probeState int

const (
	probePending probeState = iota
	probeSilent
	probeFailed
	probeAnswered
)

// probeResult describes one gateway.
type probeResult struct {
	state probeState
	// region is empty unless a liverelay gateway has answered.
	region string
	err    error
}

// probeRound sends one GET without a token to all selected gateways at once. It releases its connections by itself.
// See journal/gateway-failover.md.
type probeRound struct {
	// httpClient keeps the connections, so that an offer takes one round trip.
	httpClient *http.Client

	mutex           sync.Mutex
	results         []probeResult
	firstAnswerTime time.Time
}

// selectGateways bounds the probes of a long list. It divides the rest of the list into ranges of growing size, so that
// both the next region and distant ones are likely to be included, and takes another entry of each range in each round.
func selectGateways(urls []string, round int) []string {
	if len(urls) <= maxGatewayCount {
		return urls
	}
	selected := slices.Clone(urls[:preferredGatewayCount])
	for start := preferredGatewayCount; len(selected) < maxGatewayCount; {
		growth := math.Pow(float64(len(urls))/float64(start), 1/float64(maxGatewayCount-len(selected)))
		end := max(int(math.Round(float64(start)*growth)), start+1)
		selected, start = append(selected, urls[start+round%(end-start)]), end
	}
	return selected
}

// startProbes takes the show's endpoints, and an optional client.
func startProbes(urls []string, base *http.Client) *probeRound {
	httpClient := *cmp.Or(base, http.DefaultClient)
	if shared, ok := cmp.Or(httpClient.Transport, http.DefaultTransport).(*http.Transport); ok {
		own := shared.Clone()
		own.DisableKeepAlives, own.IdleConnTimeout, own.TLSHandshakeTimeout = false, probeTimeout, probeTimeout
		httpClient.Transport = own
	}
	round := &probeRound{httpClient: &httpClient, results: make([]probeResult, len(urls))}
	for index, endpointURL := range urls {
		go func() {
			region, err := round.sendProbe(endpointURL)
			round.mutex.Lock()
			defer round.mutex.Unlock()
			if err != nil {
				round.results[index] = probeResult{state: probeFailed, err: err}
				return
			}
			round.results[index] = probeResult{state: probeAnswered, region: region}
			round.firstAnswerTime = cmp.Or(round.firstAnswerTime, time.Now())
		}()
	}
	return round
}

// sendProbe relies on RFC 9725 4.1, by which an endpoint answers GET without content.
func (r *probeRound) sendProbe(endpointURL string) (region string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, endpointURL, nil)
	if err != nil {
		return "", err
	}
	response, err := r.httpClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusInternalServerError { // A load balancer has no gateway.
		return "", fmt.Errorf("GET %s: %w", request.URL.Redacted(), &signaling.StatusError{Status: response.StatusCode})
	}
	if response.StatusCode/100 != 2 { // It is no StatusError, because it says nothing about the publisher's token.
		return "", fmt.Errorf("GET %s: status %d, expected a WHIP endpoint", request.URL.Redacted(), response.StatusCode)
	}
	return response.Header.Get(signaling.RegionHeader), nil
}

// listResults returns the present result for each URL.
func (r *probeRound) listResults() []probeResult {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	results := slices.Clone(r.results)
	for index := range results {
		switch delay := time.Since(r.firstAnswerTime); {
		case results[index].state != probePending || r.firstAnswerTime.IsZero():
		case delay >= failureDelay:
			results[index].state = probeFailed
		case delay >= silenceDelay:
			results[index].state = probeSilent
		}
	}
	return results
}

// isGatewayLost reports whether the gateway at index has not answered, although another has.
func (r *probeRound) isGatewayLost(index int) bool {
	results := r.listResults()
	hasAnswer := slices.ContainsFunc(results, func(result probeResult) bool { return result.state == probeAnswered })
	return hasAnswer && (results[index].state == probeSilent || results[index].state == probeFailed)
}
