package client

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"
)

func TestLostDNSQueryDoesNotDelayTheJoinUntilItsTimeout(t *testing.T) {
	for _, changesNetwork := range []bool{false, true} {
		relay, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		requireNoError(t, err)
		defer relay.Close()
		_, port, _ := net.SplitHostPort(relay.LocalAddr().String())
		viewer, err := New(Options{Bootstrap: makeBootstrap(t, "relay.invalid:"+port), Region: "home", Show: "demo"})
		requireNoError(t, err)
		var firstContext atomic.Pointer[context.Context]
		viewer.lookupHost = func(ctx context.Context, _, host string) ([]netip.Addr, error) {
			if host != "relay.invalid" {
				return nil, net.ErrClosed
			}
			isFirst := firstContext.CompareAndSwap(nil, &ctx)
			if isFirst && changesNetwork {
				viewer.NotifyNetworkChange()
			}
			// The previous network answers no query.
			if isFirst || changesNetwork && (*firstContext.Load()).Err() == nil {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, nil
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		result := make(chan error, 1)
		go func() { result <- viewer.Run(ctx) }()
		requireNoError(t, relay.SetDeadline(time.Now().Add(30*time.Second)))
		_, err = relay.Read(make([]byte, 1500))
		requireNoError(t, err)
		if err := (*firstContext.Load()).Err(); errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("changesNetwork = %t: the join has waited for lookupTimeout", changesNetwork)
		}
		cancel()
		requireNoError(t, <-result)
	}
}
