package placement

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
)

const (
	testShow          = "show"
	simulatedCapacity = 6000
)

// idleRegion is a region without messages and shows.
type idleRegion struct {
	self     membership.Member
	snapshot *membership.Snapshot
}

func newIdleRegion(members []membership.Member) idleRegion {
	return idleRegion{members[0], membership.NewSnapshot(slices.Clone(members), 1)}
}

func (r idleRegion) GetSelf() membership.Member          { return r.self }
func (r idleRegion) GetSnapshot() *membership.Snapshot   { return r.snapshot }
func (idleRegion) SendMessage(ids.RelayID, byte, []byte) {}
func (idleRegion) HandleMessages(byte, func([]byte))     {}
func (idleRegion) CountViewers(string) int               { return 0 }
func (idleRegion) PullAhead(string)                      {}

// newIdleBalancer returns the Balancer of members[0].
func newIdleBalancer(members []membership.Member) *Balancer {
	region := newIdleRegion(members)
	return NewBalancer(region, route.NewTable(members[0]), region)
}

// newIdlePlacer returns a Placer whose table publishes as the last of members.
func newIdlePlacer(members []membership.Member) *Placer {
	return newPlacer(newIdleRegion(members), route.NewTable(members[len(members)-1]))
}

func makeMembers(count int) []membership.Member {
	members := make([]membership.Member, count)
	for index := range members {
		name := fmt.Sprint("relay-0-", index)
		members[index] = membership.Member{
			Name: name, ID: ids.DeriveRelayID(name), Role: membership.RoleRelay,
			MediaAddresses: make([]netip.AddrPort, 1), Capacity: simulatedCapacity,
		}
	}
	return members
}

func TestAlternatesFollowSpareCapacity(t *testing.T) {
	members := makeMembers(8)
	members[1].Draining, members[2].OriginOnly = true, true
	spareCounts := map[int]int{3: 0, 4: 500, 5: 1000, 6: 2500, 7: 6000}
	for index, spareCount := range spareCounts {
		members[index].ViewerCount = simulatedCapacity - spareCount
	}
	balancer := newIdleBalancer(members)
	balancer.placer.markLarge(time.Now(), showNotice{testShow})
	firstCounts := map[ids.RelayID]int{}
	for seed := range uint64(10_000) {
		alternates := balancer.PickAlternates(testShow, seed, 6)
		for _, expected := range members[4:] {
			if len(alternates) != 4 || !slices.ContainsFunc(alternates, func(relay control.Relay) bool {
				return relay.ID == expected.ID
			}) {
				t.Fatalf("seed %d: alternates = %v, expected the 4 other relays with capacity", seed, alternates)
			}
		}
		firstCounts[alternates[0].ID]++
	}
	for index, spareCount := range spareCounts {
		if count := firstCounts[members[index].ID]; math.Abs(float64(count-spareCount)) > 150 {
			t.Errorf("a relay with capacity for %d is first for %d of 10,000 viewers", spareCount, count)
		}
	}
}

func TestLastAlternateOfASmallShowVaries(t *testing.T) {
	balancer := newIdleBalancer(makeMembers(36))
	var named [control.MaxAlternates][]ids.RelayID
	for seed := range uint64(1000) {
		for index, relay := range balancer.PickAlternates(testShow, seed, control.MaxAlternates) {
			if !slices.Contains(named[index], relay.ID) {
				named[index] = append(named[index], relay.ID)
			}
		}
	}
	for index, expected := range []int{1, 1, 1, 32} {
		if len(named[index]) != expected {
			t.Errorf("%d relays are the alternate at index %d, expected %d", len(named[index]), index, expected)
		}
	}
}

func TestPreviousRelayYieldsOnlyWithinPlacementRules(t *testing.T) {
	for name, test := range map[string]struct {
		otherViewerCount int
		isOtherOrigin    bool
		expectedIndex    int
	}{
		"other is more loaded":  {10, false, 1},
		"other is at its limit": {simulatedCapacity / 2, false, 0},
		"other is the origin":   {0, true, 0},
	} {
		members := makeMembers(2)
		members[1].ViewerCount = test.otherViewerCount
		placer := newIdlePlacer(members)
		if test.isOtherOrigin {
			placer.routes.Publish(time.Now(), route.Entry{Route: route.Route{Show: testShow, Generation: 1}})
		}
		for seed := range uint64(50) {
			first := placer.PickViewerRelays(testShow, seed, members[0].ID)[0]
			if first.ID != members[test.expectedIndex].ID {
				t.Fatalf("%s, seed %d: first relay = %s, expected %s",
					name, seed, first.Name, members[test.expectedIndex].Name)
			}
		}
	}
}

func TestPlaceViewerInSmallRegion(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(self, other *membership.Member)
		expected bool
	}{
		"idle":        {func(_, _ *membership.Member) {}, false},
		"draining":    {func(self, _ *membership.Member) { self.Draining = true }, true},
		"origin only": {func(self, _ *membership.Member) { self.OriginOnly = true }, true},
		"full":        {func(self, _ *membership.Member) { self.Capacity = 0 }, true},
		"all full":    {func(self, other *membership.Member) { self.Capacity, other.Capacity = 0, 0 }, false},
	} {
		members := makeMembers(2)
		test.edit(&members[0], &members[1])
		target, redirect := newIdleBalancer(members).PlaceViewer(testShow, 1)
		if redirect != test.expected || (redirect && target.ID != members[1].ID) {
			t.Errorf("%s: redirect = %v to %v, expected %v", name, redirect, target, test.expected)
		}
	}
}

func BenchmarkPlacement(b *testing.B) {
	balancer := newIdleBalancer(makeMembers(400))
	balancer.placer.markLarge(time.Now().Add(time.Hour), showNotice{"large"})
	for _, show := range []string{"small", "large"} {
		b.Run("PlaceViewer/"+show, func(b *testing.B) {
			for seed := uint64(0); b.Loop(); seed++ {
				balancer.PlaceViewer(show, seed)
			}
		})
		b.Run("PickAlternates/"+show, func(b *testing.B) {
			for seed := uint64(0); b.Loop(); seed++ {
				balancer.PickAlternates(show, seed, control.MaxAlternates)
			}
		})
	}
}
