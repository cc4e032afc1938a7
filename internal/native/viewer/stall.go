package viewer

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
)

const (
	// stallTimeout exceeds control.ShowIdleTimeout by the difference between two relays' delays, so that all
	// relays call a silent host's show idle by then. Each viewer adds up to maxStallJitter.
	stallTimeout   = control.ShowIdleTimeout + 500*time.Millisecond
	maxStallJitter = 500 * time.Millisecond
	// Rounds of stallProbeCount probes follow at doubling intervals, up to checkInterval.
	stallProbeCount = 2
	// stallDecisionDelay, after a round trip, lets another region answer and a returning host's media arrive.
	stallDecisionDelay = 300 * time.Millisecond
	// A trial move goes to a relay that does not know whether the show is active. A stall has at most
	// maxTrialMoves, none in its first round, and they are trialMoveInterval apart.
	maxTrialMoves     = 2
	trialMoveInterval = 20 * time.Second
)

// stallDetector reports that no frames arrive, and leaves a relay that sends only keepalives although the show
// is active. The viewer cannot tell such a relay from a silent host, so it asks other relays first.
// journal/sdk-stalls.md gives the reasons.
type stallDetector struct {
	engine *Engine
	// frameTime is the arrival of the latest frame, or the Engine's start.
	frameTime     time.Time
	trialMoveTime time.Time
	// stall is nil while frames arrive.
	stall *stall
}

// stall lasts from stallTimeout without a frame until the next frame.
type stall struct {
	// decisionTime is zero unless a round waits for its answers.
	roundTime, decisionTime time.Time
	roundInterval           time.Duration
	roundCount              int
	trialMoveCount          int
	// wasInterrupted gives a connection that has just recovered one more interval to bring media.
	wasInterrupted bool
	// isIdleElsewhere is set once another relay has the show, and no media either.
	isIdleElsewhere bool
	// isSuspended means that the viewer's relay lacks the video because the link into its region is full.
	isSuspended bool
	// hasProbedOwnRelay is set in a round that has asked for isSuspended.
	hasProbedOwnRelay bool
	// hasProbedAlternates is set in a round that has called probeRemoteAlternates.
	hasProbedAlternates bool
	// active has media, and untested does not carry the show. Each has capacity, or is nil.
	active, untested *target
}

func (d *stallDetector) poll(now time.Time) time.Time {
	e := d.engine
	if frameTime := e.playout.FrameTime(); frameTime.After(d.frameTime) {
		d.frameTime = frameTime
		d.endStall(now)
	}
	if d.stall == nil {
		deadline := d.frameTime.Add(stallTimeout + time.Duration(e.config.Seed%uint64(maxStallJitter)))
		if now.Before(deadline) {
			return deadline
		}
		d.stall = &stall{roundTime: now, roundInterval: stallTimeout}
		e.events.emit(now, EventStalled, Event{})
	}
	if isDue(now, d.stall.decisionTime) {
		d.decideMove(now)
	}
	if isDue(now, d.stall.roundTime) {
		d.startRound(now)
	}
	return transport.PickEarlier(d.stall.roundTime, d.stall.decisionTime)
}

func (d *stallDetector) endStall(now time.Time) {
	e := d.engine
	if e.recovery != nil {
		e.recovery.handleEvent(now, recoveryStallEnded)
	}
	if d.stall != nil {
		d.stall = nil
		e.events.emit(now, EventStallEnded, Event{})
	}
}

// getsOnlyKeepalives reports whether the connection works, and yet brings no part of any frame.
func (d *stallDetector) getsOnlyKeepalives(now time.Time) bool {
	e := d.engine
	return e.current != nil && e.recovery == nil && now.Sub(e.playout.ChunkTime()) >= stallTimeout &&
		now.Sub(e.current.inputTime) < stallTimeout/2 // A silence starts no recovery at once after a pause, or on slow TCP.
}

// postponeRound reports whether a requested move is in progress, and if so schedules a round for its end. Such a move
// may stay in a region without media.
func (d *stallDetector) postponeRound(now time.Time) bool {
	if r := d.engine.recovery; r == nil || !r.isMoveRequested() {
		return false
	}
	d.stall.roundTime = now.Add(stallDecisionDelay)
	return true
}

func (d *stallDetector) startRound(now time.Time) {
	if d.postponeRound(now) {
		return
	}
	e, s := d.engine, d.stall
	wasInterrupted := s.wasInterrupted
	s.wasInterrupted = !d.getsOnlyKeepalives(now)
	if wasInterrupted || s.wasInterrupted {
		s.roundTime = now.Add(stallTimeout)
		return
	}
	e.probeOtherRelays(now, s.roundCount)
	if s.roundCount > 0 {
		if entry, ok := e.directory.pickOtherRegion(e.current.region, s.roundCount-1); ok {
			e.startProbe(now, entry, e.network.useTCP)
		}
	}
	s.active, s.untested, s.hasProbedOwnRelay, s.hasProbedAlternates = nil, nil, false, false
	s.roundCount++
	s.roundInterval = min(2*s.roundInterval, checkInterval)
	s.roundTime = now.Add(addJitter(&e.random, s.roundInterval))
	s.decisionTime = now.Add(e.network.rtt() + stallDecisionDelay)
}

// probeOtherRelays probes stallProbeCount relays of the current connection's region, and others in each round.
func (e *Engine) probeOtherRelays(now time.Time, roundIndex int) {
	relay := e.current.target()
	targets := slices.DeleteFunc(e.directory.listRegion(relay), relay.hasSameAddress)
	for index := range min(stallProbeCount, len(targets)) {
		e.startProbe(now, targets[(roundIndex*stallProbeCount+index)%len(targets)], e.network.useTCP)
	}
}

func (d *stallDetector) recordProbeAnswer(now time.Time, relay target, response *control.Response) {
	s := d.stall
	isInRegion := relay.region == d.engine.directory.region
	switch {
	case s == nil:
	case d.engine.current != nil && relay.hasSameAddress(d.engine.current.target()):
		s.isSuspended = response.Activity == control.ShowSuspended
	case !isInRegion && response.Activity == control.ShowUnknown:
		d.probeRemoteAlternates(now, relay, response.Alternates)
	case response.Status != control.StatusOK:
	case response.Activity == control.ShowIdle, response.Activity == control.ShowSuspended,
		d.engine.isTrailing(response):
		s.isIdleElsewhere = true
	case response.Activity == control.ShowActive && (isInRegion || s.active == nil):
		if s.active == nil && s.decisionTime.IsZero() { // A distant relay answers after the round's decision.
			s.decisionTime = now.Add(stallDecisionDelay)
		}
		s.active = &relay
	case isInRegion:
		s.untested = &relay
	}
}

// probeRemoteAlternates probes the alternates of entry, which is in another region and does not carry the show. A small
// show is on few relays, so entry alone says nothing about its region.
func (d *stallDetector) probeRemoteAlternates(now time.Time, entry target, alternates []control.Relay) {
	e, s := d.engine, d.stall
	if s.hasProbedAlternates || s.active != nil || e.stateReport.state != control.ShowStateLive {
		return
	}
	s.hasProbedAlternates = true
	targets := appendRelays(nil, alternates, entry.region, entry.address)
	for _, relay := range targets[:min(len(targets), len(alternates))] {
		e.startProbe(now, relay, e.network.useTCP)
	}
	s.decisionTime = now.Add(e.network.rtt() + stallDecisionDelay)
}

func (d *stallDetector) decideMove(now time.Time) {
	e, s := d.engine, d.stall
	s.decisionTime = time.Time{}
	isOnlyActiveRemotely := s.active != nil && s.active.region != e.directory.region
	allowsTrial := !s.isIdleElsewhere && s.roundCount > 1 && s.trialMoveCount < maxTrialMoves &&
		now.Sub(d.trialMoveTime) >= trialMoveInterval
	switch {
	case d.postponeRound(now), !d.getsOnlyKeepalives(now):
	case isOnlyActiveRemotely && !s.hasProbedOwnRelay:
		s.hasProbedOwnRelay = true
		e.startProbe(now, e.current.target(), e.network.useTCP)
		s.decisionTime = now.Add(e.network.rtt() + stallDecisionDelay)
	case isOnlyActiveRemotely && s.isSuspended:
	case s.active != nil:
		d.startMove(now, *s.active)
	case s.untested != nil && allowsTrial:
		s.trialMoveCount++
		d.trialMoveTime = now
		d.startMove(now, *s.untested)
	}
}

func (d *stallDetector) startMove(now time.Time, relay target) {
	e := d.engine
	r := e.beginRecovery(now, CauseStall)
	r.handleEvent(now, recoveryStalled)
	if relay.region == e.directory.region {
		r.recordCandidate(now, relay)
	} else {
		e.startJoin(now, &relay)
	}
}
