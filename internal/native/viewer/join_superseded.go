package viewer

import (
	"bytes"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

// The first server flight of a join gets the Hello. Another attempt with the pass is then superseded: its keyframe may be
// on the way, and is the reserve in case the first relay pauses. See journal/slow-machines.md.
const (
	// supersededTimeout is how long such an attempt waits for its flight.
	supersededTimeout = time.Second
	// minEarlyPacketLead exceeds what a relay sends to an address that the pass does not name.
	minEarlyPacketLead = 8
)

func (t *transaction) isAwaitedJoin() bool {
	return t.request.Kind == control.KindJoin && t.state == transactionAwaited
}

// abandonRequests ends the attempts after a server flight from region. Those of the preferred region continue if region
// is another.
func (j *join) abandonRequests(now time.Time, region int) {
	table := &j.engine.transactions
	isAbandoned := func(t *transaction) bool {
		return t.request.Kind == control.KindJoin && (t.region != j.preferredRegion || region == j.preferredRegion)
	}
	for _, t := range table.pending {
		if isAbandoned(t) && t.request.Pass != nil && t.isAwaitedJoin() {
			t.handleEvent(transactionLostRace)
			t.sendTime, t.expiry = time.Time{}, now.Add(supersededTimeout)
		}
	}
	table.remove(now, func(t *transaction) bool { return isAbandoned(t) && t.state != transactionSuperseded })
}

// holdFlight keeps the first server flight of a superseded attempt for pollSuperseded.
func (t *transaction) holdFlight(response *control.Response) {
	if response.Status == control.StatusOK && t.flight == nil {
		t.flight = response
		t.flight.DTLS = bytes.Clone(response.DTLS)
	}
}

// pollSuperseded continues with a superseded attempt whose early media has overtaken that of the pending connection.
// After the first frame or the admission, it answers with a Leave and no Hello, so the attempt never becomes a session.
// That ends its early media, and validates its credit, which would count against everyone behind this IP address.
func (e *Engine) pollSuperseded(now time.Time) {
	t := e.transactions.find(func(t *transaction) bool { return t.flight != nil })
	switch {
	case t == nil:
	case e.join == nil || e.join.pending == nil || !e.join.pending.hasPass || e.statistics.FirstFrameTime != 0:
		e.transactions.remove(now, func(other *transaction) bool { return other == t })
		if c, err := openConnection(now, e, t, t.flight); err == nil {
			c.leave(now)
		}
	case uint64(len(t.earlyPackets)) >= e.playout.Statistics().PacketCount+minEarlyPacketLead:
		flight := t.flight
		t.flight = nil
		t.handleEvent(transactionPromoted)
		e.join.handleFlight(now, t, flight)
	}
}
