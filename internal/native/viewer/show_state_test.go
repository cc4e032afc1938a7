package viewer

import (
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

func (s *simulation) requireShowStates(duration time.Duration, expected ...control.ShowState) {
	s.t.Helper()
	const interval = 10 * time.Millisecond
	var states []control.ShowState
	for range duration / interval {
		s.runFor(interval)
		if state := s.engine.ShowState(); state != control.ShowStateUnknown {
			states = append(states, state)
		}
	}
	if states = slices.Compact(states); !slices.Equal(states, expected) {
		s.failf("states = %v, expected %v", states, expected)
	}
}

func TestShowStateFollowsTheHost(t *testing.T) {
	s := startPlaying(t)
	s.cutOffRelays(len(s.relays))
	s.requireShowStates(3*time.Second, control.ShowStateLive, control.ShowStateHostReconnecting)
	s.showState = control.ShowStateEnded
	s.requireShowStates(10*time.Second, control.ShowStateHostReconnecting, control.ShowStateEnded)
	s.cutOffRelays(0)
	s.requireShowStates(3*time.Second, control.ShowStateEnded, control.ShowStateLive)
}

func TestOwnOutageDoesNotChangeTheShowState(t *testing.T) {
	s := startPlaying(t)
	s.dropDatagram = func(queuedDatagram) bool { return true }
	s.requireShowStates(10*time.Second, control.ShowStateLive)
	s.dropDatagram = nil
	s.requireShowStates(10*time.Second, control.ShowStateLive)
}

func TestOwnSuspensionDoesNotChangeTheShowState(t *testing.T) {
	s := startPlayingOnTCP(t)
	s.isSuspended = true
	s.runOffline(3 * time.Second)
	s.isSuspended, s.dropDatagram = false, func(queuedDatagram) bool { return true }
	s.engine.Poll(s.Now(), s)
	s.requireShowStates(time.Second)
}
