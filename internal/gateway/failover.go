package gateway

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

const (
	// hedgeDelay is how long a relay has to answer before the next is asked too. A healthy relay of
	// the same region takes a few milliseconds.
	hedgeDelay = 150 * time.Millisecond
	// spillDelay replaces it before the first serving relay that follows an origin-only one. A burst of starts delays that
	// one's answers, and a publisher stays where it has started.
	spillDelay   = time.Second
	relayTimeout = 3 * time.Second
	// maxHedgeBacklog is the number of unanswered offers from which a relay gets no hedge. The gateway or all relays are
	// busy then, and hedges would multiply their load.
	maxHedgeBacklog = 32
	// failureLifetime is how long an unreachable relay is tried last. It covers gossip's detection time.
	failureLifetime = 10 * time.Second
)

// failureTable remembers the relays that have recently not answered.
type failureTable struct {
	mutex sync.Mutex
	times map[ids.RelayID]time.Time
}

// recordCall reports whether the call is the first failure since the relay last answered.
func (f *failureTable) recordCall(relay ids.RelayID, hasFailed bool) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !hasFailed {
		delete(f.times, relay)
		return false
	}
	if f.times == nil {
		f.times = map[ids.RelayID]time.Time{}
	}
	_, isKnown := f.times[relay]
	f.times[relay] = time.Now()
	return !isKnown
}

func (f *failureTable) hasFailed(relay ids.RelayID) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return time.Since(f.times[relay]) <= failureLifetime
}

// moveFailedLast returns relays with the failed and the avoided ones at the end. An earlier one of avoided comes later,
// so a client that lists its latest failure first tries all relays in turn.
func (f *failureTable) moveFailedLast(relays []membership.Member, avoided ...ids.RelayID) []membership.Member {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	maps.DeleteFunc(f.times, func(_ ids.RelayID, failureTime time.Time) bool { return time.Since(failureTime) > failureLifetime })
	healthy, failed := partitionRelays(relays, func(id ids.RelayID) bool {
		_, hasFailed := f.times[id]
		return hasFailed || slices.Contains(avoided, id)
	})
	for _, avoidedID := range slices.Backward(avoided) {
		others, matches := partitionRelays(failed, func(id ids.RelayID) bool { return id == avoidedID })
		failed = append(others, matches...)
	}
	return append(healthy, failed...)
}

// partitionRelays keeps the order within each part.
func partitionRelays(
	relays []membership.Member, isMatch func(ids.RelayID) bool,
) (rest, matches []membership.Member) {
	for _, relay := range relays {
		if isMatch(relay.ID) {
			matches = append(matches, relay)
		} else {
			rest = append(rest, relay)
		}
	}
	return rest, matches
}

// backlogTable counts the unanswered offers of each relay.
type backlogTable struct {
	mutex  sync.Mutex
	counts map[ids.RelayID]int
}

// addOffers returns the new count.
func (b *backlogTable) addOffers(relay ids.RelayID, change int) int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	count := b.counts[relay] + change
	if b.counts[relay] = count; count == 0 {
		delete(b.counts, relay)
	}
	return count
}

type relayOffer struct {
	relay   membership.Member
	request *signaling.CreateSessionRequest
}

type creationResult struct {
	signaling.SessionState
	relay membership.Member
	err   error
	// isExclusive is that of the request.
	isExclusive bool
}

// createSession makes offers in order until a relay accepts. It moves on at once after a refusal or a
// failure, and after hedgeDelay without an answer.
func (g *gateway) createSession(offers []relayOffer) (creationResult, error) {
	results, done := make(chan creationResult), make(chan struct{})
	defer close(done)
	failure := errNoRelay
	isServing := func(member membership.Member) bool { return member.IsServingRelay() }
	if len(offers) == 0 && slices.ContainsFunc(g.GetMembers(), isServing) {
		failure = errRegionFull
	}
	for startedCount, pendingCount := 0, 0; startedCount < len(offers) || pendingCount > 0; {
		if startedCount < len(offers) {
			if startedCount > 0 {
				g.failovers.Inc()
			}
			g.backlogs.addOffers(offers[startedCount].relay.ID, 1)
			go g.offerToRelay(offers[startedCount].relay, offers[startedCount].request, results, done)
			startedCount++
			pendingCount++
		}
		delay := hedgeDelay
		if startedCount < len(offers) && offers[startedCount-1].relay.OriginOnly && !offers[startedCount].relay.OriginOnly {
			delay = spillDelay
		}
		if result, hasResult := g.waitForResult(results, delay, offers[startedCount:]); hasResult {
			if result.err == nil || isClientError(result.err) {
				return result, result.err
			}
			if _, isRefusal := errors.AsType[*rpc.Error](result.err); isRefusal {
				failure = errRegionFull
			}
			pendingCount--
		}
	}
	return creationResult{}, failure
}

// waitForResult returns false once delay has passed and selectHedge has succeeded.
func (g *gateway) waitForResult(
	results <-chan creationResult, delay time.Duration, remainingOffers []relayOffer,
) (_ creationResult, hasResult bool) {
	for ; ; delay = hedgeDelay {
		select {
		case result := <-results:
			return result, true
		case <-time.After(delay):
		}
		if g.selectHedge(remainingOffers) {
			return creationResult{}, false
		}
	}
}

// selectHedge moves the first offer whose relay has no backlog to the front, but passes no offer of another kind.
func (g *gateway) selectHedge(offers []relayOffer) bool {
	for index, offer := range offers {
		if offer.request != offers[0].request || offer.relay.OriginOnly != offers[0].relay.OriginOnly {
			break
		}
		if g.backlogs.addOffers(offer.relay.ID, 0) < maxHedgeBacklog {
			offers[0], offers[index] = offer, offers[0]
			return true
		}
	}
	return false
}

// offerToRelay sends its result to results. Once done is closed, it deletes the session instead.
func (g *gateway) offerToRelay(relay membership.Member, request *signaling.CreateSessionRequest, results chan<- creationResult, done <-chan struct{}) {
	ctx, cancel := context.WithTimeout(context.Background(), relayTimeout)
	defer cancel()
	state, err := rpc.Call[any, signaling.SessionState](ctx, g.RPCClient, relay.NodeAddress, signaling.CreateSessionPath, request)
	g.backlogs.addOffers(relay.ID, -1)
	if _, isRefusal := errors.AsType[*rpc.Error](err); g.failures.recordCall(relay.ID, err != nil && !isRefusal) {
		g.Logger.Warn("relay does not answer", "relay", relay.Name, "error", err)
	}
	select {
	case results <- creationResult{state, relay, err, request.IsExclusive}:
	case <-done:
		if err == nil {
			reference := signaling.SessionReference{Protocol: request.Protocol, Show: request.Show, Key: state.Key, TokenHash: request.Identity.TokenHash}
			// After a failure, the session's connection timeout ends it.
			_, _ = callSessionRelay[struct{}](context.Background(), g, relay, signaling.DeleteSessionPath, reference)
		}
	}
}
