package viewer

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
)

const (
	probeTimeout = 1500 * time.Millisecond
	// A recovery also probes over the other transport after otherTransportDelay, and other regions after
	// otherRegionProbeDelay, both in every slowProbePeriod-th round.
	otherTransportDelay   = 150 * time.Millisecond
	otherRegionProbeDelay = time.Second
	slowProbePeriod       = 3
	// relayMemory is a little under the 30 s for which a relay keeps a silent connection.
	relayMemory = 28 * time.Second
	// refusedRoundInterval separates rounds while the link works and no relay has room.
	refusedRoundInterval = 400 * time.Millisecond
)

// recoveryState lasts from an interruption until a restart, resume or join succeeds.
//
// Each round sends a restart to the current relay and probes to other relays. A dead link answers
// neither, so it spends no ticket. An answered probe beside an unanswered restart shows that the relay
// is at fault, and names a relay that is alive and has room.
type recoveryState struct {
	refusals
	// needsRestart means that the current connection's path is unconfirmed, and needsMove that the
	// connection is closed or its relay is draining.
	needsRestart, needsMove bool
	// relay is the relay of the interrupted connection.
	relay                        target
	startTime, roundTime         time.Time
	roundCount                   int
	probeIndex, otherRegionIndex int
	// restart is the latest restart transaction, or nil.
	restart *transaction
	// restartCopyTime is when to send the restart between two rounds, or zero.
	restartCopyTime time.Time
	// relayInputTime is the latest media from the current relay on the present link.
	relayInputTime time.Time
	// linkTime is the first of an unbroken series of answers, and answerTime the latest.
	linkTime, answerTime time.Time
	// homeTime is the latest time that a relay of the session's region offered room.
	homeTime time.Time

	// candidates have offered room since the last decision, which is next due at decisionTime.
	candidates   []target
	decisionTime time.Time
	// transportTime is when to change to TCP, unless UDP gets an answer first.
	transportTime time.Time
	// otherRegion is joined at otherRegionTime, unless the session's region offers room first.
	otherRegion     target
	otherRegionTime time.Time
}

func (e *Engine) beginRecovery(now time.Time, cause Cause) *recoveryState {
	if e.recovery == nil {
		c := e.current
		e.recovery = &recoveryState{startTime: now, relay: target{address: c.subject.Path.Remote, region: c.region, id: c.relay}}
		e.cause, e.activityTime = cause, now
		e.emitEvent(now, EventInterrupted, c.subject)
	}
	return e.recovery
}

func (e *Engine) endRecovery(now time.Time) {
	e.recovery = nil
	e.removeKind(now, control.KindProbe)
	e.endJoin(now)
}

func (e *Engine) requireRestart(now time.Time, cause Cause) {
	r := e.beginRecovery(now, cause)
	r.needsRestart, r.roundTime, r.roundCount = true, now, 0
	e.removeCheck(now, e.current)
}

func (e *Engine) requireMove(now time.Time, cause Cause) {
	if r := e.beginRecovery(now, cause); !r.needsMove {
		r.needsMove, r.roundTime = true, now
	}
}

// changePath abandons what was sent on the previous link or transport, and starts again on the new one.
func (e *Engine) changePath(now time.Time, useTCP bool, cause Cause) {
	e.useTCP, e.isRTTCurrent, e.activityTime, e.udpProbeTime = useTCP, false, now, now.Add(firstUDPProbeDelay)
	e.removeKind(now, control.KindProbe)
	e.removeKind(now, control.KindRestart)
	if r := e.recovery; r != nil {
		*r = recoveryState{refusals: r.refusals, needsMove: r.needsMove, relay: r.relay, startTime: now, roundTime: now}
		e.cause = cause
	}
	if e.current != nil {
		e.requireRestart(now, cause)
	}
	for _, t := range e.transactions {
		if t.request.Kind == control.KindResume && !t.isAnswered {
			t.subject.Path, t.sendTime, t.interval = e.makePath(t.subject.Path.Remote, useTCP), now, retransmitInterval
		}
	}
}

func (e *Engine) pollRecovery(now time.Time) time.Time {
	r := e.recovery
	if isDue(now, r.transportTime) {
		e.changePath(now, true, e.cause)
	}
	if isDue(now, r.decisionTime) {
		e.decideMove(now)
		r.candidates, r.decisionTime = r.candidates[:0], time.Time{}
	}
	if isDue(now, r.otherRegionTime) {
		r.otherRegionTime = time.Time{}
		if e.join == nil && now.Sub(r.homeTime) > otherRegionProbeDelay && !e.isRelayHeard(now) {
			e.startJoin(now, &r.otherRegion)
		}
	}
	if isDue(now, r.roundTime) {
		e.sendRound(now)
	}
	if isDue(now, r.restartCopyTime) {
		r.restartCopyTime = time.Time{}
		if r.needsRestart && e.current != nil && now.Sub(r.answerTime) > probeTimeout {
			e.sendRestart(now)
		}
	}
	deadline := transport.PickEarlier(transport.PickEarlier(r.roundTime, r.restartCopyTime), r.decisionTime)
	return transport.PickEarlier(transport.PickEarlier(deadline, r.transportTime), r.otherRegionTime)
}

func (e *Engine) sendRound(now time.Time) {
	r := e.recovery
	if r.needsRestart && e.current != nil {
		e.sendRestart(now)
	}
	if e.join == nil && e.config.Node == nil {
		// The relay has probably forgotten the connection. With a resume in every round, the first round
		// that gets through brings media.
		if c := e.current; c != nil && now.Sub(c.inputTime) > relayMemory && e.findTransaction(isResume) == nil &&
			e.session.canResume(now) && !r.isRefused(now, r.relay.address) {
			e.startResume(now, r.relay)
		}
		e.sendProbes(now)
	}
	interval := retransmitInterval
	switch {
	case r.roundCount < 2:
		interval = min(max(e.getRTT()*5/4, 2*minRetransmitInterval), retransmitInterval)
	case len(r.refusals) > 0 && now.Sub(r.answerTime) < refusedRoundInterval:
		interval = refusedRoundInterval
	}
	r.roundCount++
	r.roundTime = now.Add(e.addJitter(e.stretchInterval(now, interval)))
	// While the relay keeps the connection, a copy halves the time for which a restored link stays unused.
	if c := e.current; c != nil && r.roundCount > 2 && !e.useTCP && now.Sub(c.inputTime) < relayMemory {
		r.restartCopyTime = now.Add(r.roundTime.Sub(now) / 2)
	}
}

func (e *Engine) sendProbes(now time.Time) {
	r := e.recovery
	targets := appendRelays(make([]target, 0, 16), e.alternates, e.region, r.relay.address)
	for _, address := range e.config.Regions[e.region] {
		targets = appendTarget(targets, target{address: address, region: e.region})
	}
	targets = slices.DeleteFunc(appendTarget(targets, r.relay), func(t target) bool {
		return r.isRefused(now, t.address) || (e.current != nil && t.address == r.relay.address)
	})
	// Most interruptions end with the first restart, and most of the rest are tunnels.
	elapsed, probeCount := now.Sub(r.startTime), 2
	if r.roundCount > 0 && elapsed < otherRegionProbeDelay {
		probeCount = 3
	}
	for range min(probeCount, len(targets)) {
		e.startProbe(now, targets[r.probeIndex%len(targets)], e.useTCP)
		r.probeIndex++
	}

	if r.roundCount%slowProbePeriod != 0 {
		return
	}
	index := r.roundCount / slowProbePeriod
	triesOtherTransport := (e.useTCP || elapsed >= otherTransportDelay) && now.Sub(r.answerTime) >= probeTimeout
	if triesOtherTransport {
		e.startProbe(now, r.relay, !e.useTCP)
		if len(targets) > 0 {
			e.startProbe(now, targets[index%len(targets)], !e.useTCP)
		}
	}
	if entry, ok := e.pickOtherRegion(e.region, r.otherRegionIndex); elapsed >= otherRegionProbeDelay {
		r.otherRegionIndex++
		if ok {
			e.startProbe(now, entry, e.useTCP)
		}
		if ok && triesOtherTransport {
			e.startProbe(now, entry, !e.useTCP)
		}
	}
}

func (e *Engine) startProbe(now time.Time, relay target, useTCP bool) {
	e.startTransaction(now, &transaction{
		request: control.Request{Kind: control.KindProbe, Show: e.config.Show, ReplyKey: e.replyKey, RedirectCount: 1},
		key:     e.replyKey, subject: Event{Path: e.makePath(relay.address, useTCP), Session: e.session.id},
		region: relay.region, expiry: now.Add(probeTimeout + 2*e.getRTT()),
	})
}

func (e *Engine) handleProbeResponse(now time.Time, t *transaction, response *control.Response) {
	if !e.recordAnswer(now, t, response) {
		return
	}
	r, path := e.recovery, t.subject.Path
	if e.useTCP && !path.TCP {
		e.changePath(now, false, CausePathChange)
		return
	}
	if r == nil {
		return
	}
	if path.TCP && !e.useTCP {
		if r.transportTime.IsZero() && now.Sub(pickLater(r.answerTime, r.relayInputTime)) >= probeTimeout {
			r.transportTime = now.Add(retransmitInterval)
			if t.region != e.region {
				// Another region gets one UDP probe at a time, and one loss does not show that UDP is blocked.
				e.startProbe(now, target{address: path.Remote, region: t.region}, false)
				r.transportTime = r.transportTime.Add(now.Sub(t.subject.StartTime))
			}
		}
		return
	}
	relay := target{address: path.Remote, region: t.region, id: response.Relay}
	switch {
	case response.Status != control.StatusOK:
		e.recordLinkAnswer(now)
		r.recordRefusal(now, relay.address, response)
		if relay.region == e.region {
			e.learnAlternates(response.Alternates)
		}
	case relay.region == e.region:
		e.recordCandidate(now, relay)
	case r.otherRegionTime.IsZero():
		e.recordLinkAnswer(now)
		r.otherRegion, r.otherRegionTime = relay, now.Add(otherRegionDelay)
	}
}

// recordLinkAnswer notes that the present link and transport work.
func (e *Engine) recordLinkAnswer(now time.Time) {
	r := e.recovery
	if now.Sub(r.answerTime) > refusedRoundInterval+retransmitInterval {
		r.linkTime = now
	}
	r.answerTime, r.transportTime = now, time.Time{}
}

// recordCandidate notes a relay that can take the session.
func (e *Engine) recordCandidate(now time.Time, relay target) {
	r := e.recovery
	e.recordLinkAnswer(now)
	r.candidates, r.homeTime = appendTarget(r.candidates, relay), now
	if r.needsMove {
		r.decisionTime = now
	} else if r.decisionTime.IsZero() {
		r.decisionTime = now.Add(e.getAnswerMargin())
	}
}

// getAnswerMargin returns how much later than a probe's answer the current relay's may arrive: the
// difference between two relays' delays, or one reordering.
func (e *Engine) getAnswerMargin() time.Duration { return 12*time.Millisecond + e.getRTT()/8 }

// isRelayHeard reports whether the current relay's media arrives on the present link, so that its
// restart is likely to be answered.
func (e *Engine) isRelayHeard(now time.Time) bool {
	return !e.recovery.needsMove && now.Sub(e.recovery.relayInputTime) < retransmitInterval
}

// awaitsFirstTickets reports whether a draining relay, which still sends media, may yet grant the
// session's first tickets. They save a full handshake.
func (e *Engine) awaitsFirstTickets(now time.Time) bool {
	r := e.recovery
	return e.current != nil && !r.needsRestart && e.session.tickets.Sealed == nil && now.Sub(r.startTime) < ticketRetryInterval
}

// decideMove starts a resume or a join at one of the candidates, or leaves the pending attempts more time.
func (e *Engine) decideMove(now time.Time) {
	r := e.recovery
	if e.join != nil || e.isRelayHeard(now) || e.awaitsFirstTickets(now) {
		return
	}
	pendingCount, answerDeadline := 0, time.Time{}
	unused := slices.Clone(r.candidates)
	for _, t := range e.transactions {
		if isPendingResume(t) {
			pendingCount++
			answerDeadline = pickLater(t.subject.StartTime.Add(e.getRTT()), r.linkTime).Add(storeDeadline)
			unused = slices.DeleteFunc(unused, func(relay target) bool { return relay.id == t.request.Target })
		}
	}
	switch {
	case now.Before(answerDeadline):
	case len(unused) > 0 && pendingCount < maxPendingResumes && e.session.canResume(now):
		e.startResume(now, unused[0])
	case pendingCount == 0 || now.Sub(answerDeadline) > resumeTimeout:
		e.startJoin(now, &r.candidates[0])
	}
}
