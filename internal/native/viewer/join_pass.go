package viewer

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// passPaddingCount datagrams follow a first join, in case its pass names another address. With the two
// copies they earn 21 kB: the server flights, and a keyframe of 12 kB with its parity.
const passPaddingCount = 5

// addPassRelays puts the pass's relays before the entries, alternately, because either list may be out of date.
// The first has the address family that the pass proves.
func (j *join) addPassRelays(pass *control.PassDocument) {
	relays := listPassRelays(pass, j.preferredRegion)
	j.targets = slices.DeleteFunc(j.targets, func(entry target) bool {
		return slices.ContainsFunc(relays, entry.hasSameAddress)
	})
	for index, relay := range relays {
		j.targets = slices.Insert(j.targets, min(2*index, len(j.targets)), relay)
	}
	// As among entries, a family that drops packets silently costs only one attempt.
	isOtherFamily := func(t target) bool { return familyOf(t.address) != familyOf(j.targets[0].address) }
	if index := slices.IndexFunc(j.targets, isOtherFamily); index > 1 {
		j.targets[1], j.targets[index] = j.targets[index], j.targets[1]
	}
}

// attachPass adds the pass to a new attempt, unless that is a hedge: each attempt with the pass draws a keyframe.
// A join that recovers a session has no pass either, because another connection may have the playout.
func (j *join) attachPass(t *transaction) {
	e := j.engine
	if e.preparation != nil {
		return // Early media would be more than a keyframe.
	}
	pass := e.config.Pass
	isHedge := e.transactions.find(func(other *transaction) bool {
		hasFailed := other.isAnswered || e.directory.failedFamilies.contains(other.subject.Path.Remote)
		return other.request.Pass != nil && !hasFailed
	}) != nil
	if pass == nil || t.region != e.directory.passRegion || isHedge || j.pending != nil || e.session.tokenHash != [32]byte{} {
		return
	}
	t.request.Pass = pass.Sealed
	t.request.PassSecret = (*control.Key)(pass.Secret)
	// An earlier join's proof probably names this address. After a refusal, padding would add to an overload.
	if len(e.proofs.list) == 0 && !t.subject.Path.TCP && !j.hasUDPAnswer {
		t.paddingCount = passPaddingCount
	}
}

// abandonRequests ends the attempts after a server flight. One with the pass still waits for its own flight: its
// keyframe may be on the way, and an unanswered credit counts against everyone behind this IP address.
// So do those in the preferred region, if the flight is from another region.
func (j *join) abandonRequests(now time.Time, region int) {
	table := &j.engine.transactions
	kept := table.find(func(t *transaction) bool { return t.request.Pass != nil && !t.isAnswered })
	table.remove(now, func(t *transaction) bool {
		isPreferred := t.region == j.preferredRegion && region != j.preferredRegion
		return t.request.Kind == control.KindJoin && t != kept && !isPreferred
	})
	if kept != nil && len(kept.earlyPackets) == 0 {
		kept.sendTime = time.Time{} // Another copy could draw a second keyframe.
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
