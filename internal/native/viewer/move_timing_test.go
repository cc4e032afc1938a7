package viewer

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/native/control"
)

// longRTT leaves a full buffer room for one round trip after the silence timeout, and not for two.
const longRTT = 300 * time.Millisecond

func startPlayingAtRTT(t *testing.T, rtt time.Duration) *simulation {
	s := newSimulation(t, link.Parameters{RTT: rtt, DownKbps: cleanLink.DownKbps}, 1)
	s.runFor(20 * time.Second)
	s.events, s.frames = nil, s.frames[len(s.frames)-1:]
	return s
}

func (s *simulation) silenceFirstRelay(duration time.Duration) {
	s.dropDatagram = func(d queuedDatagram) bool { return d.relay == s.relays[0] && d.direction == link.Downlink }
	s.runFor(duration)
	s.dropDatagram = nil
}

func (s *simulation) requireResumeAttempts(expected int) []Event {
	s.t.Helper()
	attempts := s.listEvents(EventAttemptStarted, control.KindResume)
	if len(attempts) != expected {
		s.failf("started %d resumes, expected %d", len(attempts), expected)
	}
	return attempts
}

func TestShortSilenceOfARelayCausesNoResume(t *testing.T) {
	s := startPlayingAtRTT(t, 25*time.Millisecond)
	s.silenceFirstRelay(250 * time.Millisecond)
	s.runFor(2 * time.Second)
	s.requireResumeAttempts(0)
	s.requireSeamless()
}

func TestLongPathResumesWithoutWaitingForProbes(t *testing.T) {
	s := startPlayingAtRTT(t, longRTT)
	s.relays[0].isUnreachable = true
	s.runFor(3 * time.Second)
	s.requirePlaying(1, 1)
	s.requireResumeAttempts(1)
	detectionTime := s.listEvents(EventInterrupted, control.KindJoin)[0].Time
	s.requireFirstPacketBy(control.KindResume, detectionTime.Add(longRTT+slack))
}

func TestSpeculativeResumeAtADeadRelayDelaysNothing(t *testing.T) {
	s := startPlayingAtRTT(t, longRTT)
	s.relays[0].isUnreachable, s.relays[1].isUnreachable = true, true
	s.runFor(3 * time.Second)
	s.requirePlaying(1, 1)
	if attempts := s.requireResumeAttempts(2); attempts[1].Time.Sub(attempts[0].Time) > longRTT*5/4 {
		s.failf("the second resume did not follow the first probe's answer")
	}
}

func TestTunnelSpendsOneSpeculativeTicketAndEndsWithARestart(t *testing.T) {
	s := startPlayingAtRTT(t, longRTT)
	s.runOffline(5 * time.Second)
	s.runFor(3 * time.Second)
	s.requirePlaying(1, 0)
	s.requireResumeAttempts(1)
}

func TestSpeculativeResumeIsDeclinedWhenTheRelayReturns(t *testing.T) {
	s := startPlayingAtRTT(t, longRTT)
	s.silenceFirstRelay(200 * time.Millisecond)
	s.runFor(3 * time.Second)
	s.requirePlaying(1, 0)
	s.requireResumeAttempts(1)
	connections := s.relays[1].connections
	if len(s.listEvents(EventAbandoned, control.KindResume)) != 1 || !connections[len(connections)-1].isClosed {
		s.failf("expected the viewer to leave the speculative connection, once")
	}
}

func TestDeadUplinkIsNoticedJustAfterARestart(t *testing.T) {
	s := startPlaying(t)
	s.switchNetwork(0)
	s.runFor(4 * cleanRTT)
	s.dropDatagram = func(d queuedDatagram) bool { return d.relay == s.relays[0] && d.direction == link.Uplink }
	s.runFor(1200 * time.Millisecond)
	s.requirePlaying(1, 1)
}
