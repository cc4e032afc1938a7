package emulator

import (
	"net/netip"
	"slices"
)

// Hosts lists the machines of a run across several. With the zero value, all traffic stays on loopback.
type Hosts struct {
	Own netip.Addr
	// All includes Own.
	All []netip.Addr
}

// canReach keeps all traffic on the run's machines, whatever address a server advertises.
func (h Hosts) canReach(remote netip.AddrPort) bool {
	return remote.Addr().Is4() && remote.Addr().IsLoopback() || slices.Contains(h.All, remote.Addr())
}

// isOther reports whether remote is on another machine. A device's loopback address has no route from there, so
// the device is behind a NAT with the address Own.
func (h Hosts) isOther(remote netip.AddrPort) bool {
	return remote.Addr() != h.Own && slices.Contains(h.All, remote.Addr())
}
