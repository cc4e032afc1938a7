package viewer

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
)

// maxImmediateRetries is how many refusals in a row are followed to an alternate without waiting. After the first wait
// for a retry-after, it is one: overloaded relays name each other.
const maxImmediateRetries = 2

func (j *join) handleResponse(now time.Time, t *transaction, response *control.Response) {
	if j.regions.holdsAnswer(now, t, response) {
		return
	}
	switch {
	case response.Status == control.StatusOK:
		j.handleFlight(now, t, response)
	case j.pending != nil: // An attempt in another region has overtaken this one.
	case response.Status == control.StatusChallenge:
		if t.request.Challenge != response.Challenge && !t.state.isAnswered() {
			j.recordAnswer(now, t)
			t.request.Challenge = response.Challenge
			t.copyCount = 2
			t.sendTime = now
			j.postponeHedges(now)
			j.engine.events.emit(now, EventChallenged, t.subject)
		}
	case response.Status == control.StatusRetryAfter && t.request.Hedge == control.HedgeOfRequest:
		j.recordAnswer(now, t)
		j.handleDeclinedHedge(now, t, response)
	default:
		j.recordAnswer(now, t)
		j.handleRefusal(now, t, response)
	}
}

// recordAnswer notes that the link and the transport of t work.
func (j *join) recordAnswer(now time.Time, t *transaction) {
	// Copies share their transaction ID, so the sample is an upper bound. After an outage it is useless.
	const maxSample = time.Second
	network := &j.engine.network
	sample := now.Sub(t.subject.StartTime)
	if sample < maxSample && (!network.isRTTCurrent || sample < network.measuredRTT) {
		if t.subject.Path.TCP {
			sample /= 2 // The TCP handshake took one round trip.
		}
		network.recordRTT(sample, 0)
	}
	j.transport.recordAnswer(t.subject.Path)
	j.silentCount = 0
}

// postponeHedges gives a relay that has answered the time to admit the viewer.
func (j *join) postponeHedges(now time.Time) {
	j.attemptTime = now.Add(2*j.engine.network.rtt() + 2*hedgeDelay)
}

// handleRedundantAnswer keeps the hedges waiting while answers to the abandoned attempts arrive. On a slow uplink, the
// pending connection's check is queued behind those attempts.
func (j *join) handleRedundantAnswer(now time.Time, response *control.Response) {
	if j.pending != nil && response.VerifyIntegrity(j.engine.replyKey) {
		j.postponeHedges(now)
	}
}

func (j *join) handleFlight(now time.Time, t *transaction, response *control.Response) {
	e := j.engine
	c, err := openConnection(now, e, t, response)
	if err != nil {
		e.countDroppedDatagram()
		if errors.Is(err, ErrUntrusted) {
			j.handleUntrusted(now, t, err)
		}
		return
	}
	j.recordAnswer(now, t)
	j.untrusted = untrustedRelays{}
	j.abandonPending(now)
	j.abandonRequests(now, t.region)
	hello := control.Hello{
		Token: e.config.Token, RTT: e.network.measuredRTT, Continuation: e.playout.AppendContinuation(now, nil),
		IsPreparation: e.config.IsPreparation,
	}
	c.setHello(&hello)
	j.pending = c
	j.handshake = nil
	e.keyframeHedge.recordFlight(now)
	j.postponeHedges(now)
	c.startCheck(now, true)
	e.events.emit(now, EventHandshake, c.subject)
	e.handleEarlyPackets(now, t)
}

// handleAdmissionStatus handles an error response to the check that carries the pending connection's token.
func (j *join) handleAdmissionStatus(now time.Time, t *transaction, response *control.Response) {
	if response.Status == control.StatusPending {
		j.postponeHedges(now)
		return
	}
	if response.Status == control.StatusPathChanged && j.isPlaying() {
		j.finish(now)
		t.connection.handleStatus(now, response)
		return
	}
	j.pending = nil
	t.connection.removeCheck(now)
	if response.Status == control.StatusUnknownConnection {
		response = &control.Response{Status: response.Status} // The other fields have no integrity.
	}
	j.handleRefusal(now, t, response)
}

// handleRefusal handles an error response to a join or to the check that carries its token.
func (j *join) handleRefusal(now time.Time, t *transaction, response *control.Response) {
	if t.state.isAnswered() {
		return
	}
	e := j.engine
	e.transactions.recordAnswer(now, t, response)
	if j.state == joinRacingKeyframe {
		e.endJoin(now)
		return
	}
	j.transport.recordRefusal(now, t.subject.Path, response)
	// Only the answer to a check comes from an authenticated relay, so only that can stop a viewer.
	isFinal := response.Status >= control.StatusUnauthorized && t.request.Kind == control.KindCheck
	switch {
	case isFinal && e.recovery != nil && e.recovery.postponeFailover(now, response.Status):
	case isFinal && response.Status == control.StatusTokenExpired && e.config.CanRefreshToken:
		j.attemptTime = now
		j.targetIndex = 0
		if t.connection.tokenHash == control.HashToken(e.config.Token) {
			j.state = joinAwaitingToken
			if e.recovery != nil && !j.isFailover() {
				e.recovery.postponeMove(now)
			}
			e.events.emit(now, EventTokenExpired, t.subject)
		}
	case isFinal && response.Status < control.StatusRevoked && e.recovery != nil && e.recovery.isConnectionWorking():
		// The token can open no new session, but the present one outlasts it.
		e.endJoin(now)
		e.recovery.postponeMove(now)
	case isFinal:
		e.stop(StatusError{response.Status})
	default:
		j.untrusted.recordRefusal(now, t.subject.Path.Remote, response.Status)
		j.followAlternates(now, target{address: t.subject.Path.Remote, region: t.region}, response)
	}
}

// followAlternates continues at the relays that relay has named in its refusal, at once or after a retry-after.
func (j *join) followAlternates(now time.Time, relay target, refusal *control.Response) {
	if relay.region != j.preferredRegion {
		j.regions.handleRefusal(now, relay, refusal)
		return
	}
	// Full relays with stale gossip name each other, so the alternates are tried by the end of their
	// latest retry-after, and those without one first.
	slices.SortStableFunc(refusal.Alternates, func(a, b control.Relay) int {
		return j.refusals.retryTime(a).Compare(j.refusals.retryTime(b))
	})
	isFull := refusal.Status == control.StatusRetryAfter
	j.targets = appendRelays(nil, refusal.Alternates, relay.region, relay.address)
	if !isFull {
		j.targets = appendTarget(j.targets, relay) // It is alive and may have capacity, unlike an untested entry.
	}
	j.addEntries()
	if pass := j.engine.config.Pass; pass != nil && relay.region == j.engine.directory.passRegion {
		j.targets = appendRelays(j.targets, pass.Relays, relay.region, relay.address)
	}
	if isFull {
		j.targets = j.engine.directory.demoteFailedFamilies(append(slices.DeleteFunc(j.targets, relay.hasSameAddress), relay))
	}
	j.targetIndex = 0
	j.attemptTime = now
	j.redirectCount = min(j.redirectCount, math.MaxUint8-1) + 1
	j.retryCount++

	// A relay names no alternate if its region is full, or if it reaches no other node. One more attempt tells which.
	hasNoAlternate := isFull && len(refusal.Alternates) == 0
	maxRetryCount := maxImmediateRetries
	if isFull && j.hasWaited {
		maxRetryCount = 1
	}
	mustWait := j.retryCount > maxRetryCount || hasNoAlternate && j.hasSkippedRetryAfter
	if !mustWait && !isFull {
		return
	}
	j.hasSkippedRetryAfter = j.hasSkippedRetryAfter || hasNoAlternate
	retryTime := j.refusals.record(now, relay.address, refusal)
	next := j.targets[0].address
	switch {
	case mustWait:
		j.attemptTime = retryTime
	case j.refusals.isRefused(now, next):
		j.attemptTime = transport.PickEarlier(retryTime, j.refusals[next])
	default:
		return
	}
	j.retryCount = 0
	j.hasWaited = true
	j.promoteLeastRecentTarget()
}

// promoteLeastRecentTarget moves the target with the earliest last attempt to the front. Relays that refuse, and name
// only each other, then cannot keep the join from the other entries.
func (j *join) promoteLeastRecentTarget() {
	oldest := slices.MinFunc(j.targets, func(a, b target) int {
		return j.attemptTimes[a.address].Compare(j.attemptTimes[b.address])
	})
	j.targets = slices.Insert(slices.DeleteFunc(j.targets, oldest.hasSameAddress), 0, oldest)
	j.targets = j.engine.directory.demoteFailedFamilies(j.targets)
}
