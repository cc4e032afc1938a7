package publisher

import (
	"cmp"
	"errors"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

const (
	// maxAvoidedCount is one less than the number of origins that a gateway tries.
	maxAvoidedCount = 3
	// After a connection that lasted stableDuration, the next attempt is immediate. Otherwise the delay
	// doubles from minRetryDelay to maxRetryDelay.
	stableDuration = 2 * time.Second
	minRetryDelay  = 100 * time.Millisecond
	maxRetryDelay  = 2 * time.Second
	// A reconnection has helped if its origin has answered without lateness for helpfulDuration. Each session in a row that
	// meets silence before that doubles the timeout, up to maxSilenceDoublingCount times. See journal/phone-publisher.md.
	helpfulDuration         = 6 * time.Second
	maxSilenceDoublingCount = 3
)

// Reconnection decides when a publisher connects again, and what its next offer tells a liverelay gateway about its
// earlier sessions. Publish has one, and so does any other caller of Connect. The zero value precedes the first offer.
type Reconnection struct {
	// nextDelay follows the next failure. hasSession is true once a server has accepted an offer.
	nextDelay  time.Duration
	hasSession bool
	// admission is the latest signaling.Session.Admission.
	admission string
	// value is the signaling.ReconnectHeader of the latest session that sent media.
	value string
	// avoidedNames are the sessions that have failed since the last stable one, latest first.
	avoidedNames []string
	// hasRejectedFallback is true from errNetworkWorks until the next stable session.
	hasRejectedFallback bool
	// failureCount counts the sessions that have failed since the last stable one, which is included.
	failureCount int
	// silenceCount counts the sessions in a row whose media met silence.
	silenceCount int
	// gatewayRound selects the gateways of a long list.
	gatewayRound int
	failover     failoverState
}

// shouldRejectFallback reports whether avoidedNames, for which a gateway offers the standby's relay, may result from the
// host's own outage.
func (r *Reconnection) shouldRejectFallback() bool {
	return len(r.avoidedNames) > 1 && !r.hasRejectedFallback
}

// PrepareOptions returns the options of the next connection.
func (r *Reconnection) PrepareOptions(options Options) Options {
	urls := selectGateways(options.listURLs(), r.gatewayRound)
	for index, endpointURL := range urls {
		urls[index] = r.buildURL(endpointURL)
	}
	options.URL, options.FallbackURLs = urls[0], urls[1:]
	options.admission, options.rejectsFallback = r.admission, r.shouldRejectFallback()
	options.silenceDoublingCount = min(max(r.silenceCount-1, 0), maxSilenceDoublingCount)
	options.failover, r.failover.probes = r.failover, nil
	return options
}

// PlanRetry follows each failed Connect, and each RecordSession.
func (r *Reconnection) PlanRetry(err error) (delay time.Duration, isRetryable bool) {
	if r.failover.probes == nil { // Probes refer to the present selection.
		r.gatewayRound++
	}
	delay, isRetryable = r.nextDelay, r.hasSession
	if !r.hasSession {
		delay = max(delay, minRetryDelay)
	}
	if refusal, ok := errors.AsType[*signaling.StatusError](err); ok {
		delay, isRetryable = max(delay, refusal.RetryAfter), isTemporary(refusal)
	}
	r.nextDelay = min(max(2*delay, minRetryDelay), maxRetryDelay)
	return delay, isRetryable
}

// RecordSession notes a closed connection. hasFailed is true if its origin was silent or unreachable.
func (r *Reconnection) RecordSession(client *Client, duration time.Duration, hasFailed bool) {
	isStable := duration >= stableDuration
	r.hasSession, r.admission = true, cmp.Or(client.session.Admission, r.admission)
	r.failover.probes, r.failover.isReconnection = client.probes, true
	if r.nextDelay = max(r.nextDelay, minRetryDelay); isStable {
		r.nextDelay = 0
	}
	if errors.Is(client.err, errNetworkWorks) {
		r.avoidedNames, r.hasRejectedFallback = r.avoidedNames[:1], true
		r.failureCount, r.failover.avoidedRegions = 1, nil
		return
	}
	if client.hasHelped(cmp.Or(client.silence.firstSendTime, client.createTime.Add(duration))) {
		r.silenceCount = 0
	}
	if client.hasStarted() {
		r.value = client.session.Reconnect
		if errors.Is(client.err, ErrOriginSilent) {
			r.silenceCount++
		}
	}
	if isStable && client.hasStarted() {
		r.avoidedNames, r.hasRejectedFallback = nil, false
		r.failureCount, r.failover.avoidedRegions = 0, nil
	}
	// Other WHIP servers issue no admission.
	if sessionURL, err := url.Parse(client.session.URL); err == nil && hasFailed && client.session.Admission != "" {
		r.avoidedNames = slices.Insert(r.avoidedNames, 0, path.Base(sessionURL.Path))
		r.avoidedNames = r.avoidedNames[:min(len(r.avoidedNames), maxAvoidedCount)]
		if r.failureCount++; r.failureCount%maxAvoidedCount == 0 {
			r.avoidRegion(client.session.Region)
		}
	}
}

// avoidRegion tries region last. Its gateway answers, but the publisher does not reach its relays.
func (r *Reconnection) avoidRegion(region string) {
	others := slices.DeleteFunc(slices.Clone(r.failover.avoidedRegions), func(other string) bool { return other == region })
	r.failover.avoidedRegions = append(others, region)
}

// buildURL adds the parameters of the next offer to endpointURL.
func (r *Reconnection) buildURL(endpointURL string) string {
	parameters := url.Values{"avoid": r.avoidedNames}
	if r.value != "" {
		parameters.Set(signaling.ReconnectParameter, r.value)
	}
	switch query := parameters.Encode(); {
	case query == "":
		return endpointURL
	case strings.Contains(endpointURL, "?"):
		return endpointURL + "&" + query
	default:
		return endpointURL + "?" + query
	}
}
