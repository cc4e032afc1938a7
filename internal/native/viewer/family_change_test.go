package viewer

import (
	"net/netip"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

func (r *modelRelay) getIPv6Address() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, 15: r.address.Addr().As4()[3]}), r.address.Port())
}

// The entries are IPv4 addresses, and no other relay is reachable.
func TestRestartFollowsAChangeOfAddressFamily(t *testing.T) {
	for reportsErrors, delay := range map[bool]time.Duration{true: 0, false: 3 * retransmitInterval} {
		s := newSimulation(t, cleanLink, 1)
		s.hasIPv6 = true
		for _, relay := range s.relays[1:] {
			relay.isUnreachable = true
		}
		s.runFor(5 * time.Second)
		for index, isIPv6 := range []bool{true, false} {
			link := uint32(index + 1)
			s.ports = map[uint32]uint16{link: uint16(link + 1)}
			s.dropDatagram = func(d queuedDatagram) bool { return d.source.Local.Is6() != isIPv6 }
			deadline := s.Now().Add(delay + cleanRTT + slack)
			s.engine.NotifyNetworkChange(s.Now(), link)
			s.runFor(time.Millisecond)
			if reportsErrors {
				s.engine.HandleSendError(s.Now(), s.engine.network.makePath(s.connected.Path.Remote, false))
			}
			s.runFor(3 * time.Second)
			s.requirePlaying(1, 0)
			s.requireFirstPacketBy(control.KindRestart, deadline)
		}
	}
}
