package viewer

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/native/control"
)

func isResumeAnswer(d queuedDatagram) bool {
	var response control.Response
	return d.direction == link.Downlink && (srtp.IsRTP(d.data) || response.Parse(d.data) == nil && response.DTLS != nil)
}

// runUntilResumeAttempt returns the next resume's start.
func (s *simulation) runUntilResumeAttempt() Event {
	s.t.Helper()
	previousCount := len(s.listEvents(EventAttemptStarted, control.KindResume))
	for range 3000 {
		s.runFor(time.Millisecond)
		if attempts := s.listEvents(EventAttemptStarted, control.KindResume); len(attempts) > previousCount {
			return attempts[previousCount]
		}
	}
	s.failf("no resume started within 3 s")
	return Event{}
}

// In a herd, a resume waits in the relay's queue while probes are answered at once.
func TestQueuedResumeCausesNoSecondResumeAndFewProbes(t *testing.T) {
	const queueDelay = 550 * time.Millisecond
	s := startPlaying(t)
	s.relays[0].isUnreachable = true
	s.dropDatagram = isResumeAnswer
	s.runUntilResumeAttempt()
	probeCount := -len(s.listEvents(EventAttemptStarted, control.KindProbe))
	s.runFor(queueDelay)
	probeCount += len(s.listEvents(EventAttemptStarted, control.KindProbe))
	s.dropDatagram = nil
	s.runFor(2 * time.Second)
	s.requirePlaying(1, 1)
	s.requireSpentTickets(1)
	s.requireResumeCounts(1, 1) // The second is its hedge.
	if expected := int(queueDelay/retransmitInterval) + 2; probeCount > expected {
		s.failf("sent %d probes beside the pending resume, expected at most %d", probeCount, expected)
	}
}

func TestRefusedResumesLeaveATicket(t *testing.T) {
	s := startPlaying(t)
	s.allowsTicketReuse = true
	s.relays[0].isUnreachable = true
	s.config.Regions = s.config.Regions[:1]
	s.engine.SetRegions(s.config.Regions)
	for _, relay := range s.relays {
		relay.refusesResumes = true
	}
	s.runFor(10 * time.Second)
	if count := len(s.listEvents(EventAnswered, control.KindResume)); count <= modelWindowSize {
		s.failf("%d resumes were refused, expected more than the window's %d tickets", count, modelWindowSize)
	}
	for _, relay := range s.relays {
		relay.refusesResumes = false
	}
	s.runFor(3 * time.Second)
	s.requirePlaying(1, 1)
	s.getCurrentRelay().isUnreachable = true
	s.runFor(3 * time.Second)
	s.requirePlaying(1, 2)
}

func TestUnneededResumeDoesNotDelayTheNextRecovery(t *testing.T) {
	s := startPlaying(t)
	isLostResume := func(d queuedDatagram) bool { return isRequest(d.data, control.KindResume) }
	s.dropDatagram = func(d queuedDatagram) bool { return d.relay == s.relays[0] || isLostResume(d) }
	unneededTarget := s.findRelay(s.runUntilUnconditionalResume().Path.Remote)
	s.dropDatagram = func(d queuedDatagram) bool { return d.relay == unneededTarget && isLostResume(d) }
	s.runFor(1200 * time.Millisecond)
	if s.engine.recovery != nil || !s.engine.resumer.isActive() {
		s.failf("expected a restart to end the recovery, and the resume to remain pending")
	}
	s.relays[0].isUnreachable, unneededTarget.isUnreachable = true, true
	if delay := s.runUntilResumeAttempt().Time.Sub(s.engine.recovery.startTime); delay > maxRelayPause {
		s.failf("the resume started %v after the interruption, expected at most %v", delay, maxRelayPause)
	}
}

func TestLateRelaysCostNoSecondTicket(t *testing.T) {
	const relayDelay = 150 * time.Millisecond
	s := startPlayingAtRTT(t, longRTT)
	s.relays[0].isUnreachable = true
	var held []queuedDatagram
	s.dropDatagram = func(d queuedDatagram) bool {
		if d.direction == link.Uplink && !d.relay.isUnreachable {
			held = append(held, d)
		}
		return d.direction == link.Uplink
	}
	deliverHeld := func(matches func(queuedDatagram) bool) {
		for _, d := range held {
			if matches(d) {
				s.pipe.Send(s.Now(), d.direction, d.route, d.data)
			}
		}
	}
	speculativeTarget := s.findRelay(s.runUntilResumeAttempt().Path.Remote)
	s.runFor(relayDelay)
	deliverHeld(func(d queuedDatagram) bool { return d.relay != speculativeTarget })
	s.runFor(relayDelay)
	deliverHeld(func(d queuedDatagram) bool { return d.relay == speculativeTarget })
	s.dropDatagram = nil
	s.runFor(3 * time.Second)
	s.requirePlaying(1, 1)
	s.requireSpentTickets(1)
	s.requireResumeCounts(maxPendingResumes, 0)
}

func TestBusyRelaysAnswerOverTCPCausesNoChangeOfTransport(t *testing.T) {
	s := startPlaying(t)
	s.engine.SetRegions(s.config.Regions[:1])
	s.relays[0].isUnreachable = true
	for _, relay := range s.relays {
		relay.isUDPLate = true
	}
	s.dropDatagram = dropUDP
	s.runFor(3 * time.Second)
	s.dropDatagram = nil
	s.runFor(2 * time.Second)
	s.requirePlaying(1, 1)
	if slices.ContainsFunc(s.requireSpentTickets(1), func(resume Event) bool { return resume.Path.TCP }) || s.connected.Path.TCP {
		s.failf("the viewer resumed over TCP, expected UDP")
	}
}

func TestViewerChangesToTCPAlthoughTheRelaysUDPIsLate(t *testing.T) {
	for hasNewNetwork, limit := range map[bool]time.Duration{true: 2 * time.Second, false: 7 * time.Second} {
		s := startPlaying(t)
		s.engine.SetRegions(s.config.Regions[:1])
		for _, relay := range s.relays {
			relay.isUDPLate = true
		}
		if s.dropDatagram = dropUDP; hasNewNetwork {
			s.switchNetwork(0)
		}
		s.runFor(limit)
		s.requirePlaying(1, 0)
	}
}

// Dead addresses in the rotation, or a long path, space the answers to probes as a link that returns does.
func TestResumeAtARelayThatHasJustDiedIsReplaced(t *testing.T) {
	for _, rtt := range []time.Duration{cleanRTT, 600 * time.Millisecond} {
		s := startPlayingAtRTT(t, rtt)
		for port := range uint16(4) {
			s.config.Regions[0] = append(s.config.Regions[0], netip.AddrPortFrom(s.relays[0].address.Addr(), port+1))
		}
		s.engine.SetRegions(s.config.Regions[:1])
		s.relays[0].isUnreachable, s.relays[1].isUnreachable = true, true
		s.dropDatagram = s.isSpeculativeResume
		for deadline := s.Now().Add(3 * time.Second); s.engine.transactions.find(isAwaitedResume) == nil; s.runFor(time.Millisecond) {
			if s.Now().After(deadline) {
				s.failf("no resume is awaited within 3 s")
			}
		}
		s.findRelay(s.engine.transactions.find(isAwaitedResume).subject.Path.Remote).isUnreachable = true
		s.runFor(2*time.Second + 3*rtt)
		s.requirePlaying(1, 1)
	}
}
