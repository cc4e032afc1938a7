package viewer

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
)

// handleProbeAnswer handles the answer of relay to a probe of any part of the Engine.
func (h *regionHedge) handleProbeAnswer(now time.Time, relay target, status control.Status) {
	j, isFirstAnswer := h.join, !h.measurementTime.IsZero()
	h.measurementTime = time.Time{}
	switch {
	case relay.region == j.preferredRegion:
		if !h.hasPreferredAnswer && !h.answerTime.IsZero() && status == control.StatusOK && !h.isFailover {
			h.returnToPreferred(now, relay)
		}
		h.recordPreferredAnswer(now)
	case status != control.StatusOK:
	case h.state == regionsMeasuring || isFirstAnswer:
		h.state, h.nearestRegion, h.stepTime = regionsComparing, relay.region, now.Add(nearestMargin)
	case h.state == regionsComparing:
	case h.state == regionsSurveying && !h.awaitsAdmission():
		h.recordOtherAnswer(now)
		h.tryNextRegion(now)
	default:
		h.recordOtherAnswer(now)
	}
}

func (h *regionHedge) setHomeRegion(region int) {
	j, d := h.join, &h.join.engine.directory
	d.homeRegion, j.preferredRegion = region, region
	d.setRegion(region)
	j.targets, j.targetIndex = d.listRegionTargets(region), 0
}

// preferRegion starts again in region, which has answered a probe first.
func (h *regionHedge) preferRegion(now time.Time, region int) {
	j, d := h.join, &h.join.engine.directory
	h.setHomeRegion(region)
	j.silentCount = 0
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
	h.confirmationDeadline = now.Add(cmp.Or(h.preferredRTT, e.network.rtt()) + e.network.answerMargin())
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
	if !h.measurementTime.IsZero() && t.region != j.preferredRegion {
		h.setHomeRegion(t.region) // Its answer has preceded those of all probes.
	}
	h.measurementTime = time.Time{}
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
		if !t.state.isAnswered() {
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
		h.preferredRTT = cmp.Or(h.preferredRTT, e.network.measuredRTT)
		e.network.replaceRTT(estimate.rtt)
	}
	h.attemptCount = 0 // If the token needs a refresh, the next attempt is in the first choice again.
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
