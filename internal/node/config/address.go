package config

import (
	"cmp"
	"fmt"
	"net/netip"
	"strconv"
	"strings"
)

// Address is written as "IP:port", "IP" or ":port". Defaults supply an omitted part.
type Address struct{ netip.AddrPort }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Address) UnmarshalText(data []byte) error {
	text := string(data)
	if ip, err := netip.ParseAddr(text); err == nil {
		a.AddrPort = netip.AddrPortFrom(ip, 0)
		return nil
	}
	if portText, ok := strings.CutPrefix(text, ":"); ok {
		if port, err := strconv.ParseUint(portText, 10, 16); err == nil {
			a.AddrPort = netip.AddrPortFrom(netip.Addr{}, uint16(port))
			return nil
		}
	}
	if a.AddrPort.UnmarshalText(data) != nil {
		return fmt.Errorf(`invalid address %q: expected "IP:port", "IP" or ":port", and no host name`, text)
	}
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (a Address) MarshalText() ([]byte, error) {
	switch {
	case a.Port() == 0:
		return a.Addr().MarshalText()
	case !a.Addr().IsValid():
		return fmt.Appendf(nil, ":%d", a.Port()), nil
	default:
		return a.AddrPort.MarshalText()
	}
}

func (a *Address) setDefault(ip netip.Addr, port uint16) {
	a.AddrPort = netip.AddrPortFrom(cmp.Or(a.Addr(), ip), cmp.Or(a.Port(), port))
}

// setAdvertiseDefault takes the omitted parts from listen, and from nodeIP if listen is a wildcard.
func (a *Address) setAdvertiseDefault(listen Address, nodeIP netip.Addr) {
	if !listen.Addr().IsUnspecified() {
		nodeIP = listen.Addr()
	}
	a.setDefault(nodeIP, listen.Port())
}
