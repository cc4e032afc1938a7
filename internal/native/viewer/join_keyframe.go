package viewer

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/transport"
)

// keyframeStallTimeout, beyond a round trip, covers a repair whose first request is lost. See journal/slow-machines.md.
const keyframeStallTimeout = 200 * time.Millisecond

// keyframeHedge joins a second relay, once, if the first keyframe has begun to arrive and makes no progress. The silence
// timeout misses that while keepalives, sound or an overload hint arrive. A keyframe that has not begun is no evidence:
// the show may be cold or without its publisher, at every relay.
type keyframeHedge struct {
	engine *Engine
	// isSpent is set by the hedge, and by a late admission.
	isSpent bool
	// An admission after admissionDeadline suggests a queue on the uplink. That delays the repairs too, and a hedge would
	// lengthen it.
	admissionDeadline time.Time
	// admissionTime also counts as progress, because early media may have waited for the Hello.
	admissionTime time.Time
}

func (h *keyframeHedge) recordFlight(now time.Time) {
	h.admissionDeadline = now.Add(2*h.engine.network.rtt() + queuedRTT)
}

func (h *keyframeHedge) recordAdmission(now time.Time) {
	h.admissionTime, h.isSpent = now, h.isSpent || now.After(h.admissionDeadline)
}

func (h *keyframeHedge) poll(now time.Time) time.Time {
	e := h.engine
	c := e.current
	if h.isSpent || e.statistics.FirstFrameTime != 0 || c == nil || e.recovery != nil || e.join != nil {
		return time.Time{}
	}
	// Without a Grant the path may have failed, which a restart repairs. TCP stalls for its own retransmissions.
	if !c.isConfirmed || c.subject.Path.TCP {
		return time.Time{}
	}
	progressTime, isIncomplete := e.playout.GetStartProgressTime()
	if !isIncomplete {
		return time.Time{}
	}
	if deadline := transport.PickLater(progressTime, h.admissionTime).Add(e.network.rtt() + keyframeStallTimeout); now.Before(deadline) {
		return deadline
	}
	h.isSpent = true
	targets := e.directory.listRegion(c.target())
	if index := slices.IndexFunc(targets, func(t target) bool { return t.address != c.subject.Path.Remote }); index >= 0 {
		e.startJoin(now, &targets[index])
		e.join.startRace(now)
	}
	return time.Time{}
}

// startRace makes the only attempt of a new join.
func (j *join) startRace(now time.Time) {
	j.state = joinRacingKeyframe
	j.startAttempt(now, j.targets[0], false)
	j.postponeHedges(now)
}

// pollRace ends a join in joinRacingKeyframe when its relay is late too, or when the keyframe is complete before the Hello
// has opened a second session.
func (j *join) pollRace(now time.Time) time.Time {
	_, isIncomplete := j.engine.playout.GetStartProgressTime()
	if isDue(now, j.attemptTime) || !isIncomplete && j.pending == nil {
		j.engine.endJoin(now)
		return time.Time{}
	}
	return j.attemptTime
}
