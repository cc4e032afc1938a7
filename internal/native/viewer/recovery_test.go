package viewer

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// returnDelay is the longest time from a link's unannounced return to the first packet.
const returnDelay = 150*time.Millisecond + cleanRTT

func TestFaultsThatTheViewerDoesNotSee(t *testing.T) {
	for name, test := range map[string]struct {
		inject                 func(*simulation)
		joinCount, resumeCount int
	}{
		"NAT rebinding": {func(s *simulation) { s.ports[0]++ }, 1, 0},
		"network change": {func(s *simulation) {
			s.ports = map[uint32]uint16{1: 2}
			s.engine.NotifyNetworkChange(s.Now(), 1)
		}, 1, 0},
		"new network is reported before it works": {func(s *simulation) {
			s.engine.NotifyNetworkChange(s.Now(), 1)
			s.runFor(3 * time.Second)
			s.ports[1] = 2
			s.runFor(returnDelay + cleanRTT)
			delete(s.ports, 0)
		}, 1, 0},
		"relay crash":           {func(s *simulation) { s.relays[0].isUnreachable = true }, 1, 1},
		"crash of two relays":   {func(s *simulation) { s.relays[0].isUnreachable, s.relays[1].isUnreachable = true, true }, 1, 1},
		"crash, full alternate": {func(s *simulation) { s.relays[0].isUnreachable, s.relays[1].isFull = true, true }, 1, 1},
		"relay restart":         {func(s *simulation) { s.relays[0].connections = nil }, 1, 1},
		"relay stops receiving": {func(s *simulation) {
			s.dropDatagram = func(d queuedDatagram) bool { return d.relay == s.relays[0] && d.direction == link.Uplink }
		}, 1, 1},
		"crash after SetToken": {func(s *simulation) {
			s.engine.SetToken("refreshed")
			s.relays[0].isUnreachable = true
		}, 1, 1},
		"drain": {func(s *simulation) { s.relays[0].sendNotice(control.StatusRedirect) }, 1, 1},
		"drain without a quorum": {func(s *simulation) {
			s.isStoreDown = true
			s.relays[0].sendNotice(control.StatusRedirect)
		}, 2, 0},
		"session lifetime": {func(s *simulation) { s.relays[0].sendNotice(control.StatusSessionExpired) }, 2, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := startPlaying(t)
			test.inject(s)
			s.runFor(3 * time.Second)
			s.requirePlaying(test.joinCount, test.resumeCount)
			s.requireSeamless()
			if s.connected.Request == control.KindResume {
				s.requireFirstPacketBy(control.KindResume, s.connected.StartTime.Add(s.getHold(s.connected)+cleanRTT+slack))
				if !slices.Contains(s.previousRelays, s.relays[0].id) || s.engine.GetStatistics().TicketCount != modelWindowSize {
					s.failf("previous relays = %v, statistics = %+v", s.previousRelays, s.engine.GetStatistics())
				}
			}
		})
	}
}

func TestDrainBeforeTheFirstTickets(t *testing.T) {
	for isStoreDown, joinCount := range map[bool]int{false: 1, true: 2} {
		s := newSimulation(t, cleanLink, 1)
		s.isStoreDown = isStoreDown
		for !s.connected.Path.Remote.IsValid() {
			s.runFor(time.Millisecond)
		}
		s.getCurrentRelay().sendNotice(control.StatusRedirect)
		s.dropDatagram = func(d queuedDatagram) bool { return isRequest(d.data, control.KindCheck) }
		s.runFor(2 * cleanRTT)
		s.dropDatagram = func(queuedDatagram) bool { return false }
		s.runFor(3 * time.Second)
		s.requirePlaying(joinCount, 2-joinCount)
	}
}

func TestRegionFailureWithOneLostProbe(t *testing.T) {
	s := startPlaying(t)
	udpCount := 0
	s.dropDatagram = func(d queuedDatagram) bool {
		if d.relay.region == 0 || d.source.TCP {
			return d.relay.region == 0
		}
		udpCount++
		return udpCount == 1
	}
	deadline := s.Now().Add(2200 * time.Millisecond)
	s.runFor(8 * time.Second)
	s.requirePlaying(2, 0)
	s.requireFirstPacketBy(control.KindJoin, deadline)
}

func TestTunnelNeedsNoFullHandshake(t *testing.T) {
	for duration, resumeCount := range map[time.Duration]int{400 * time.Millisecond: 0, 20 * time.Second: 0, 100 * time.Second: 1} {
		for portOffset := range uint16(2) {
			s := startPlaying(t)
			s.runOffline(duration)
			s.ports[0] += portOffset
			deadline := s.Now().Add(returnDelay)
			s.runFor(2 * time.Second)
			s.requirePlaying(1, resumeCount)
			s.requireFirstPacketBy(s.connected.Request, deadline)
			s.requireSpentTickets(resumeCount)
			s.requireResumeCounts(1, resumeCount)
		}
	}
}

func TestSuspendedApp(t *testing.T) {
	for duration, joinCount := range map[time.Duration]int{time.Minute: 1, 2 * modelTicketLifetime: 2} {
		s := startPlaying(t)
		s.isSuspended = true
		s.runFor(duration)
		s.isSuspended = false
		s.runFor(6 * cleanRTT)
		s.requirePlaying(joinCount, 2-joinCount)
	}
}

func TestLostReplySpendsOneTicket(t *testing.T) {
	s := startPlaying(t)
	injectLostReply(s, 2*time.Second)
	deadline := s.Now().Add(returnDelay)
	s.runFor(2 * time.Second)
	s.requirePlaying(1, 1)
	if s.connected.Epoch != 1 || s.connected.Time.After(deadline) {
		s.failf("connected in epoch %d at %v", s.connected.Epoch, s.connected.Time)
	}
}

// A conditional resume is repeated only after a probe's answer, which may come from another relay first.
func TestLostReplyOfAConditionalResumeSpendsOneTicket(t *testing.T) {
	for _, rtt := range []time.Duration{cleanRTT, longRTT} {
		for gap := 200 * time.Millisecond; gap <= 2*time.Second; gap += 300 * time.Millisecond {
			s := startPlayingAtRTT(t, rtt)
			s.relays[0].isUnreachable = true
			s.runUntilResumeAttempt()
			s.recordDownlink(gap)
			deadline := s.Now().Add(returnDelay + 2*rtt + slack)
			s.runFor(2 * time.Second)
			s.requirePlaying(1, 1)
			if s.connected.Epoch != 1 || s.connected.Time.After(deadline) {
				s.failf("RTT %v, gap %v: connected in epoch %d at %v, expected 1 and at most %v", rtt, gap, s.connected.Epoch, s.connected.Time, deadline)
			}
		}
	}
}

func TestUnansweredResumesAreLimited(t *testing.T) {
	s := startPlaying(t)
	s.relays[0].connections = nil
	s.dropDatagram = func(d queuedDatagram) bool { return isRequest(d.data, control.KindResume) }
	s.runFor(5 * time.Second)
	s.requirePlaying(2, 0)
	if count := len(s.listEvents(EventAttemptStarted, control.KindResume)); count != maxPendingResumes {
		s.failf("started %d resumes", count)
	}
}

func TestFallbackToJoin(t *testing.T) {
	for name, inject := range map[string]func(*simulation){
		"no quorum":    func(s *simulation) { s.isStoreDown = true },
		"spent ticket": func(s *simulation) { s.redeemedEpochs[s.engine.session.id] = modelWindowSize },
		"dead region":  func(s *simulation) { s.dropDatagram = func(d queuedDatagram) bool { return d.relay.region == 0 } },
		"full region":  func(s *simulation) { s.relays[1].isFull, s.relays[2].isFull, s.relays[3].isFull = true, true, true },
	} {
		t.Run(name, func(t *testing.T) {
			s := startPlaying(t)
			s.relays[0].isUnreachable = true
			inject(s)
			s.runFor(3 * time.Second)
			s.requirePlaying(2, 0)
			s.isStoreDown = false
			s.runFor(2 * ticketRetryInterval)
			if count := s.engine.GetStatistics().TicketCount; count != modelWindowSize {
				s.failf("the new session has %d tickets", count)
			}
		})
	}
}

func TestTicketsAreRefreshed(t *testing.T) {
	s := startPlaying(t)
	s.runFor(modelTicketLifetime)
	s.relays[0].isUnreachable = true
	s.runFor(time.Second)
	s.requirePlaying(1, 1)
	s.requireSeamless()
}

func TestTransportFollowsTheNetwork(t *testing.T) {
	s := startPlaying(t)
	requireTransport := func(resumeCount int, expectedTCP bool) {
		t.Helper()
		s.requirePlaying(1, resumeCount)
		if s.connected.Path.TCP != expectedTCP {
			s.failf("path = %v", s.connected.Path)
		}
	}
	s.ports, s.dropDatagram = map[uint32]uint16{1: 2}, dropUDP
	s.engine.NotifyNetworkChange(s.Now(), 1)
	s.runFor(time.Second)
	requireTransport(0, true)
	s.relays[0].isUnreachable = true
	s.runFor(time.Second)
	requireTransport(1, true)
	s.dropDatagram = nil
	s.runFor(udpProbeInterval + time.Second)
	requireTransport(1, false)
}

func TestPacketsWaitForTheirServerFlight(t *testing.T) {
	s := startPlaying(t)
	s.relays[0].isUnreachable = true
	s.dropDatagram = func(d queuedDatagram) bool {
		var response control.Response
		return response.Parse(d.data) == nil && response.DTLS != nil
	}
	s.runFor(450 * time.Millisecond)
	packetCount := s.engine.GetStatistics().Playout.PacketCount
	s.dropDatagram = func(d queuedDatagram) bool { return srtp.IsRTP(d.data) }
	s.runFor(returnDelay)
	if s.engine.GetStatistics().Playout.PacketCount == packetCount {
		s.failf("no packet that preceded the server flight reached playout")
	}
}

// recordDownlink returns the datagrams that the relays send during duration, and drops them.
func (s *simulation) recordDownlink(duration time.Duration) (datagrams []queuedDatagram) {
	s.dropDatagram = func(d queuedDatagram) bool {
		if d.direction == link.Downlink {
			datagrams = append(datagrams, d)
		}
		return d.direction == link.Downlink
	}
	s.runFor(duration)
	s.dropDatagram = nil
	return datagrams
}

func TestOldEpochIsDiscarded(t *testing.T) {
	s := startPlaying(t)
	held := s.recordDownlink(100 * time.Millisecond)
	s.relays[0].isUnreachable = true
	s.runUntilResume()
	held = append(held, s.recordDownlink(cleanRTT)...) // The server flight and media of epoch 1.
	s.relays[1].isUnreachable = true
	s.runFor(2 * time.Second)
	before := s.engine.GetStatistics()
	for _, d := range held {
		s.engine.HandleDatagram(s.Now(), udpio.Path{Remote: d.relay.address}, d.data)
	}
	after := s.engine.GetStatistics()
	if s.connected.Epoch != 2 || after.Playout != before.Playout || after.DroppedDatagramCount == before.DroppedDatagramCount {
		s.failf("epoch %d: statistics changed from %+v to %+v", s.connected.Epoch, before, after)
	}
}

func TestOnlyAuthenticNoticesCount(t *testing.T) {
	s := startPlaying(t)
	forged := control.Response{Notice: true, Status: control.StatusRevoked, Connection: s.connected.Connection}
	s.engine.HandleDatagram(s.Now(), s.connected.Path, forged.Encode(nil))
	s.engine.HandleDatagram(s.Now(), s.connected.Path, forged.Encode(&s.engine.replyKey))
	s.requireNoError(s.engine.Err())
	s.relays[0].sendNotice(control.StatusRevoked)
	s.runFor(cleanRTT)
	if !errors.Is(s.engine.Err(), StatusError{control.StatusRevoked}) {
		s.failf("err = %v", s.engine.Err())
	}
}

// FuzzJoinResponse answers a join with any response under its reply key, which anyone on the path can read.
func FuzzJoinResponse(f *testing.F) {
	for status := range control.Status(control.StatusCount) {
		f.Add((&control.Response{Status: status, Alternates: []control.Relay{{ID: 9}}, DTLS: []byte{22}}).Encode(nil))
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		s := newSimulation(t, cleanLink, 1)
		s.runFor(time.Millisecond)
		join := s.engine.transactions.pending[0]
		s.engine.HandleDatagram(s.Now(), join.subject.Path, bytes.Clone(datagram))
		var response control.Response
		if response.Parse(datagram) == nil {
			response.Transaction = join.request.Transaction
			s.engine.HandleDatagram(s.Now(), join.subject.Path, response.Encode(&join.key))
		}
		if s.engine.Err() != nil || s.engine.join.pending != nil {
			t.Fatalf("an unauthenticated response ended the join: err = %v", s.engine.Err())
		}
	})
}

func TestResumeAfterSessionRotation(t *testing.T) {
	s := startPlaying(t)
	rotatedID := &s.relays[0].connections[0].window.Session
	rotatedID[ids.SessionPrefixSize]++
	s.runFor(2 * checkInterval)
	s.relays[0].isUnreachable = true
	s.runFor(time.Second)
	s.requirePlaying(1, 1)
	s.requireSeamless()
	if count := len(s.listEvents(EventSessionRotated, control.KindJoin)); count != 1 || s.redeemedEpochs[*rotatedID] != 1 {
		s.failf("%d rotation events, redeemed epochs = %v", count, s.redeemedEpochs)
	}
}

func TestRestoredLinkIsUsedWithinHalfARound(t *testing.T) {
	for index := range 12 {
		s := startPlaying(t)
		s.runOffline(3*time.Second + time.Duration(index)*retransmitInterval/12)
		deadline := s.Now().Add(retransmitInterval*9/16 + cleanRTT + slack)
		s.runFor(time.Second)
		s.requireFirstPacketBy(control.KindRestart, deadline)
	}
}

func TestResumeCopyCountFollowsRTT(t *testing.T) {
	for rtt, expected := range map[time.Duration]int{cleanRTT: paddedCopyCount, 200 * time.Millisecond: 5, time.Second: maxResumeCopyCount} {
		s := startPlaying(t)
		s.engine.network.measuredRTT = rtt
		s.engine.resumer.start(s.Now(), target{address: s.relays[1].address, id: s.relays[1].id})
		s.engine.transactions.poll(s.Now(), s)
		if len(s.outbox) != expected {
			s.failf("RTT %v: %d copies, expected %d", rtt, len(s.outbox), expected)
		}
	}
}

// A busy relay's shards answer out of order, so a probe's offer can follow the refusal of a later resume.
func TestLateProbeAnswerDoesNotOverrideRetryAfter(t *testing.T) {
	s := startPlaying(t)
	busyRelay := s.relays[1]
	s.dropDatagram = func(d queuedDatagram) bool {
		busyRelay.isFull = busyRelay.isFull || isRequest(d.data, control.KindResume)
		return d.relay != busyRelay
	}
	s.runFor(maxRelayPause + 4*cleanRTT)
	if !s.engine.recovery.refusals.isRefused(s.Now(), busyRelay.address) {
		s.failf("relay %d has not refused a resume", busyRelay.id)
	}
	s.engine.recovery.recordProbeAnswer(s.Now(), target{address: busyRelay.address, id: busyRelay.id}, &control.Response{})
	s.runFor(2 * cleanRTT)
	if count := len(s.listEvents(EventAttemptStarted, control.KindResume)); count != 1 {
		s.failf("%d resumes started before the end of the retry-after, expected 1", count)
	}
	busyRelay.isFull = false
	s.dropDatagram = func(d queuedDatagram) bool { return d.relay != busyRelay }
	s.runFor(3 * time.Second)
	s.requirePlaying(1, 1)
}
