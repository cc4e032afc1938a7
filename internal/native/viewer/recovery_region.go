package viewer

import (
	"cmp"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
)

// A failover is a join in other regions that runs beside a recovery's restarts and probes. It ends as soon as the
// session's region can serve the viewer. See journal/region-failover.md.
const (
	// A failover that no region has answered for failoverTimeout shows an outage of the link, which needs only probes.
	failoverTimeout = 800 * time.Millisecond
	// Without an offer of capacity in the session's region for otherRegionProbeDelay, a recovery probes the others.
	otherRegionProbeDelay = time.Second
)

// isFailover reports whether j, which may be nil, is a recovery's join in other regions.
func (j *join) isFailover() bool { return j != nil && j.regions.isFailover }

// planFailover follows planMove at the start of a silence.
func (r *recovery) planFailover(now time.Time) {
	// The first round of probes is answered by then on about 95% of links. The others cannot afford to wait.
	delay := r.engine.network.answerTimeout(retransmitInterval, regionSilenceTimeout)
	if r.shouldBackOff(now) || r.engine.network.useTCP {
		delay = otherRegionProbeDelay // An overloaded relay may be only late, and a probe over TCP needs a connection.
	}
	r.failoverTime = transport.PickLater(now.Add(delay), r.earliestMoveTime)
}

// pollFailover starts a failover if the whole region has stayed silent, and ends one that is of no use.
func (r *recovery) pollFailover(now time.Time) {
	e := r.engine
	// Media that ends during the recovery starts another silence.
	if silenceTime := r.relayInputTime.Add(maxRelayPause); isDue(now, r.failoverTime) && now.Before(silenceTime) {
		r.failoverTime = silenceTime
	}
	if isDue(now, r.failoverTime) {
		r.failoverTime = time.Time{}
		if _, isHinted := e.playout.OverloadHint(r.startTime); isHinted {
			r.probeOtherRegion(now, false) // The rounds have backed off, and a join's retransmissions would not.
		} else if !r.isRelayHeard(now) {
			r.startFailover(now)
		}
	}
	switch {
	case e.join == nil:
	case r.isMoveOptional() && e.join.preferredRegion != e.directory.region:
		e.endJoin(now)
	case !e.join.isFailover():
	case r.isMoveOptional(), r.isRelayHeard(now):
		e.endFailover(now)
	case e.join.state == joinAwaitingToken:
		r.failoverStartTime = now
	case now.Sub(transport.PickLater(r.failoverStartTime, e.join.regions.answerTime)) > failoverTimeout+e.network.rtt():
		e.endFailover(now)
	}
}

func (r *recovery) startFailover(now time.Time) {
	e := r.engine
	if e.join != nil || r.isMoveOptional() || len(e.directory.sortOtherRegions(e.directory.region)) == 0 {
		return
	}
	r.failoverStartTime = now
	e.join = newJoin(now, e, &r.relay)
	e.join.regions.startFailover(now)
}

// endFailover returns to the round trip of the session's region, which another region's flight may have replaced.
func (e *Engine) endFailover(now time.Time) {
	if !e.join.isFailover() {
		return
	}
	if rtt := e.join.regions.preferredRTT; rtt > 0 {
		e.network.replaceRTT(rtt)
	}
	e.endJoin(now)
}

// recordRegionAnswer sees each authentic answer before the part that waits for it. A failover ends at any answer of the
// session's region, except a refusal after the region has had its time to offer capacity.
func (r *recovery) recordRegionAnswer(now time.Time, t *transaction, status control.Status) {
	isRefusal := status == control.StatusRetryAfter || status == control.StatusRedirect
	if t.region == r.engine.directory.region && (!isRefusal || !r.lacksRegionOffer(now)) {
		r.failoverTime = time.Time{}
		r.engine.endFailover(now)
	}
}

func (r *recovery) lacksRegionOffer(now time.Time) bool {
	return now.Sub(transport.PickLater(r.startTime, r.regionOfferTime)) >= otherRegionProbeDelay
}

// confirmSilence asks the session's region again, now that the link is known to work.
func (r *recovery) confirmSilence(now time.Time) {
	if now.Sub(r.answerTime) > probeTimeout {
		r.roundTime = now
	}
}

// probeOtherRegion probes one relay of another region, if the session's has had its time.
func (r *recovery) probeOtherRegion(now time.Time, triesOtherTransport bool) {
	e := r.engine
	if now.Sub(r.startTime) < otherRegionProbeDelay || r.isMoveOptional() || e.join.isFailover() {
		return
	}
	if entry, ok := e.directory.pickOtherRegion(e.directory.region, r.otherRegionIndex); ok {
		e.startProbe(now, entry, e.network.useTCP)
		if triesOtherTransport {
			e.startProbe(now, entry, !e.network.useTCP)
		}
	}
	r.otherRegionIndex++
}

// recordOtherRegionOffer handles the offer of capacity by relay, which is in another region.
func (r *recovery) recordOtherRegionOffer(now time.Time, relay target) {
	e := r.engine
	if e.join == nil && r.lacksRegionOffer(now) && !r.isRelayHeard(now) {
		if r.startFailover(now); e.join != nil {
			e.join.regions.recordOtherAnswer(now)
			e.join.regions.tryRegion(now, relay.region)
		}
	}
	r.recordLinkAnswer(now)
}

// postponeFailover handles another region's final status for the token, and reports whether the recovery continues. The
// session outlasts its token, so a region that is only late keeps the viewers who cannot get another. Its time counts from
// the first refusal, because the silence before that may have been the link's.
func (r *recovery) postponeFailover(now time.Time, status control.Status) bool {
	awaitsToken := status == control.StatusTokenExpired && r.engine.config.CanRefreshToken
	if !r.engine.join.isFailover() || awaitsToken || status >= control.StatusRevoked {
		return false
	}
	r.tokenRefusalTime = cmp.Or(r.tokenRefusalTime, now)
	if r.lacksRegionOffer(now) && now.Sub(r.tokenRefusalTime) >= otherRegionProbeDelay {
		return false
	}
	r.engine.endFailover(now)
	return true
}
