package client

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

func TestNAT64AddressesFollowRFC6052(t *testing.T) {
	for text, expected := range map[string]string{
		"2001:db8::/32":         "2001:db8:c000:221::",
		"2001:db8:100::/40":     "2001:db8:1c0:2:21::",
		"2001:db8:122::/48":     "2001:db8:122:c000:2:2100::",
		"2001:db8:122:300::/56": "2001:db8:122:3c0:0:221::",
		"2001:db8:122:344::/64": "2001:db8:122:344:c0:2:2100::",
		"2001:db8:122:344::/96": "2001:db8:122:344::192.0.2.33",
	} {
		prefix := netip.MustParsePrefix(text)
		if actual := embedIPv4(prefix, netip.MustParseAddr("192.0.2.33")); actual != netip.MustParseAddr(expected) {
			t.Errorf("%v: address = %v, expected %s", prefix, actual, expected)
		}
		records := []netip.Addr{netip.MustParseAddr("::ffff:192.0.0.170"), embedIPv4(prefix, nat64ProbeAddresses[1])}
		if found := findNAT64Prefix(records); found != prefix {
			t.Errorf("found prefix %v in %v, expected %v", found, records, prefix)
		}
	}
}

// ipv6OnlyConn has no IPv4 route, and a NAT64 that maps synthesized to relay.
type ipv6OnlyConn struct {
	datagramConn
	onSendError        func(udpio.Path)
	relay, synthesized netip.AddrPort
}

func (c ipv6OnlyConn) AppendDatagram(path udpio.Path, size int) []byte {
	if path.Remote != c.synthesized {
		c.onSendError(path)
		return make([]byte, size)
	}
	path.Remote = c.relay
	return c.datagramConn.AppendDatagram(path, size)
}

func TestIPv4EntryIsReachedThroughNAT64(t *testing.T) {
	relay, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer relay.Close()
	requireNoError(t, relay.SetDeadline(time.Now().Add(time.Minute)))
	address := relay.LocalAddr().(*net.UDPAddr).AddrPort()
	synthesized := netip.AddrPortFrom(netip.MustParseAddr("64:ff9b::127.0.0.1"), address.Port())

	viewer, err := New(Options{Bootstrap: makeBootstrap(t, address.String()), Region: "home", Show: "demo"})
	requireNoError(t, err)
	viewer.lookupHost = func(_ context.Context, network, host string) ([]netip.Addr, error) {
		if network != "ip6" || host != nat64ProbeName {
			return nil, errors.New("no such host")
		}
		return []netip.Addr{netip.MustParseAddr("64:ff9b::192.0.0.170")}, nil
	}
	viewer.listen = func(options udpio.Options) (datagramConn, error) {
		conn, err := listenUDP(options)
		return ipv6OnlyConn{conn, options.OnSendError, address, synthesized}, err
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- viewer.Run(ctx) }()

	buffer := make([]byte, 1500)
	size, err := relay.Read(buffer)
	requireNoError(t, err)
	var request control.Request
	if err := request.Parse(buffer[:size]); err != nil || request.Kind != control.KindJoin {
		t.Errorf("request has kind %d and error %v, expected a join", request.Kind, err)
	}
	cancel()
	requireNoError(t, <-result)
}
