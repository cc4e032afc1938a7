package viewer

import (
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
	// The first measurement probes firstMeasurementProbeCount relays of each region, so that a dead zone or a lost
	// datagram does not hide the nearest.
	firstMeasurementProbeCount = 2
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
	// measurementTime is when to probe all regions again to find the nearest, and zero from the join's first answer on.
	// After an outage, the join's retransmission to the first region would otherwise win at any distance.
	measurementTime time.Time
	// isFailover marks the join of a recovery, whose restarts and resumes stand for the preferred region's attempts.
	isFailover bool
	// hasPreferredAnswer is set by any answer of the preferred region.
	hasPreferredAnswer bool
	// answerTime is the latest answer of another region. The preferred region has until confirmationDeadline.
	answerTime, confirmationDeadline time.Time
	// preferredRTT is 0 until another region's flight has replaced it as the network's RTT.
	preferredRTT time.Duration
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
		h.state, h.stepTime, h.measurementTime = regionsMeasuring, now.Add(fallbackDelay), now.Add(retransmitInterval)
		for range firstMeasurementProbeCount {
			h.measureRegions(now)
		}
	}
}

func (h *regionHedge) measureRegions(now time.Time) {
	h.join.engine.survey.probeRegion(now, h.join.preferredRegion)
	h.probeOtherRegions(now)
}

// startFailover makes the join try only other regions than the session's.
func (h *regionHedge) startFailover(now time.Time) {
	h.isFailover, h.join.targets = true, nil
	h.state, h.stepTime = regionsAwaitingPreferred, now
	d := &h.join.engine.directory
	regions := d.listFallbackRegions(d.region)
	// No survey runs on TCP. The estimates are then those of an earlier failover, and lack the region that it left.
	if len(regions) == 1 || len(d.getEstimate(regions[0]).relays) > 0 && !h.join.engine.network.useTCP {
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
	if isDue(now, h.measurementTime) {
		h.measureRegions(now)
		h.measurementTime = now.Add(e.network.stretchInterval(now, retransmitInterval))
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
	return transport.PickEarlier(h.stepTime, h.measurementTime)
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
