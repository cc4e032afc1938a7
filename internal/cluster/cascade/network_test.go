package cascade

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/relaylink"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/shows/registry/registrytest"
)

type endIgnoringSubscriber struct{ relaylink.Subscriber }

func (endIgnoringSubscriber) HandleEnd(time.Time) {}

func TestLinksReachParentsOfBothAddressFamilies(t *testing.T) {
	for _, test := range []struct{ local, parent, expectedSource string }{
		{"127.0.0.2", "127.0.0.1", "127.0.0.2"},
		{"127.0.0.2", "::1", "::1"},
		{"::1", "127.0.0.1", "127.0.0.1"},
	} {
		t.Run(test.local+" to "+test.parent, func(t *testing.T) {
			parent, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(test.parent)})
			if err != nil {
				t.Fatal(err)
			}
			defer parent.Close()
			members := &node{member: makeMembers(0, 1)[0]}
			members.snapshot.Store(membership.NewSnapshot([]membership.Member{members.member}, 1))
			manager, err := NewManager(Options{
				Members: members, Registry: registrytest.UnreachableClient{}, Keyring: authtest.New(t).Keyring, LocalAddress: netip.MustParseAddr(test.local),
				Logger: slog.New(slog.DiscardHandler),
			})
			if err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithCancel(t.Context())
			var running sync.WaitGroup
			defer running.Wait()
			defer cancel()
			running.Go(func() {
				if err := manager.RunLinks(ctx); err != nil {
					t.Error(err)
				}
			})
			manager.network.openSession(relaylink.Request{
				Parent: netip.MustParseAddrPort(parent.LocalAddr().String()), Show: testShow, Stream: media.NewStream(),
				Subscriber: endIgnoringSubscriber{},
			})
			_ = parent.SetReadDeadline(time.Now().Add(10 * time.Second))
			datagram := make([]byte, 1500)
			size, source, err := parent.ReadFromUDPAddrPort(datagram)
			if err != nil || !relaylink.IsDatagram(datagram[:size]) || source.Addr().String() != test.expectedSource {
				t.Errorf("%d bytes from %v with error %v, expected a hello from %s", size, source, err, test.expectedSource)
			}
		})
	}
}
