package viewer

import (
	"errors"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

func TestMoveWithAnExpiredTokenAndNoQuorumKeepsTheConnection(t *testing.T) {
	s := startPlaying(t)
	s.tokenStatuses[s.config.Token], s.isStoreDown = control.StatusTokenExpired, true
	s.evacuateFor(6 * time.Second)
	s.requirePlaying(1, 0)
	if count := len(s.listEvents(EventHandshake, control.KindJoin)); count > 4 {
		s.failf("%d handshakes in 6 s, expected at most 4", count)
	}
	s.isStoreDown = false
	s.evacuateFor(3 * time.Second)
	s.requirePlaying(1, 1)
	s.requireSeamless()

	s.isStoreDown, s.getCurrentRelay().isUnreachable = true, true
	s.runFor(3 * time.Second)
	if expected := (StatusError{control.StatusTokenExpired}); !errors.Is(s.engine.Err(), expected) {
		s.failf("err = %v without a working connection, expected %v", s.engine.Err(), expected)
	}
}

func TestJoinLeavesARegionThatRefuses(t *testing.T) {
	s := newSimulation(t, cleanLink, 1)
	for _, relay := range s.relays[:homeRelayCount] {
		relay.isFull = true
	}
	deadline := s.Now().Add(1500 * time.Millisecond)
	s.runFor(8 * time.Second)
	s.requirePlaying(1, 0)
	s.requireFirstPacketBy(control.KindJoin, deadline)
}

func TestJoinThatAwaitsATokenDoesNotBlockAResume(t *testing.T) {
	s := newSimulation(t, cleanLink, 1)
	s.config.CanRefreshToken = true
	s.runFor(5 * time.Second)
	s.tokenStatuses[s.config.Token], s.isStoreDown = control.StatusTokenExpired, true
	s.getCurrentRelay().isUnreachable = true
	s.runFor(5 * time.Second)
	if count := len(s.listEvents(EventTokenExpired, control.KindJoin)); count != 1 {
		s.failf("asked for a token %d times, expected once", count)
	}
	s.isStoreDown = false
	s.runFor(4 * time.Second)
	s.requirePlaying(1, 1)
}
