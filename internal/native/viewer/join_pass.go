package viewer

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// passPaddingCount datagrams follow a first join, in case its pass names another address. With the two
	// copies they earn 21 kB: the server flights, and a keyframe of 12 kB with its parity.
	passPaddingCount = 5
	// maxPassAttempts allows one hedge with the pass. See journal/slow-machines.md.
	maxPassAttempts = 2
)

// addPassRelays puts the pass's first maxPassAttempts relays before the entries. The rest alternate with those, because
// either list may be out of date. The first has the address family that the pass proves.
func (j *join) addPassRelays(pass *control.PassDocument) {
	relays := listPassRelays(pass, j.preferredRegion)
	j.targets = slices.DeleteFunc(j.targets, func(entry target) bool {
		return slices.ContainsFunc(relays, entry.hasSameAddress)
	})
	for index, relay := range relays {
		j.targets = slices.Insert(j.targets, min(max(index, 2*index+1-maxPassAttempts), len(j.targets)), relay)
	}
	// As among entries, a family that drops packets silently costs only one attempt.
	isOtherFamily := func(t target) bool { return familyOf(t.address) != familyOf(j.targets[0].address) }
	if index := slices.IndexFunc(j.targets, isOtherFamily); index > 1 {
		j.targets[1], j.targets[index] = j.targets[index], j.targets[1]
	}
}

// attachPass adds the pass to a new attempt, unless maxPassAttempts are unanswered: each draws a keyframe. A join that
// recovers a session has no pass either, because another connection may have the playout.
func (j *join) attachPass(t *transaction) {
	e := j.engine
	pass := e.config.Pass
	// Early media would be more than a preparation's keyframe.
	if pass == nil || e.preparation != nil || t.region != e.directory.passRegion || j.pending != nil ||
		e.session.tokenHash != [32]byte{} {
		return
	}
	unansweredCount := 0
	var late *transaction
	for _, other := range e.transactions.pending {
		if other.request.Pass != nil && other.isAwaitedJoin() && !e.directory.failedFamilies.contains(other.subject.Path.Remote) {
			unansweredCount++
			if other.request.Hedge == control.HedgeNone {
				late = other
			}
		}
	}
	switch {
	case unansweredCount >= maxPassAttempts || unansweredCount > 0 && (j.hasWaited || j.hasDeclinedHedge || t.subject.Path.TCP):
		return
	case late != nil:
		t.request.Hedge, t.request.LateRelay = control.HedgeOfRequest, late.request.Target
	// An earlier join's proof probably names this address. After a refusal, padding would add to an overload.
	case len(e.proofs.list) == 0 && !t.subject.Path.TCP && !j.transport.hasUDPAnswer:
		t.paddingCount = passPaddingCount
	}
	t.request.Pass = pass.Sealed
	t.request.PassSecret = (*control.Key)(pass.Secret)
}

// handleDeclinedHedge leaves the earlier attempt another hedge delay, because its relay is probably just as busy as the one
// that has refused t. The next attempt goes to the latter, which is alive. See journal/stolen-time.md.
func (j *join) handleDeclinedHedge(now time.Time, t *transaction, refusal *control.Response) {
	if t.state.isAnswered() {
		return
	}
	j.engine.transactions.recordAnswer(now, t, refusal)
	j.transport.recordRefusal(now, t.subject.Path, refusal)
	j.hasDeclinedHedge = true
	relay := target{address: t.subject.Path.Remote}
	j.targetIndex = max(slices.IndexFunc(j.targets, relay.hasSameAddress), 0)
	if j.engine.transactions.find((*transaction).isAwaitedJoin) == nil { // The earlier attempt was refused meanwhile.
		j.attemptTime = now
	}
}

// handlePacket handles an authentic SRTP packet of the pending connection. Without a pass, that shows the
// admission. With one, the relay may not have the Hello yet, so the join continues beside the media.
func (j *join) handlePacket(now time.Time) {
	c := j.pending
	if !c.hasPass {
		j.finish(now)
	} else if !c.hasPlayout {
		j.engine.countJoin()
		c.startPlayout(now)
	}
}

// pollEarlyMedia starts a recovery if early media stops before the first frame, and the Hello has no answer. That tells a
// paused relay from a failed path. It returns the next deadline. j may be nil.
func (j *join) pollEarlyMedia(now time.Time) time.Time {
	if !j.isPlaying() || j.engine.statistics.FirstFrameTime != 0 || j.pending.subject.Path.TCP {
		return time.Time{}
	}
	e := j.engine
	if deadline := j.pending.inputTime.Add(e.network.rtt() + keyframeStallTimeout); now.Before(deadline) {
		return deadline
	}
	if e.awaitsInput {
		return now.Add(inputReadDelay)
	}
	j.finish(now)
	e.beginRecovery(now, CauseSilence).handleEvent(now, recoveryPathLost)
	return time.Time{}
}

// isPlaying reports whether the pending connection has early media. j may be nil. Its Hello has left before that
// media arrived, so after a fault of the path the join counts as admitted.
func (j *join) isPlaying() bool { return j != nil && j.pending != nil && j.pending.hasPlayout }

// repeatHello precedes a restart, which a relay accepts only after the Hello. The answer is not needed.
func (c *connection) repeatHello(output udpio.Output, path udpio.Path) {
	id := c.subject.Connection
	for _, part := range c.helloParts {
		check := control.Request{
			Kind: control.KindCheck, Transaction: control.NewTransactionID(id), Connection: id, Challenge: c.challenge,
			DTLS: c.dtls.AppendRecord(c.dtls.AppendFinished(nil), part),
		}
		for range 2 {
			udpio.WriteDatagram(output, path, check.Encode(c.deriveKey(0), 0))
		}
	}
}

// playingConnection returns the connection whose packets go to the playout, or nil.
func (e *Engine) playingConnection() *connection {
	if e.join.isPlaying() {
		return e.join.pending
	}
	return e.current
}
