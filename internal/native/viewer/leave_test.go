package viewer

import (
	"testing"
	"time"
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

func TestLeaveJustAfterAChangeToANetworkWithoutUDP(t *testing.T) {
	s := startPlayingOnTCP(t)
	s.switchNetwork(0)
	s.runFor(cleanRTT)
	s.engine.Leave(s.Now(), s)
	s.runFor(time.Second)
	if s.getCurrentRelay().findConnection(func(c *modelConnection) bool { return c.id == s.connected.Connection }) != nil {
		s.failf("the connection is open 1 s after the Leave, expected it closed")
	}
}
