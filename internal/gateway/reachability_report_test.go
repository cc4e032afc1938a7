package gateway

import (
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/probe"
)

type lineCounter struct{ count *atomic.Int32 }

func (c lineCounter) Write(line []byte) (int, error) {
	c.count.Add(1)
	return len(line), nil
}

func TestRelayThatHasAnsweredIsReportedOnlyAfterADelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var relays []membership.Member
		for _, port := range []uint16{1, 2, 3, 4} {
			relays = append(relays, membership.Member{
				ID: ids.RelayID(port), Role: membership.RoleRelay, Fingerprint: "a",
				MediaAddresses: []netip.AddrPort{netip.AddrPortFrom(netip.IPv6Loopback(), port)},
			})
		}
		var warningCount atomic.Int32
		logger := slog.New(slog.NewTextHandler(lineCounter{&warningCount}, &slog.HandlerOptions{Level: slog.LevelWarn}))
		monitor := NewReachabilityMonitor(func() []membership.Member { return relays }, nil, logger)
		failureTime := time.Now().Add(time.Minute)
		monitor.identifyRelay = func(_ context.Context, address string) (probe.Answer, error) {
			id := ids.RelayID(netip.MustParseAddrPort(address).Port())
			isFlapping := id == 4 && time.Now().Unix()%4 == 3
			if id == 1 || id == 2 && time.Now().After(failureTime) || isFlapping {
				return probe.Answer{}, context.DeadlineExceeded
			}
			return probe.Answer{Relay: id}, nil
		}
		var reported atomic.Value
		monitor.ReportUnreachable = func(relays []ids.RelayID) { reported.Store(slices.Sorted(slices.Values(relays))) }
		go monitor.Run(t.Context())
		checkReport := func(delay time.Duration, expected ...ids.RelayID) {
			time.Sleep(delay)
			if actual, _ := reported.Load().([]ids.RelayID); !slices.Equal(actual, expected) {
				t.Errorf("%v after the failure: reported %v, expected %v", time.Since(failureTime), actual, expected)
			}
			if count := int(warningCount.Load()); count != len(expected) {
				t.Errorf("%v after the failure: %d warnings, expected %d", time.Since(failureTime), count, len(expected))
			}
		}
		checkReport(time.Second, 1)
		checkReport(time.Until(failureTime)+reportDelay-time.Second, 1)
		checkReport(2*time.Second, 1, 2)
	})
}
