package viewer

import (
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/native/control"
)

// startWithStalledKeyframe returns a simulation whose first relay delivers 10 packets, and then only keepalives.
func startWithStalledKeyframe(t *testing.T) *simulation {
	const maxKeepaliveSize = 100
	s, packetCount := newSimulation(t, cleanLink, 1), 0
	s.dropDatagram = func(d queuedDatagram) bool {
		if d.relay != s.relays[0] || !srtp.IsRTP(d.data) || len(d.data) <= maxKeepaliveSize {
			return false
		}
		packetCount++
		return packetCount > 10
	}
	return s
}

func (s *simulation) listTCPJoins() []Event {
	return slices.DeleteFunc(s.listEvents(EventAttemptStarted, control.KindJoin), func(e Event) bool { return !e.Path.TCP })
}

func TestStalledKeyframeIsCompletedByAnotherRelay(t *testing.T) {
	s := startWithStalledKeyframe(t)
	s.runFor(2 * time.Second)
	s.requirePlaying(2, 0)
	limit := 5*cleanRTT + keyframeStallTimeout + 100*time.Millisecond
	if elapsed := s.engine.GetStatistics().FirstFrameTime; elapsed > limit || !s.relays[0].connections[0].isClosed {
		s.failf("first frame after %v, expected at most %v and a closed first connection", elapsed, limit)
	}
}

func TestKeyframeHedgeMakesOneAttempt(t *testing.T) {
	for name, inject := range map[string]func(*modelRelay){
		"refused": func(r *modelRelay) { r.isFull = true }, "unanswered": func(r *modelRelay) { r.isUnreachable = true },
	} {
		s := startWithStalledKeyframe(t)
		s.runFor(3 * cleanRTT)
		for _, relay := range s.relays[1:] {
			inject(relay)
		}
		s.runFor(time.Second)
		if count := len(s.listEvents(EventAttemptStarted, control.KindJoin)); count != 2 || s.engine.join != nil {
			s.failf("%s: %d attempts, expected the first, one hedge and the end of its join", name, count)
		}
		s.dropDatagram = nil
		s.runFor(5 * time.Second)
		s.requirePlaying(1, 0)
	}
}

// startInBusyRegion returns a simulation with a pass for the first two relays. Every relay declines hedges.
func startInBusyRegion(t *testing.T) *simulation {
	s := newSimulation(t, cleanLink, 1)
	s.config.Regions = s.config.Regions[:1]
	s.config.Pass = &control.PassDocument{
		Sealed: []byte{1}, Secret: make([]byte, len(control.Key{})),
		Relays: []control.Relay{s.relays[0].describeRelay(), s.relays[1].describeRelay()},
	}
	for _, relay := range s.relays {
		relay.declinesHedges = true
	}
	s.dropDatagram = func(d queuedDatagram) bool { return isRequest(d.data, control.KindPadding) }
	return s
}

func TestDeclinedHedgeAwaitsTheFirstRelay(t *testing.T) {
	s := startInBusyRegion(t)
	s.relays[0].backboneRTT = hedgeDelay + cleanRTT
	s.runFor(2 * time.Second)
	s.requirePlaying(1, 0)
	if count := len(s.listEvents(EventAttemptStarted, control.KindJoin)); count != 2 || s.handshakeCount != 1 {
		s.failf("%d attempts and %d handshakes, expected 2 and 1", count, s.handshakeCount)
	}
}

func TestDeclinedHedgeAfterARedirectIsRepeatedAtOnce(t *testing.T) {
	const backboneRTT = 150 * time.Millisecond
	s := startInBusyRegion(t)
	s.relays[0].redirectTarget = s.relays[1]
	s.relays[0].backboneRTT, s.relays[1].backboneRTT = backboneRTT, backboneRTT
	s.runFor(2 * time.Second)
	s.requirePlaying(1, 0)
	attempts := s.listEvents(EventAttemptStarted, control.KindJoin)
	expected := hedgeDelay + cleanRTT + backboneRTT + slack
	if len(attempts) < 3 || attempts[2].Time.Sub(attempts[0].Time) > expected || !s.engine.current.hasPass {
		s.failf("attempts = %+v, expected a third with the pass within %v", attempts, expected)
	}
}

func TestRelayThatDeclinedAHedgeReplacesADeadOne(t *testing.T) {
	s := startInBusyRegion(t)
	s.relays[0].isUnreachable = true
	s.runFor(2 * time.Second)
	s.requirePlaying(1, 0)
	attempts := s.listEvents(EventAttemptStarted, control.KindJoin)
	if len(attempts) != 3 || s.connected.Path.Remote != s.relays[1].address || s.engine.current.hasPass {
		s.failf("%d attempts, and connected on %v, expected a third without the pass at the second relay", len(attempts), s.connected.Path)
	}
	if delay := attempts[2].Time.Sub(attempts[0].Time); delay > 2*hedgeDelay+10*time.Millisecond {
		s.failf("the third attempt began after %v, expected two hedge delays", delay)
	}
}

func TestShowWithoutFramesCausesNoHedge(t *testing.T) {
	s := newSimulation(t, cleanLink, 1)
	for _, relay := range s.relays {
		relay.isCutOff = true
	}
	s.omitsActivity = true
	s.runFor(time.Second)
	if s.handshakeCount != 1 {
		s.failf("%d handshakes, expected 1", s.handshakeCount)
	}
}

func TestRefusalLeadsToNoTCP(t *testing.T) {
	s := newSimulation(t, cleanLink, 1)
	for _, relay := range s.relays {
		relay.isFull = true
	}
	s.runFor(modelRetryAfter / 2)
	s.runOffline(refusedTCPDelay)
	if joins := s.listTCPJoins(); len(joins) > 0 {
		s.failf("a join over TCP at %v", joins[0].Time)
	}
	// The link has changed without a notification.
	s.dropDatagram = func(d queuedDatagram) bool { return !d.source.TCP }
	s.relays[0].isFull, s.relays[1].isFull, s.relays[2].isFull, s.relays[3].isFull = false, false, false, false
	s.runFor(2 * time.Second)
	s.requirePlaying(1, 0)
}

func TestRefusalOverTCPIsRetriedOverUDP(t *testing.T) {
	s := newSimulation(t, cleanLink, 1)
	s.config.Regions = s.config.Regions[:1]
	s.relays[0].isFull = true
	s.dropDatagram = func(d queuedDatagram) bool {
		return !d.source.TCP && len(s.listEvents(EventAnswered, control.KindJoin)) == 0
	}
	s.runFor(time.Second)
	s.requirePlaying(1, 0)
	if count := len(s.listTCPJoins()); count != 1 || s.connected.Path.TCP {
		s.failf("%d joins over TCP, and connected on %v, expected 1 and UDP", count, s.connected.Path)
	}
}

func TestViewerWithoutUDPJoinsAfterARefusal(t *testing.T) {
	s := newSimulation(t, cleanLink, 1)
	s.config.Regions = s.config.Regions[:1]
	s.relays[0].isFull = true
	s.dropDatagram = func(d queuedDatagram) bool { return !d.source.TCP }
	s.runFor(doubtfulTCPDelay + time.Second)
	s.requirePlaying(1, 0)
}

func TestSilentRelaysGetFewRequestsAndDials(t *testing.T) {
	s, requestCount := newSimulation(t, cleanLink, 1), 0
	s.config.Regions = s.config.Regions[:1]
	s.dropDatagram = func(d queuedDatagram) bool {
		if d.direction == link.Uplink && !d.source.TCP {
			requestCount++
		}
		return true
	}
	s.runFor(time.Second)
	requestCount = 0
	s.runFor(time.Second)
	maxRequestCount := (maxRepeatedAttempts + 1) * int(time.Second/retransmitInterval)
	if dialCount := len(s.listTCPJoins()); dialCount > 3 || requestCount > maxRequestCount {
		s.failf("%d dials in 2 s and %d requests in the last, expected at most 3 and %d", dialCount, requestCount, maxRequestCount)
	}
}

func TestLinkThatHasCarriedUDPWaitsForIt(t *testing.T) {
	s := newSimulation(t, cleanLink, 1)
	s.config.History = &History{}
	s.runFor(time.Second)
	s.engine, s.events = nil, nil
	s.dropDatagram = func(d queuedDatagram) bool { return !d.source.TCP }
	s.runFor(doubtfulTCPDelay)
	if joins := s.listTCPJoins(); len(joins) > 0 {
		s.failf("a join over TCP at %v", joins[0].Time)
	}
	s.runFor(time.Second)
	s.requirePlaying(1, 0)
}
