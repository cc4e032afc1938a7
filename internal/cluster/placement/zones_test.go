package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/native/control"
)

// zoneLayouts have no zone with over three quarters of the relays.
var zoneLayouts = map[string][]string{
	"three": {"a", "b", "c"}, "two": {"a", "b"}, "partly zoned": {"a", "", "b"}, "uneven": {"a", "a", "a", "b"},
}

// makeZonedMembers returns relays in each of zones in turn.
func makeZonedMembers(count int, zones ...string) []membership.Member {
	members := makeMembers(count)
	for index := range members {
		members[index].Zone = zones[index%len(zones)]
	}
	return members
}

func listZones(members []membership.Member) (zones []string) {
	for _, member := range members {
		zones = append(zones, member.Zone)
	}
	return zones
}

func checkDistinctZones(t *testing.T, description string, zones []string, count int) {
	t.Helper()
	if len(slices.Compact(slices.Sorted(slices.Values(zones[:count])))) != count {
		t.Fatalf("%s: zones = %q, expected the first %d to differ", description, zones, count)
	}
}

func TestPassesAndAlternatesBeginWithOneRelayOfEachZone(t *testing.T) {
	for name, layout := range zoneLayouts {
		members := makeZonedMembers(36, layout...)
		zoneCount, balancer := membership.CountZones(members), newIdleBalancer(members)
		for index := range 100 {
			show := fmt.Sprint("show-", index)
			if index%2 == 0 {
				balancer.placer.markLarge(time.Now(), showNotice{show})
			}
			for seed := range uint64(8 * picksPerPrimary) {
				checkDistinctZones(t, name+", pass", listZones(balancer.placer.PickViewerRelays(show, seed, 0)), zoneCount)
				zones := []string{members[0].Zone}
				for _, alternate := range balancer.PickAlternates(show, seed, control.MaxAlternates) {
					zones = append(zones, balancer.placer.loadView().findRelay(alternate.ID).Zone)
				}
				checkDistinctZones(t, name+", relay and alternates", zones, zoneCount)
			}
		}
	}
}

func TestLoneRelayOfAZoneGetsOnlyItsShareOfAlternates(t *testing.T) {
	for name, layout := range map[string][]string{"beside one zone": {"a"}, "beside two zones": {"a", "b"}} {
		members := makeZonedMembers(41, layout...)
		members[40].Zone = "lone"
		balancer, loneCount := newIdleBalancer(members), 0
		for index := range 2000 {
			if balancer.PickAlternates(fmt.Sprint("show-", index), 0, control.MaxAlternates)[0].ID == members[40].ID {
				loneCount++
			}
		}
		if limit := 2000 * 3 / 40; loneCount == 0 || loneCount > limit {
			t.Errorf("%s: it is the first alternate of %d shows, expected 1 to %d", name, loneCount, limit)
		}
	}
}

func TestRelayKeepsTheViewersOfAPassThatNamesItFirstOrSecond(t *testing.T) {
	members := makeZonedMembers(36, "a", "b", "c")
	for index := range 50 {
		show := fmt.Sprint("show-", index)
		for rank, relay := range newIdlePlacer(members).PickViewerRelays(show, 0, 0) {
			others := slices.DeleteFunc(slices.Clone(members), func(member membership.Member) bool { return member.ID == relay.ID })
			if _, redirect := newIdleBalancer(slices.Insert(others, 0, relay)).PlaceViewer(show, 0); redirect != (rank >= keptRankCount) {
				t.Fatalf("%s: redirect = %t at index %d of the pass", show, redirect, rank)
			}
		}
	}
}

func TestOriginsBeginWithOneRelayOfEachZone(t *testing.T) {
	for name, layout := range zoneLayouts {
		for _, originOnlyCount := range []int{0, 12} {
			members := makeZonedMembers(48, layout...)
			for index := range originOnlyCount {
				members[index].OriginOnly = true
			}
			placer := newIdlePlacer(members)
			for index := range 200 {
				origins := placer.PickOrigins(fmt.Sprint("show-", index))
				checkDistinctZones(t, name, listZones(origins), membership.CountZones(members))
				if origins[3].OriginOnly != (originOnlyCount > 0) {
					t.Fatalf("%s: origins = %+v, expected origin-only relays", name, origins)
				}
			}
		}
	}
}

func TestFirstPrimaryIsInTheOriginsZoneWhileThatHasCapacity(t *testing.T) {
	for fullCount := 0; fullCount <= 4; fullCount++ {
		members := makeZonedMembers(13, "a", "b", "c")
		members[12].OriginOnly = true
		for index := range fullCount {
			members[3*index].ViewerCount = simulatedCapacity / 2
		}
		placer := newIdlePlacer(members)
		for index := range 50 {
			show := fmt.Sprint("show-", index)
			placer.routes.Publish(time.Now(), route.Entry{Route: route.Route{Show: show, Generation: 1}})
			relays := placer.PickViewerRelays(show, 0, 0)
			checkDistinctZones(t, show, listZones(relays), 2)
			if isInZone := relays[0].Zone == "a"; isInZone != (fullCount < 4) {
				t.Fatalf("%d of 4 relays of the origin's zone are above their share: the first of %s is in zone %q", fullCount, show, relays[0].Zone)
			}
		}
	}
}

func TestLastOriginIsInAnotherZoneThanAllOriginOnlyRelays(t *testing.T) {
	members := makeZonedMembers(36, "a", "b", "c")
	for index := range 6 {
		members[3*index].OriginOnly = true
	}
	for index := range 100 {
		origins := newIdlePlacer(members).PickOrigins(fmt.Sprint("show-", index))
		if !origins[2].OriginOnly || origins[3].Zone == "a" {
			t.Fatalf("origins = %+v, expected three origin-only ones, and one outside their zone", origins)
		}
	}
}

func TestPublisherAvoidsTheZoneOfAStandbyThatIsOnAir(t *testing.T) {
	members := makeZonedMembers(12, "a", "b", "c")
	placer := newIdlePlacer(members)
	for index := range 50 {
		show := fmt.Sprint("show-", index)
		placer.routes.Publish(time.Now(), route.Entry{Route: route.Route{Show: show, Generation: 1, IsStandby: true}})
		if first := placer.PickOrigins(show)[0]; first.Zone == members[len(members)-1].Zone {
			t.Fatalf("%s: the first origin is in the standby's zone %q", show, first.Zone)
		}
	}
}
