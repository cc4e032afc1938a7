package isolation

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/support/netdelay"
)

const (
	roundTripTime = time.Millisecond
	pingTimeout   = 500 * time.Millisecond
	// removalDelay is the time after which gossip removes an unreachable member.
	removalDelay = 6 * time.Second
)

// region runs real Detectors in virtual time. A node's name is also its address, and starts with r for a relay,
// g for a gateway, s for a store and x for a relay of another region.
type region struct {
	members   []membership.Member
	detectors map[string]*Detector
	fault     atomic.Pointer[fault]
	// pingCounts holds the pings that each relay got, by its ID.
	pingCounts []atomic.Int64
	// callCount is the number of indirect probes and of the probers' calls.
	callCount atomic.Int64
	// getQueueDelay, if set, returns what a node adds to a ping's round trip. Calls do not wait in that queue.
	getQueueDelay atomic.Pointer[func(name string) time.Duration]
	// snapshot holds all members.
	snapshot *membership.Snapshot
}

type fault struct {
	isBlocked func(from, to string) bool
	startTime time.Time
	// dropsPings, if set, selects the relays that answer calls but no pings.
	dropsPings func(name string) bool
}

func (r *region) canCall(caller, callee string) bool {
	current := r.fault.Load()
	return current == nil || caller == callee ||
		(!current.isBlocked(caller, callee) && !current.isBlocked(callee, caller))
}

type node struct {
	*region
	member      membership.Member
	kill        context.CancelFunc
	isIsolated  atomic.Bool
	changeCount atomic.Int32
	// schedulingDelay is the time.Duration that each GetSnapshot takes.
	schedulingDelay atomic.Int64
	hasInputBacklog atomic.Bool
	delay           netdelay.Meter
}

func (n *node) HasInputBacklog() bool { return n.hasInputBacklog.Load() }

func (n *node) GetSelf() membership.Member { return n.member }

func (n *node) GetSnapshot() *membership.Snapshot {
	time.Sleep(time.Duration(n.schedulingDelay.Load()))
	if current := n.fault.Load(); current == nil || time.Since(current.startTime) < removalDelay {
		return n.snapshot
	}
	return membership.NewSnapshot(slices.DeleteFunc(slices.Clone(n.members), func(other membership.Member) bool {
		return !n.canCall(n.member.Name, other.Name)
	}), 1)
}

func (n *node) Ping(peer *membership.Member) bool {
	if member := n.snapshot.FindMember(peer.ID); member != nil { // A registered relay's ID is the hash of its name.
		n.pingCounts[member.ID].Add(1)
	}
	ctx, cancel := n.delay.WithTimeout(context.Background(), pingTimeout, netdelay.DatagramRoundTrips)
	defer cancel()
	if current := n.fault.Load(); current != nil && current.dropsPings != nil && current.dropsPings(peer.Name) {
		<-ctx.Done()
		return false
	}
	if getQueueDelay := n.getQueueDelay.Load(); getQueueDelay != nil {
		roundTrip := (*getQueueDelay)(n.member.Name) + (*getQueueDelay)(peer.Name)
		select {
		case <-time.After(roundTrip):
		case <-ctx.Done():
			return false
		}
	}
	return n.waitForAnswer(ctx, peer.Name)
}

func (n *node) waitForAnswer(ctx context.Context, address string) bool {
	if !n.canCall(n.member.Name, address) {
		<-ctx.Done()
		return false
	}
	time.Sleep(roundTripTime)
	return true
}

func (n *node) ProbeIndirectly(ctx context.Context, address string, request Request) ([]string, bool) {
	n.callCount.Add(1)
	if !n.waitForAnswer(ctx, address) {
		return nil, false
	}
	return listConnected(ctx, &node{region: n.region, member: membership.Member{Name: address}}, request), true
}

func (n *node) CallRelay(ctx context.Context, address string, maxAge time.Duration) bool {
	n.callCount.Add(1)
	return n.waitForAnswer(ctx, address) && n.detectors[address].confirmMajority(maxAge)
}

func startRegion(t *testing.T, relayCount int, initialFault *fault) (r *region, relays []*node) {
	r = &region{detectors: map[string]*Detector{}, pingCounts: make([]atomic.Int64, relayCount+1)}
	r.fault.Store(initialFault)
	r.members = []membership.Member{{Name: "g1", NodeAddress: "g1", Role: membership.RoleGateway}}
	for index := 1; index <= relayCount; index++ {
		name := fmt.Sprint("r", index)
		member := membership.Member{Name: name, NodeAddress: name, ID: ids.RelayID(index), Role: membership.RoleRelay}
		relay := &node{region: r, member: member}
		relays = append(relays, relay)
		r.members = append(r.members, member)
		r.detectors[name] = NewDetector(Options{
			Members: relay, Caller: relay, StoreAddresses: []string{"s1", "s2", "s3"}, RemoteAddresses: []string{"x1"},
			Delay: &relay.delay, Logger: slog.New(slog.DiscardHandler),
			OnChange: func(isIsolated bool) {
				relay.isIsolated.Store(isIsolated)
				relay.changeCount.Add(1)
			},
		})
	}
	r.snapshot = membership.NewSnapshot(slices.Clone(r.members), 1)
	for _, relay := range relays {
		var ctx context.Context
		ctx, relay.kill = context.WithCancel(t.Context())
		go r.detectors[relay.member.Name].Run(ctx)
		go relay.sendEchoes(ctx)
		time.Sleep(surveyInterval / time.Duration(relayCount))
	}
	t.Cleanup(func() { time.Sleep(20 * time.Second) }) // The longest ping has then ended.
	return r, relays
}

// blockTraffic blocks the direction from the nodes whose names start with one of senders to those of receivers.
func blockTraffic(senders, receivers string) func(from, to string) bool {
	matches := func(name, prefixes string) bool {
		return slices.ContainsFunc(strings.Fields(prefixes), func(prefix string) bool {
			return strings.HasPrefix(name, prefix)
		})
	}
	return func(from, to string) bool { return matches(from, senders) && matches(to, receivers) }
}

// checkIsolated requires that exactly the expected relays are isolated, and that the others have never been.
func checkIsolated(t *testing.T, phase string, relays []*node, expected string, expectedChangeCount int32) {
	t.Helper()
	for _, relay := range relays {
		var changeCount int32
		if slices.Contains(strings.Fields(expected), relay.member.Name) {
			changeCount = expectedChangeCount
		}
		if relay.changeCount.Load() != changeCount || relay.isIsolated.Load() != (changeCount%2 == 1) {
			t.Errorf("%s: %s has isolated = %t after %d changes, expected %d changes",
				phase, relay.member.Name, relay.isIsolated.Load(), relay.changeCount.Load(), changeCount)
		}
	}
}

func TestPartitions(t *testing.T) {
	for name, test := range map[string]struct {
		relayCount         int
		senders, receivers string
		expectedIsolated   string
	}{
		"one relay sends nothing":                 {3, "r1", "r g s x", "r1"},
		"one relay receives nothing":              {3, "r g s x", "r1", "r1"},
		"one of two relays is cut off":            {2, "r2", "r g s x", "r2"},
		"a relay that is no reference is cut off": {9, "r9", "r g s x", "r9"},
		"two relays are cut off together":         {6, "r1 r6", "r2 r3 r4 r5 g s x", "r1 r6"},
		"one relay reaches only the stores":       {3, "r1", "r g x", "r1"},
		"one relay reaches all but the relays":    {3, "r1", "r", "r1"},
		"the stores are dead":                     {3, "s", "r g", ""},
		"all but the relays are dead":             {3, "g s x", "r", ""},
		"the only relay is cut off":               {1, "r1", "g s x", ""},
		"no relay reaches another":                {5, "r", "r", ""},
		"two relays do not reach each other":      {2, "r", "r", ""},
		"one link is cut":                         {3, "r1", "r2", ""},
		"relays reach only the gateway":           {3, "r", "r s x", ""},
		"relays reach only one store":             {3, "r", "r g s1 s2 x", ""},
		"relays reach only another region":        {3, "r", "r g s", ""},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, relays := startRegion(t, test.relayCount, nil)
				time.Sleep(3*time.Second + 10*time.Millisecond)
				r.fault.Store(&fault{isBlocked: blockTraffic(test.senders, test.receivers), startTime: time.Now()})
				time.Sleep(1700 * time.Millisecond)
				checkIsolated(t, "after 1.7 s", relays, test.expectedIsolated, 1)
				time.Sleep(85 * time.Second)
				checkIsolated(t, "after 85 s", relays, test.expectedIsolated, 1)
				r.fault.Store(nil)
				time.Sleep(time.Second)
				checkIsolated(t, "1 s after the repair", relays, test.expectedIsolated, 2)
			})
		})
	}
}

func TestLargeRegionSpreadsItsPingsAndDetectsALargePartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const relayCount, secondCount, maxPingRate = 100, 10, 16
		r, relays := startRegion(t, relayCount, nil)
		time.Sleep(secondCount * time.Second)
		for id := range r.pingCounts {
			if rate := r.pingCounts[id].Load() / secondCount; rate > maxPingRate {
				t.Errorf("relay %d gets %d pings a second, expected at most %d", id, rate, maxPingRate)
			}
		}
		const minority = "r70 r71 r72 r73 r74 r75 r76 r77 r78 r79"
		r.fault.Store(&fault{isBlocked: func(from, to string) bool {
			names := strings.Fields(minority)
			return slices.Contains(names, from) && !slices.Contains(names, to) && to[0] == 'r'
		}, startTime: time.Now()})
		// One of the ten needs a second survey in 1 of 3,000 runs, and a third in 1 of 90 million.
		time.Sleep(1700*time.Millisecond + surveyInterval)
		checkIsolated(t, "after 2.2 s", relays, minority, 1)
	})
}

func TestRelayThatStartsCutOffIsIsolated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, relays := startRegion(t, 3, &fault{isBlocked: blockTraffic("r1", "r g s x")})
		time.Sleep(time.Second)
		checkIsolated(t, "after the start", relays, "r1", 1)
		r.fault.Store(nil)
		time.Sleep(time.Second)
		checkIsolated(t, "after the repair", relays, "r1", 2)
	})
}

func TestRegionThatStartsWithoutStoresIsNotIsolated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, relays := startRegion(t, 3, &fault{isBlocked: blockTraffic("r", "r g s x")})
		r.fault.Store(&fault{isBlocked: blockTraffic("r", "s x")})
		time.Sleep(5 * time.Second)
		checkIsolated(t, "after the start", relays, "", 0)
	})
}

func TestLateRoundsDoNotCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, relays := startRegion(t, 3, &fault{isBlocked: blockTraffic("r1", "r g s x")})
		relays[0].schedulingDelay.Store(int64(2 * maxRoundLateness))
		time.Sleep(10 * time.Second)
		checkIsolated(t, "short of CPU time", relays, "", 0)
		relays[0].schedulingDelay.Store(0)
		time.Sleep(roundCount * roundInterval)
		checkIsolated(t, "with CPU time", relays, "r1", 1)
	})
}

func TestRoundsWithUnreadInputDoNotCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, relays := startRegion(t, 3, &fault{isBlocked: blockTraffic("r1", "r g s x")})
		relays[0].hasInputBacklog.Store(true)
		time.Sleep(10 * time.Second)
		checkIsolated(t, "with a backlog", relays, "", 0)
		relays[0].hasInputBacklog.Store(false)
		time.Sleep(roundCount * roundInterval)
		checkIsolated(t, "without a backlog", relays, "r1", 1)
	})
}
