package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestLostDNSQueryDoesNotDelayTheJoinUntilItsTimeout(t *testing.T) {
	for _, changesNetwork := range []bool{false, true} {
		relay, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		requireNoError(t, err)
		defer relay.Close()
		_, port, _ := net.SplitHostPort(relay.LocalAddr().String())
		entries := []string{"relay.invalid:" + port, "failing.invalid:" + port}
		if changesNetwork {
			slices.Reverse(entries) // Only the change repeats the lookup of the second name.
		}
		viewer, err := New(Options{Bootstrap: makeBootstrap(t, entries...), Region: "home", Show: "demo"})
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
			if isFirst {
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

type idleConn struct{ datagramConn }

func (idleConn) Wake() {}

func TestSlowLookupsOutlastANetworkChangeAndOnlyOneIsRepeated(t *testing.T) {
	bootstrap := makeBootstrap(t, "first.invalid:1", "second.invalid:1")
	viewer, err := New(Options{Bootstrap: bootstrap, Region: "home", Show: "demo"})
	requireNoError(t, err)
	viewer.socket.Store(&socket{datagramConn: idleConn{}})
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		var firstCount, secondCount atomic.Int32
		viewer.lookupHost = func(ctx context.Context, _, host string) ([]netip.Addr, error) {
			if host == "second.invalid" {
				secondCount.Add(1)
			} else if host == "first.invalid" && time.Since(startTime) < lookupRepeatDelay {
				firstCount.Add(1)
			}
			time.Sleep(time.Second)
			return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, ctx.Err()
		}
		defer viewer.goroutines.Wait()
		viewer.startLookups(t.Context())
		time.Sleep(300 * time.Millisecond)
		viewer.entries.supersedeLookups()
		viewer.startLookups(t.Context())
		time.Sleep(701 * time.Millisecond)
		synctest.Wait()
		viewer.mutex.Lock()
		tasks := viewer.tasks
		viewer.mutex.Unlock()
		for _, task := range tasks {
			task(time.Now())
		}
		if firstCount.Load() != 2 {
			t.Errorf("%d lookups of the first name before its repetition, expected 2", firstCount.Load())
		}
		if addresses := viewer.entries.listAddresses()[0]; len(addresses) != 2 || secondCount.Load() != 2 {
			t.Errorf("%d addresses and %d lookups of the second name, expected 2 and 2", len(addresses), secondCount.Load())
		}
	})
}

// recordLookupTimes resolves the names 0.invalid to 9.invalid, and returns when each one's lookups have started. A lookup
// takes 50 ms, unless isLost returns true for the name's index and the number of its earlier lookups.
func recordLookupTimes(t *testing.T, isLost func(nameIndex, lookupCount int) bool) (times [10][]time.Duration) {
	var entries []string
	for index := range times {
		entries = append(entries, fmt.Sprintf("%d.invalid:1", index))
	}
	viewer, err := New(Options{Bootstrap: makeBootstrap(t, entries...), Region: "home", Show: "demo"})
	requireNoError(t, err)
	viewer.entries = viewer.entries[:1]
	viewer.socket.Store(&socket{datagramConn: idleConn{}})
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		var mutex sync.Mutex
		viewer.lookupHost = func(ctx context.Context, _, host string) ([]netip.Addr, error) {
			index := slices.Index(entries, host+":1")
			mutex.Lock()
			lookupCount := len(times[index])
			times[index] = append(times[index], time.Since(startTime))
			mutex.Unlock()
			if time.Sleep(50 * time.Millisecond); isLost(index, lookupCount) {
				<-ctx.Done()
			}
			return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, ctx.Err()
		}
		viewer.startLookups(t.Context())
		viewer.goroutines.Wait()
	})
	return times
}

func TestLostDNSQueryForAnyNameIsRepeated(t *testing.T) {
	for lostIndex := range 10 {
		times := recordLookupTimes(t, func(nameIndex, lookupCount int) bool { return nameIndex == lostIndex && lookupCount == 0 })
		if expected := []time.Duration{0, lookupRepeatDelay}; !slices.Equal(times[lostIndex], expected) {
			t.Errorf("name %d has lookups at %v, expected %v", lostIndex, times[lostIndex], expected)
		}
	}
}

func TestLostDNSQueriesForAllNamesAreRepeatedGradually(t *testing.T) {
	const millisecond = time.Millisecond
	expectedTimes := []time.Duration{400 * millisecond, 800 * millisecond, 1600 * millisecond, 1600 * millisecond, 3200 * millisecond}
	for index, times := range recordLookupTimes(t, func(_, lookupCount int) bool { return lookupCount == 0 }) {
		if expected := []time.Duration{0, expectedTimes[min(index, 4)]}; !slices.Equal(times, expected) {
			t.Errorf("name %d has lookups at %v, expected %v", index, times, expected)
		}
	}
}
