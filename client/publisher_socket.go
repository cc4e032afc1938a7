package client

import (
	"context"
	"net/netip"
	"sync/atomic"

	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/publisher"
)

// publisherSocket looks for a NAT64 once a send to an IPv4 address has failed.
type publisherSocket struct {
	socket
	foundPrefix atomic.Pointer[netip.Prefix]
}

func listenWithNAT64(
	listen func(udpio.Options) (datagramConn, error), lookupHost func(ctx context.Context, network, host string) ([]netip.Addr, error),
) (publisher.Socket, error) {
	s := &publisherSocket{socket: socket{originals: map[netip.AddrPort]netip.AddrPort{}}}
	findPrefix := func() {
		ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
		defer cancel()
		records, _ := lookupHost(ctx, "ip6", nat64ProbeName) // After a failure, the next connection's socket asks again.
		s.foundPrefix.Store(new(findNAT64Prefix(records)))
	}
	var err error
	s.datagramConn, err = listen(udpio.Options{OnSendError: func(path udpio.Path) {
		if path.Remote.Addr().Is4() && !s.lacksIPv4 {
			s.lacksIPv4 = true
			go findPrefix()
		}
	}})
	return s, err
}

func (s *publisherSocket) AppendDatagram(path udpio.Path, size int) []byte {
	if prefix := s.foundPrefix.Load(); prefix != nil {
		s.nat64Prefix = *prefix
	}
	return s.socket.AppendDatagram(path, size)
}
