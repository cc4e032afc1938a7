package cascade

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/native/control"
)

// newIdleManager returns the Manager of members[0], which runs no goroutine.
func newIdleManager(members []membership.Member) *Manager {
	n := &node{member: members[0]}
	n.snapshot.Store(membership.NewSnapshot(slices.Clone(members), 1))
	return newManager(Options{Members: n}, n)
}

func TestAlternatesFollowSpareCapacity(t *testing.T) {
	members := makeMembers(0, 8)
	members[1].Draining, members[2].OriginOnly = true, true
	rooms := map[int]int{3: 0, 4: 500, 5: 1000, 6: 2500, 7: 6000}
	for index, room := range rooms {
		members[index].ViewerCount = simulatedCapacity - room
	}
	manager := newIdleManager(members)
	firstCounts := map[control.RelayID]int{}
	for seed := range uint64(10_000) {
		alternates := manager.PickAlternates(testShow, seed, 6)
		for _, expected := range members[4:] {
			if len(alternates) != 4 || !slices.ContainsFunc(alternates, func(relay control.Relay) bool { return relay.ID == expected.ID }) {
				t.Fatalf("seed %d: alternates = %v, expected the 4 other relays with room", seed, alternates)
			}
		}
		firstCounts[alternates[0].ID]++
	}
	for index, room := range rooms {
		if count := firstCounts[members[index].ID]; math.Abs(float64(count-room)) > 150 {
			t.Errorf("a relay with room for %d is first for %d of 10,000 viewers", room, count)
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
		members, gateway := makeMembers(0, 2), &node{}
		members[1].ViewerCount = test.otherViewerCount
		gateway.snapshot.Store(membership.NewSnapshot(slices.Clone(members), 1))
		placer := newPlacer(gateway)
		if test.isOtherOrigin {
			placer.updateHint(time.Now(), testShow, func(hint *showHint) {
				hint.record.Origin.Relay, hint.record.Generation, hint.record.expiry = members[1].ID, 1, time.Now().Add(time.Hour)
			})
		}
		for seed := range uint64(50) {
			if first := placer.PickViewerRelays(testShow, seed, members[0].ID)[0]; first.ID != members[test.expectedIndex].ID {
				t.Fatalf("%s, seed %d: first relay = %s, expected %s", name, seed, first.Name, members[test.expectedIndex].Name)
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
		members := makeMembers(0, 2)
		test.edit(&members[0], &members[1])
		if target, redirect := newIdleManager(members).PlaceViewer(testShow, 1); redirect != test.expected || (redirect && target.ID != members[1].ID) {
			t.Errorf("%s: redirect = %v to %v, expected %v", name, redirect, target, test.expected)
		}
	}
}

func TestGatewayPicksOriginOnlyRelaysForHostsAndOriginLastForViewers(t *testing.T) {
	runFleet(t, 3, []int{3}, func(t *testing.T, f *fleet) {
		members := makeMembers(0, 5)
		gateway, ingest := &node{member: members[3], ctx: f.ctx}, &node{member: members[4]}
		gateway.member.Role, ingest.member.OriginOnly = membership.RoleGateway, true
		f.nodesByAddress.Store(gateway.member.NodeAddress, gateway)
		origin := f.regions[0][0]
		origin.setMembers(append([]*node{gateway, ingest}, f.regions[0]...))
		gateway.snapshot.Store(origin.GetSnapshot())
		placer := NewPlacer(gateway)
		if origins := placer.PickOrigins(testShow); len(origins) != 4 || origins[0].ID != ingest.member.ID {
			t.Errorf("origins = %v, expected the origin-only relay and then the 3 others", origins)
		}
		origin.startHost(testShow, false)
		time.Sleep(time.Millisecond)
		for seed := range uint64(50) {
			if relays := placer.PickViewerRelays(testShow, seed, 0); len(relays) != 3 || relays[2].ID != origin.member.ID {
				t.Fatalf("seed %d: relays = %v, expected the origin last", seed, relays)
			}
		}
	})
}

func TestLargeShowIsPulledAheadAndConcentratesAgain(t *testing.T) {
	runFleet(t, DefaultFanOut, []int{30}, func(t *testing.T, f *fleet) {
		ranked := rankNodes(f.regions[0])
		ranked[29].startHost(testShow, false)
		var feeds []*Feed
		for range 20 {
			feeds = append(feeds, ranked[0].Acquire(testShow))
		}
		time.Sleep(2 * tickInterval)
		if _, redirect := ranked[25].PlaceViewer(testShow, 1); redirect || len(ranked[25].ListShows()) != 1 {
			t.Errorf("redirect = %v with feeds %+v, expected a warm feed", redirect, ranked[25].ListShows())
		}
		for _, feed := range feeds {
			feed.Release()
		}
		time.Sleep(largeLifetime + time.Second)
		if _, redirect := ranked[25].PlaceViewer(testShow, 1); !redirect || len(ranked[25].ListShows()) != 0 {
			t.Errorf("redirect = %v with feeds %+v, expected a redirect and no feed", redirect, ranked[25].ListShows())
		}
	})
}

func BenchmarkPlacement(b *testing.B) {
	manager := newIdleManager(makeMembers(0, 400))
	manager.placer.markLarge(time.Now().Add(time.Hour), largeShowNotice{"large"})
	for _, show := range []string{"small", "large"} {
		b.Run("PlaceViewer/"+show, func(b *testing.B) {
			for seed := uint64(0); b.Loop(); seed++ {
				manager.PlaceViewer(show, seed)
			}
		})
		b.Run("PickAlternates/"+show, func(b *testing.B) {
			for seed := uint64(0); b.Loop(); seed++ {
				manager.PickAlternates(show, seed, control.MaxAlternates)
			}
		})
	}
}
