package viewer

import (
	"net/netip"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

// newIPv4OnlySimulation has entries with 16 AAAA records before their A records.
func newIPv4OnlySimulation(t *testing.T, seed uint64) *simulation {
	s := newSimulation(t, cleanLink, seed)
	s.config.KeepEntryOrder = false
	var entries []netip.AddrPort
	for address := netip.MustParseAddr("2001:db8::"); len(entries) < 16; address = address.Next() {
		entries = append(entries, netip.AddrPortFrom(address, 443))
	}
	s.config.Regions[0] = append(entries, s.config.Regions[0]...)
	return s
}

func TestJoinWithoutIPv6(t *testing.T) {
	for reportsErrors, delay := range map[bool]time.Duration{true: 0, false: hedgeDelay} {
		for seed := range uint64(6) {
			s := newIPv4OnlySimulation(t, seed)
			deadline := s.Now().Add(delay + 2*cleanRTT + slack)
			s.runFor(time.Millisecond)
			if path := s.events[0].Path; reportsErrors && path.Remote.Addr().Is6() {
				s.engine.HandleSendError(s.Now(), path)
			}
			s.runFor(time.Second)
			s.requireFirstPacketBy(control.KindJoin, deadline)
		}
	}
}

func TestTransientSendErrorExcludesNoFamily(t *testing.T) {
	s := startPlaying(t)
	s.engine.HandleSendError(s.Now(), s.connected.Path)
	s.relays[0].isUnreachable = true
	s.runFor(2 * time.Second)
	s.requirePlaying(1, 1)
	s.requireSeamless()
}
