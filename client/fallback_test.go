package client

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"
)

func TestJoinTriesAnotherRegionWithoutAHomeAddress(t *testing.T) {
	for name, lookupHome := range map[string]func(context.Context){
		"failed lookup":     func(context.Context) {},
		"unanswered lookup": func(ctx context.Context) { <-ctx.Done() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relay, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
			requireNoError(t, err)
			defer relay.Close()
			bootstrap := strings.Replace(string(makeBootstrap(t, "home.invalid:443")), "slow.invalid:443", relay.LocalAddr().String(), 1)
			viewer, err := New(Options{Bootstrap: []byte(bootstrap), Region: "home", Show: "demo"})
			requireNoError(t, err)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			viewer.lookupHost = func(_ context.Context, _, host string) ([]netip.Addr, error) {
				lookupHome(ctx)
				return nil, fmt.Errorf("no such host: %s", host)
			}
			result := make(chan error, 1)
			go func() { result <- viewer.Run(ctx) }()
			requireNoError(t, relay.SetDeadline(time.Now().Add(30*time.Second)))
			if _, err := relay.Read(make([]byte, 1500)); err != nil {
				t.Errorf("the other region got no join: %v", err)
			}
			cancel()
			requireNoError(t, <-result)
		})
	}
}
