package publisher

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

const (
	// connectionTimeout covers the first gateway's TCP and TLS handshakes on a round trip of up to 200 ms. After it, all
	// gateways are probed.
	connectionTimeout = 400 * time.Millisecond
	// A gateway that has not answered an offer in time gets a competitor, and may still answer first. firstAnswerTimeout
	// outlasts a burst of starts. reconnectionAnswerTimeout lets a gateway skip three dead origins.
	firstAnswerTimeout        = 2 * time.Second
	reconnectionAnswerTimeout = 750 * time.Millisecond
	probePollInterval         = 10 * time.Millisecond
)

// failoverState is what earlier connections have learned about the gateways.
type failoverState struct {
	// probes began in the silence that has ended the previous connection. It may be nil.
	probes *probeRound
	// avoidedRegions are tried last, in this order.
	avoidedRegions []string
	isReconnection bool
}

// offerResult is the outcome of one POST.
type offerResult struct {
	session      *signaling.Session
	gatewayIndex int
	err          error
}

// offerRace posts one offer to several gateways.
type offerRace struct {
	failoverState
	urls    []string
	options signaling.ClientOptions
	results chan offerResult
	// triedIndexes are the gateways that have got the offer, in order.
	triedIndexes []int
	pendingCount int
	reportedErr  error
}

// postOffer returns the first session or final refusal. Any other session never connects, and so replaces no publisher.
func postOffer(ctx context.Context, urls []string, state failoverState, options signaling.ClientOptions) offerResult {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	race := &offerRace{failoverState: state, urls: urls, options: options, results: make(chan offerResult, len(urls))}
	if len(urls) == 1 {
		return race.sendOffer(ctx, 0, options.HTTPClient)
	}
	if race.probes == nil && len(race.avoidedRegions) == 0 {
		if result, isFinal := race.tryFirstGateway(ctx); isFinal {
			return result
		}
	}
	if race.probes == nil {
		race.probes = startProbes(urls, options.HTTPClient)
	}
	return race.tryProbedGateways(ctx)
}

func (r *offerRace) sendOffer(ctx context.Context, index int, httpClient *http.Client) offerResult {
	options := r.options
	options.URL, options.HTTPClient = r.urls[index], httpClient
	session, err := signaling.Connect(ctx, options)
	if err == nil {
		session.HTTPClient = r.options.HTTPClient
	}
	return offerResult{session, index, err}
}

func (r *offerRace) startOffer(ctx context.Context, index int, httpClient *http.Client) {
	r.triedIndexes = append(r.triedIndexes, index)
	r.pendingCount++
	go func() { r.results <- r.sendOffer(ctx, index, httpClient) }()
}

func (r *offerRace) getAnswerTimeout() time.Duration {
	if r.isReconnection {
		return reconnectionAnswerTimeout
	}
	return firstAnswerTimeout
}

// tryFirstGateway needs no probe. A gateway that it has not reached stays untried, because the publisher's own network may
// be the cause.
func (r *offerRace) tryFirstGateway(ctx context.Context) (result offerResult, isFinal bool) {
	ctx, cancel := context.WithCancel(ctx) // An offer that is pending ends with postOffer.
	connectionTimer, answerTimer := time.AfterFunc(connectionTimeout, cancel), time.NewTimer(time.Hour)
	defer connectionTimer.Stop()
	r.startOffer(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) {
		connectionTimer.Stop()
		answerTimer.Reset(r.getAnswerTimeout())
	}}), 0, r.options.HTTPClient)
	select {
	case <-answerTimer.C:
		return result, false
	case result = <-r.results:
	}
	if _, isRefusal := errors.AsType[*signaling.StatusError](result.err); result.err != nil && !isRefusal {
		r.triedIndexes, r.pendingCount = nil, 0
		return result, false
	}
	return result, r.recordResult(result)
}

// tryProbedGateways posts to the gateways that answer their probes, each when the one before has failed or timed out.
func (r *offerRace) tryProbedGateways(ctx context.Context) offerResult {
	ticker := time.NewTicker(probePollInterval)
	defer ticker.Stop()
	for nextOfferTime := time.Now(); ; {
		probes := r.probes.listResults()
		index, canChange := r.pickGateway(probes)
		if index >= 0 && !time.Now().Before(nextOfferTime) {
			r.startOffer(ctx, index, r.probes.httpClient)
			nextOfferTime = time.Now().Add(r.getAnswerTimeout())
		}
		if r.pendingCount == 0 && !canChange {
			return offerResult{err: cmp.Or(r.reportedErr, probes[0].err)}
		}
		select {
		case result := <-r.results:
			if r.recordResult(result) {
				return result
			}
			nextOfferTime = time.Now()
		case <-ticker.C:
		case <-ctx.Done():
			return offerResult{err: ctx.Err()}
		}
	}
}

// pickGateway returns the best untried gateway that has answered, or -1 if there is none or a better one may still
// answer. A region that has got the offer comes last, because its gateways share their relays.
func (r *offerRace) pickGateway(probes []probeResult) (index int, canChange bool) {
	regionRanks := map[string]int{}
	for rank, region := range r.avoidedRegions {
		regionRanks[region] = 1 + rank
	}
	for rank, triedIndex := range r.triedIndexes {
		regionRanks[probes[triedIndex].region] = 1 + len(r.avoidedRegions) + rank
	}
	delete(regionRanks, "")
	order := make([]int, len(probes))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return regionRanks[probes[a].region] - regionRanks[probes[b].region] })
	for _, index := range order {
		switch state := probes[index].state; {
		case state == probePending:
			return -1, true
		case slices.Contains(r.triedIndexes, index):
		case state == probeAnswered:
			return index, true
		case state == probeSilent:
			canChange = true
		}
	}
	return -1, canChange
}

// recordResult reports whether result is a session, or a refusal that every gateway would repeat.
func (r *offerRace) recordResult(result offerResult) (isFinal bool) {
	r.pendingCount--
	refusal, isRefusal := errors.AsType[*signaling.StatusError](result.err)
	if isRefusal || r.reportedErr == nil { // A gateway's own answer says more than another's silence.
		r.reportedErr = result.err
	}
	// A proxy's own refusal has no region, and a gateway answers 404 only to a wrong path.
	return result.err == nil || isRefusal && !isTemporary(refusal) && refusal.Region != "" && refusal.Status != http.StatusNotFound
}

// isTemporary reports whether a later request, or another gateway, can succeed.
func isTemporary(refusal *signaling.StatusError) bool {
	return refusal.Status >= http.StatusInternalServerError || refusal.Status == http.StatusTooManyRequests
}
