package viewer

import (
	"errors"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/support/testtool"
)

func TestLeaveReachesTheRelayJustAfterANetworkChange(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, cleanRTT * 3 / 4, cleanRTT * 5 / 4} {
		s := startPlaying(t)
		s.switchNetwork(0)
		s.runFor(delay)
		s.engine.Leave(s.Now(), s)
		s.runFor(cleanRTT)
		if !s.getCurrentRelay().connections[0].isClosed {
			s.failf("the connection is open after a Leave %v after the network change, expected it closed", delay)
		}
	}
}

func TestKnownIssueLeaveJustAfterAChangeToANetworkWithoutUDP(t *testing.T) {
	s := startPlayingOnTCP(t)
	s.switchNetwork(0)
	s.runFor(cleanRTT)
	s.engine.Leave(s.Now(), s)
	s.runFor(time.Second)
	var err error
	if s.getCurrentRelay().findConnection(func(c *modelConnection) bool { return c.id == s.connected.Connection }) != nil {
		err = errors.New("the connection is open 1 s after the Leave, expected it closed")
	}
	testtool.ExpectFailure(t, "a leave on a new network takes only UDP", err)
}
