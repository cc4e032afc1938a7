package gateway

import (
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/probe"
)

func TestRelayIsUnreachableOnlyIfAnotherAnswersInItsFamily(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var relays []membership.Member
		for index, name := range []string{"a", "b"} {
			port := uint16(index + 1)
			relays = append(relays, membership.Member{
				Name: name, ID: ids.RelayID(port), Role: membership.RoleRelay, Fingerprint: name,
				MediaAddresses: []netip.AddrPort{
					netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port),
					netip.AddrPortFrom(netip.IPv6Loopback(), port),
				},
			})
		}
		var silentPattern atomic.Value
		silentPattern.Store("none")
		getMembers := func() []membership.Member { return relays }
		monitor := NewReachabilityMonitor(getMembers, nil, slog.New(slog.DiscardHandler))
		monitor.identifyRelay = func(ctx context.Context, address string) (probe.Answer, error) {
			if strings.Contains(address, silentPattern.Load().(string)) {
				<-ctx.Done()
				return probe.Answer{}, ctx.Err()
			}
			return probe.Answer{Relay: ids.RelayID(netip.MustParseAddrPort(address).Port())}, nil
		}
		go monitor.Run(t.Context())
		for _, step := range []struct {
			silentPattern string
			expected      []bool
		}{
			{"127.0.0.1:1", []bool{true, false}},
			{"none", []bool{false, false}},
			{"[::1]", []bool{false, false}}, // The gateway has no IPv6.
			{"[::1]:2", []bool{false, true}},
			{":", []bool{false, false}}, // The gateway has no route to any advertised address.
		} {
			silentPattern.Store(step.silentPattern)
			time.Sleep(3 * time.Second)
			actual := []bool{monitor.IsUnreachable(1), monitor.IsUnreachable(2)}
			if !slices.Equal(actual, step.expected) {
				t.Errorf("silent %q: unreachable = %v, expected %v", step.silentPattern, actual, step.expected)
			}
		}
	})
}

func TestIsolatedRelayIsTriedLastWithoutAReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relays := []membership.Member{{
			ID: 1, Role: membership.RoleRelay, Fingerprint: "a", MediaAddresses: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:1")},
		}}
		var isIsolated atomic.Bool
		monitor := NewReachabilityMonitor(func() []membership.Member { return relays }, nil, slog.New(slog.DiscardHandler))
		monitor.identifyRelay = func(context.Context, string) (probe.Answer, error) {
			return probe.Answer{Relay: 1, IsIsolated: isIsolated.Load()}, nil
		}
		monitor.ReportUnreachable = func([]ids.RelayID) { t.Error("reported a relay that answers at its address") }
		go monitor.Run(t.Context())
		for _, expected := range []bool{true, false, true} {
			isIsolated.Store(expected)
			if time.Sleep(probeRoundInterval * 3 / 2); monitor.IsUnreachable(1) != expected {
				t.Errorf("IsUnreachable = %t, expected %t", !expected, expected)
			}
			time.Sleep(2 * reportDelay)
			synctest.Wait()
		}
	})
}
