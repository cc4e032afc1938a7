package viewer

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
)

// journal/region-failover.md has the measurements behind these values.
const (
	// regionSilenceTimeout exceeds the round trip of about 95% of links. A join without any answer then probes the other
	// regions, and tries one at its answer, or after as long again.
	regionSilenceTimeout = 160 * time.Millisecond
	// A join that the preferred region has answered and not admitted tries other regions after fallbackDelay.
	fallbackDelay = 750 * time.Millisecond
	// otherRegionDelay is how long a preferred region without an address has for its lookup.
	otherRegionDelay = 400 * time.Millisecond
	// A region replaces the first as the home region only if it is nearer by nearestMargin, which exceeds most jitter.
	nearestMargin = 15 * time.Millisecond
	// confirmationProbeCount relays of the preferred region are probed when another region has shown that the link works.
	confirmationProbeCount = 3
	// Another region's answer shows that only for confirmationLifetime.
	confirmationLifetime = time.Second
)

// regionHedgeState is how far a join has turned to other regions. The next step is due at regionHedge.stepTime.
type regionHedgeState uint8

const (
	// regionsAwaitingPreferred leaves the join to the preferred region.
	regionsAwaitingPreferred regionHedgeState = iota
	// regionsMeasuring has probed all regions to find the nearest.
	regionsMeasuring
	// regionsComparing gives the preferred region nearestMargin more than nearestRegion, which has answered first.
	regionsComparing
	// regionsSurveying has probed the other regions, and tries the first that answers.
	regionsSurveying
	// regionsHedging tries another region at each step.
	regionsHedging
)

// regionHedge adds attempts in other regions to a join, and decides when one may win.
//
// Silence alone does not tell a dead region from a dead link. Another region's answer shows that the link works, so the
// preferred region is then asked once more, and wins if it answers within its round trip. That confirmation
// overlaps the second round trip of the other region's handshake, and so usually takes no time.
type regionHedge struct {
	join                        *join
	state                       regionHedgeState
	stepTime                    time.Time
	attemptCount, nearestRegion int
	// isFailover marks the join of a recovery, whose restarts and resumes stand for the preferred region's attempts.
	isFailover bool
	// hasPreferredAnswer is set by any answer of the preferred region.
	hasPreferredAnswer bool
	// answerTime is the latest answer of another region. The preferred region has until confirmationDeadline.
	answerTime, confirmationDeadline time.Time
	// retryTimes holds the end of each full region's retry-after, and refusalCounts the refusals since the previous one.
	retryTimes    map[int]time.Time
	refusalCounts map[int]int
	// held waits for the confirmation, or is nil.
	held *heldFlight
}

// heldFlight is a server flight of another region.
type heldFlight struct {
	transaction *transaction
	response    control.Response
	releaseTime time.Time
}

// start schedules the first step. isFirstJoin is false if the caller has chosen the join's first relay.
func (h *regionHedge) start(now time.Time, j *join, isFirstJoin bool) {
	e := j.engine
	*h = regionHedge{join: j, stepTime: now.Add(max(regionSilenceTimeout, e.network.answerTimeout(0, fallbackDelay)))}
	switch {
	case len(e.config.Regions) == 1:
	case !isFirstJoin:
		h.stepTime = now.Add(fallbackDelay)
	case len(j.targets) == 0 || e.directory.fallbackRegion != nil:
		h.state, h.stepTime = regionsHedging, now
	case e.config.MeasuresRegions && e.directory.getEstimate(j.preferredRegion).rtt == 0:
		h.state, h.stepTime = regionsMeasuring, now.Add(fallbackDelay)
		e.survey.probeRegion(now, j.preferredRegion)
		h.probeOtherRegions(now)
	}
}

// startFailover makes the join try only other regions than the session's.
func (h *regionHedge) startFailover(now time.Time) {
	h.isFailover, h.join.targets = true, nil
	h.state, h.stepTime = regionsAwaitingPreferred, now
	d := &h.join.engine.directory
	if regions := d.listFallbackRegions(d.region); len(regions) == 1 || len(d.getEstimate(regions[0]).relays) > 0 {
		h.state = regionsHedging
	}
}

func (h *regionHedge) probeOtherRegions(now time.Time) {
	e := h.join.engine
	for _, region := range e.directory.sortOtherRegions(h.join.preferredRegion) {
		e.survey.probeRegion(now, region)
	}
}

// poll takes the step that is due, and returns the next deadline.
func (h *regionHedge) poll(now time.Time) time.Time {
	j := h.join
	if held := h.held; held != nil {
		if now.Before(held.releaseTime) {
			return held.releaseTime
		}
		h.held = nil
		if slices.Contains(j.engine.transactions.pending, held.transaction) {
			j.handleResponse(now, held.transaction, &held.response)
		}
	}
	e := j.engine
	isMoveOptional := e.recovery != nil && e.recovery.isMoveOptional()
	if len(e.config.Regions) == 1 || isMoveOptional || h.awaitsAdmission() {
		return time.Time{}
	}
	switch {
	case now.Before(h.stepTime):
	case h.state == regionsComparing:
		h.preferRegion(now, h.nearestRegion)
	case h.state == regionsAwaitingPreferred && !h.hasPreferredAnswer:
		h.state, h.stepTime = regionsSurveying, now.Add(e.network.stretchInterval(now, regionSilenceTimeout))
		h.probeOtherRegions(now)
	default:
		h.tryNextRegion(now)
	}
	return h.stepTime
}

// awaitsAdmission reports whether a relay has sent its flight, and its time for the admission has not run out.
func (h *regionHedge) awaitsAdmission() bool { return h.join.pending != nil && h.join.silentCount == 0 }

// tryNextRegion tries the next region in turn whose retry-after is not running.
func (h *regionHedge) tryNextRegion(now time.Time) {
	d := &h.join.engine.directory
	regions := d.listFallbackRegions(h.join.preferredRegion)
	if d.fallbackRegion != nil {
		regions = moveToFront(regions, *d.fallbackRegion)
	}
	regions = slices.DeleteFunc(regions, func(region int) bool { return now.Before(h.retryTimes[region]) })
	if len(regions) == 0 {
		h.stepTime = now.Add(regionSilenceTimeout)
		return
	}
	h.tryRegion(now, regions[h.attemptCount%len(regions)])
}

// tryRegion starts an attempt at the relay of region that was tried least recently, and schedules the next step.
func (h *regionHedge) tryRegion(now time.Time, region int) {
	j, e := h.join, h.join.engine
	delay := regionSilenceTimeout
	if targets := h.sortByAttempt(e.directory.listRegionTargets(region)); len(targets) > 0 {
		relay := targets[0]
		j.startAttempt(now, relay, j.transport.useTCP)
		rtt := cmp.Or(e.directory.getEstimate(region).rtt, e.network.rtt()+regionSilenceTimeout)
		delay = rtt + retransmitInterval // That covers one retransmission.
		if h.attemptCount++; j.silentCount > fastHedgeCount {
			if j.transport.allowsFallback(now) {
				j.startAttempt(now, relay, !j.transport.useTCP)
			}
			delay = max(delay, slowHedgeDelay)
		}
	}
	h.state, h.stepTime = regionsHedging, now.Add(e.network.stretchInterval(now, delay))
}

// sortByAttempt puts the targets first that were tried least recently.
func (h *regionHedge) sortByAttempt(targets []target) []target {
	return slices.SortedStableFunc(slices.Values(targets), func(a, b target) int {
		return h.join.attemptTimes[a.address].Compare(h.join.attemptTimes[b.address])
	})
}

// chooseRedirectCount spares a relay that another region has named for the show a second placement.
func (h *regionHedge) chooseRedirectCount(relay target) uint8 {
	if relay.region == h.join.preferredRegion {
		return h.join.redirectCount
	}
	if relay.id != 0 {
		return 1
	}
	return uint8(min(h.refusalCounts[relay.region], math.MaxUint8))
}

// handleProbeAnswer handles the answer of relay to a probe of any part of the Engine.
func (h *regionHedge) handleProbeAnswer(now time.Time, relay target, status control.Status) {
	j := h.join
	switch {
	case relay.region == j.preferredRegion:
		if !h.hasPreferredAnswer && !h.answerTime.IsZero() && status == control.StatusOK && !h.isFailover {
			h.returnToPreferred(now, relay)
		}
		h.recordPreferredAnswer(now)
	case status != control.StatusOK:
	case h.state == regionsMeasuring:
		h.state, h.nearestRegion, h.stepTime = regionsComparing, relay.region, now.Add(nearestMargin)
	case h.state == regionsComparing:
	case h.state == regionsSurveying && !h.awaitsAdmission():
		h.recordOtherAnswer(now)
		h.tryNextRegion(now)
	default:
		h.recordOtherAnswer(now)
	}
}

// preferRegion makes region, which has answered first, the home region.
func (h *regionHedge) preferRegion(now time.Time, region int) {
	j, d := h.join, &h.join.engine.directory
	d.homeRegion, j.preferredRegion = region, region
	d.setRegion(region)
	j.targets = d.listRegionTargets(region)
	j.targetIndex, j.silentCount = 0, 0
	j.engine.network.replaceRTT(d.getEstimate(region).rtt)
	j.engine.transactions.removeKind(now, control.KindJoin)
	h.recordPreferredAnswer(now)
	j.attemptTime = now
}

// returnToPreferred continues at relay, which has answered a probe of the confirmation.
func (h *regionHedge) returnToPreferred(now time.Time, relay target) {
	j := h.join
	if j.isPlaying() {
		return
	}
	h.held = nil
	j.abandonPending(now)
	j.engine.transactions.remove(now, func(t *transaction) bool {
		return t.request.Kind == control.KindJoin && t.region != j.preferredRegion
	})
	j.targets = slices.Insert(slices.DeleteFunc(j.targets, relay.hasSameAddress), 0, relay)
	j.targetIndex, j.attemptTime = 0, now
}

func (h *regionHedge) recordPreferredAnswer(now time.Time) {
	if !h.hasPreferredAnswer && !h.isFailover {
		h.state, h.stepTime = regionsAwaitingPreferred, now.Add(fallbackDelay)
	}
	h.hasPreferredAnswer = true
}

// recordOtherAnswer starts the confirmation, unless a recent answer of another region has.
func (h *regionHedge) recordOtherAnswer(now time.Time) {
	j, e := h.join, h.join.engine
	isConfirming := now.Sub(h.answerTime) < confirmationLifetime
	if h.answerTime = now; isConfirming {
		return
	}
	h.confirmationDeadline = now.Add(e.network.rtt() + e.network.answerMargin())
	targets := h.sortByAttempt(j.targets)
	switch {
	case h.isFailover:
		e.recovery.confirmSilence(now)
	case len(targets) == 0:
		h.confirmationDeadline = now.Add(otherRegionDelay)
	case !h.hasPreferredAnswer:
		for index := range confirmationProbeCount {
			e.survey.probeRelay(now, targets[index%len(targets)])
		}
	}
}

// holdsAnswer reports whether the join must not handle response, the answer to its attempt t, now.
func (h *regionHedge) holdsAnswer(now time.Time, t *transaction, response *control.Response) bool {
	j, e := h.join, h.join.engine
	if t.region == j.preferredRegion {
		h.recordPreferredAnswer(now)
		if j.pending == nil || j.pending.region != t.region {
			h.held = nil
			return j.isPlaying()
		}
		return false
	}
	h.recordOtherAnswer(now)
	estimate := e.directory.getEstimate(t.region)
	// Copies share their transaction ID, so the sample is an upper bound.
	if sample := now.Sub(t.subject.StartTime); estimate.rtt == 0 && sample < confirmationLifetime {
		estimate.recordRTT(sample)
	}
	switch {
	case h.awaitsAdmission() || h.held != nil:
		return true
	case response.Status == control.StatusChallenge:
		return false
	case response.Status != control.StatusOK:
		if !t.isAnswered {
			j.handleRefusal(now, t, response)
		}
		return true
	}
	// Without a pass, media follows the Hello's round trip.
	releaseTime := h.confirmationDeadline
	if t.request.Pass == nil && len(j.targets) > 0 || h.isFailover {
		releaseTime = releaseTime.Add(-estimate.rtt)
	}
	if now.Before(releaseTime) {
		h.held = &heldFlight{transaction: t, response: *response, releaseTime: releaseTime}
		h.held.response.DTLS, t.sendTime = bytes.Clone(response.DTLS), time.Time{}
		return true
	}
	if estimate.rtt > 0 {
		e.network.replaceRTT(estimate.rtt)
	}
	return false
}

// handleRefusal continues at the relays that relay, of another region, has named. If that region is full, it continues
// at the next.
func (h *regionHedge) handleRefusal(now time.Time, relay target, refusal *control.Response) {
	j, d := h.join, &h.join.engine.directory
	if h.retryTimes == nil {
		h.retryTimes, h.refusalCounts = map[int]time.Time{}, map[int]int{}
	}
	d.recordRegionRelays(relay, refusal)
	h.refusalCounts[relay.region]++
	retryTime := now
	if refusal.Status != control.StatusRedirect || h.refusalCounts[relay.region] > maxImmediateRetries {
		retryTime = j.refusals.record(now, relay.address, refusal)
	}
	if len(refusal.Alternates) > 0 && h.refusalCounts[relay.region] <= maxImmediateRetries {
		h.tryRegion(now, relay.region)
		return
	}
	h.retryTimes[relay.region], h.refusalCounts[relay.region] = retryTime, 0
	d.getEstimate(relay.region).spareCapacity = 0
	h.attemptCount, h.stepTime = 0, transport.PickEarlier(h.stepTime, now)
}
