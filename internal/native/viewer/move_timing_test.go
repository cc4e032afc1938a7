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

func TestShortSilenceOfARelayCausesNoResume(t *testing.T) {
	s := startPlayingAtRTT(t, 25*time.Millisecond)
	s.silenceFirstRelay(250 * time.Millisecond)
	s.runFor(2 * time.Second)
	s.requireSpentTickets(0)
	s.requireResumeCounts(1, 0)
	s.requireSeamless()
}

func TestLongPathResumesWithoutWaitingForProbes(t *testing.T) {
	s := startPlayingAtRTT(t, longRTT)
	s.relays[0].isUnreachable = true
	s.runFor(3 * time.Second)
	s.requirePlaying(1, 1)
	s.requireSpentTickets(1)
	s.requireResumeCounts(maxPendingResumes, 0)
	detectionTime := s.listEvents(EventInterrupted, control.KindJoin)[0].Time
	s.requireFirstPacketBy(control.KindResume, detectionTime.Add(longRTT+slack))
}

func TestCrashAtAnyPointOfAPauseIsSeamless(t *testing.T) {
	const longestPause = 112 * time.Millisecond
	for _, rtt := range []time.Duration{25 * time.Millisecond, 55 * time.Millisecond, 110 * time.Millisecond} {
		for offset := time.Duration(0); offset < longestPause; offset += 16 * time.Millisecond {
			s := startPlayingAtRTT(t, rtt)
			s.runFor(offset)
			s.relays[0].isUnreachable = true
			deadline := s.Now().Add(maxQueriedPause + rtt + slack)
			s.runFor(3 * time.Second)
			s.requireFirstPacketBy(control.KindResume, deadline)
			s.requireSeamless()
		}
	}
}

func TestCrashIsAnsweredInOneRoundTripAfterAPause(t *testing.T) {
	for _, rtt := range []time.Duration{25 * time.Millisecond, 55 * time.Millisecond, 110 * time.Millisecond} {
		s := startPlayingAtRTT(t, rtt)
		s.relays[0].isUnreachable = true
		deadline := s.Now().Add(maxQueriedPause + rtt/2 + slack)
		s.runFor(3 * time.Second)
		s.requirePlaying(1, 1)
		s.requireFirstPacketBy(control.KindResume, deadline)
		if resumes := s.requireSpentTickets(1); len(resumes) != 1 {
			s.failf("RTT %v: started %d resumes, expected 1", rtt, len(resumes))
		}
	}
}

func TestSpeculativeResumeAtADeadRelayDelaysNothing(t *testing.T) {
	// Hedges replace the dead targets. If those are lost, the first probe's answer does.
	for deadCount, maxDelay := range map[int]time.Duration{1: hedgeStagger, 2: longRTT * 5 / 4} {
		s := startPlayingAtRTT(t, longRTT)
		s.dropDatagram = func(d queuedDatagram) bool { return deadCount > 1 && s.isSpeculativeResume(d) }
		for _, relay := range s.relays[:1+deadCount] {
			relay.isUnreachable = true
		}
		s.runFor(3 * time.Second)
		s.requirePlaying(1, 1)
		s.requireFirstPacketBy(control.KindResume, s.requireSpentTickets(1)[0].Time.Add(maxDelay+longRTT+slack))
	}
}

func TestLongPathSurvivesTwoDeadTargetsInOneRoundTrip(t *testing.T) {
	s := startPlayingAtRTT(t, longRTT)
	for _, relay := range s.relays[:3] {
		relay.isUnreachable = true
	}
	s.runFor(3 * time.Second)
	s.requireFirstPacketBy(control.KindResume, s.requireSpentTickets(1)[0].Time.Add(2*hedgeStagger+longRTT+slack))
}

func TestTunnelsSpendNoTicketAndEndWithARestart(t *testing.T) {
	s := startPlayingAtRTT(t, longRTT)
	for range modelWindowSize {
		s.runOffline(5 * time.Second)
		s.runFor(3 * time.Second)
		s.requirePlaying(1, 0)
	}
	s.requireSpentTickets(0)
}

func TestSpeculativeResumeIsDeclinedWhenTheRelayReturns(t *testing.T) {
	s := startPlayingAtRTT(t, longRTT)
	s.relays[0].ignoresQueries = true
	s.silenceFirstRelay(200 * time.Millisecond)
	s.runFor(3 * time.Second)
	s.requirePlaying(1, 0)
	s.requireSpentTickets(1)
	s.requireResumeCounts(maxPendingResumes, 0)
	connections := s.relays[1].connections
	if len(s.listEvents(EventAbandoned, control.KindResume)) != 1 || !connections[len(connections)-1].isClosed {
		s.failf("expected the viewer to leave the speculative connection, once")
	}
}

func TestLateResumeIsHedgedWithItsTicket(t *testing.T) {
	s := startPlaying(t)
	s.relays[0].isUnreachable = true
	s.dropDatagram = func(d queuedDatagram) bool { return d.relay == s.relays[1] && isRequest(d.data, control.KindResume) }
	s.runFor(3 * time.Second)
	s.requirePlaying(1, 1)
	s.requireSeamless()
	if resumes := s.requireSpentTickets(1); len(resumes) != 2 {
		s.failf("started %d resumes, expected 2", len(resumes))
	}
}

// Two offers that reach the replicas in opposite orders spend the ticket, and neither is admitted.
func TestSplitVoteOfTheStoreCostsNoFullHandshake(t *testing.T) {
	s := startPlayingAtRTT(t, longRTT)
	s.relays[0].isUnreachable = true
	s.redeemedEpochs[s.engine.session.id] = 1
	s.runFor(3 * time.Second)
	s.requirePlaying(1, 1)
	s.requireSpentTickets(2)
}

func TestDeadUplinkIsNoticedJustAfterARestart(t *testing.T) {
	s := startPlaying(t)
	s.switchNetwork(0)
	s.runFor(4 * cleanRTT)
	s.dropDatagram = func(d queuedDatagram) bool { return d.relay == s.relays[0] && d.direction == link.Uplink }
	s.runFor(1200 * time.Millisecond)
	s.requirePlaying(1, 1)
}
