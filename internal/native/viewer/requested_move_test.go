package viewer

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

// startBesideFullRelays returns a viewer whose alternates all refuse it.
func startBesideFullRelays(t *testing.T) *simulation {
	s := startPlaying(t)
	s.isGossipStale = true
	for _, relay := range s.relays[1:homeRelayCount] {
		relay.isFull = true
	}
	return s
}

func (s *simulation) evacuateFor(duration time.Duration) {
	const noticeInterval = 100 * time.Millisecond
	for range duration / noticeInterval {
		s.relays[0].sendNotice(control.StatusRedirect)
		s.runFor(noticeInterval)
	}
}

func TestOptionalMoveExpiresAndStaysInTheRegion(t *testing.T) {
	s := startBesideFullRelays(t)
	s.relays[0].sendNotice(control.StatusRedirect)
	s.runFor(moveRequestLifetime + cleanRTT)
	if s.engine.recovery != nil {
		s.failf("the recovery has outlasted moveRequestLifetime = %v", moveRequestLifetime)
	}
	s.runFor(5 * time.Second)
	s.requirePlaying(1, 0)
}

func TestEvacuationMayLeaveTheRegion(t *testing.T) {
	s := startBesideFullRelays(t)
	s.evacuateFor(4 * time.Second)
	s.requirePlaying(2, 0)
}

func TestViewerStaysOnceAnEvacuationEnds(t *testing.T) {
	s := startBesideFullRelays(t)
	s.relays[homeRelayCount].isUnreachable = true
	s.evacuateFor(2 * time.Second)
	for _, relay := range s.relays {
		relay.isFull = false
	}
	s.runFor(3 * time.Second)
	s.requirePlaying(1, 0)
}

func TestSingleNoticeDuringASilenceStaysOptional(t *testing.T) {
	for silence := time.Second; silence <= 2*time.Second; silence += 100 * time.Millisecond {
		s := startBesideFullRelays(t)
		s.relays[0].isUnreachable = true
		s.runFor(silence)
		s.relays[0].isUnreachable = false
		s.relays[0].sendNotice(control.StatusRedirect)
		s.runFor(5 * time.Second)
		s.requirePlaying(1, 0)
	}
}

func TestLateApprovalOfAnExpiredMoveIsFollowed(t *testing.T) {
	s := startPlaying(t)
	s.dropDatagram = func(datagram queuedDatagram) bool { return isRequest(datagram.data, control.KindResume) }
	s.relays[0].sendNotice(control.StatusRedirect)
	s.runFor(2 * cleanRTT)
	for _, relay := range s.relays[1:] {
		relay.isUnreachable = true
	}
	s.runFor(maxAnswerDelay - 2*cleanRTT - refusedRoundInterval)
	if s.engine.recovery != nil {
		s.failf("the move has not expired")
	}
	s.dropDatagram = func(queuedDatagram) bool { return false }
	for _, relay := range s.relays {
		relay.isUnreachable = false
	}
	s.runFor(2 * time.Second)
	s.requirePlaying(1, 1)
	s.requireSeamless()
}
