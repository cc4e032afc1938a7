package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
)

// startPublishers gives each to its first relay. Loads are gossiped after every 100.
func startPublishers(members []membership.Member, count int) {
	var placer *Placer
	for index := range count {
		if index%100 == 0 {
			placer = newIdlePlacer(members)
		}
		first := placer.PickOrigins(fmt.Sprint("show-", index))[0].ID
		members[slices.IndexFunc(members, func(member membership.Member) bool { return member.ID == first })].PublisherCount++
	}
}

func TestPublishersFollowTheCapacityAndLoadOfOriginOnlyRelays(t *testing.T) {
	members := makeMembers(12)
	for index := range members {
		members[index].OriginOnly, members[index].PublisherCapacity = index < 8, 1000
	}
	members[0].PublisherCount, members[1].PublisherCapacity = 500, 250
	startPublishers(members, 3125) // That fills half of the origin-only relays.
	for _, member := range members {
		share := float64(member.PublisherCount) / float64(member.PublisherCapacity)
		if member.OriginOnly && (share < 0.4 || share > 0.62) || !member.OriginOnly && share > 0 {
			t.Errorf("%s has %d of %d publishers", member.Name, member.PublisherCount, member.PublisherCapacity)
		}
	}
}

func TestServingRelaysTakePublishersOnceAllOthersAreFull(t *testing.T) {
	members := makeMembers(6)
	for index := range members {
		members[index].PublisherCapacity = 10
		if index > 0 {
			members[index].OriginOnly, members[index].PublisherCount = true, 10
		}
	}
	if first := newIdlePlacer(members).PickOrigins(testShow)[0]; first.ID != members[0].ID {
		t.Errorf("first origin = %s, expected %s", first.Name, members[0].Name)
	}
}

func TestPassesOfASmallShowNameMoreRelaysAsTheirNumberGrows(t *testing.T) {
	placer, passCounts := newIdlePlacer(makeMembers(100)), map[ids.RelayID]int{}
	for seed := range uint64(800) {
		passCounts[placer.PickViewerRelays(testShow, seed, 0)[0].ID]++
		if seed == picksPerPrimary-2 && len(passCounts) != 1 {
			t.Fatalf("the first passes name %d relays, expected 1", len(passCounts))
		}
	}
	for _, count := range passCounts {
		if count > 100 || len(passCounts) > 800/picksPerPrimary+1 {
			t.Fatalf("pass counts = %v, expected at most 100 on each of at most 51 relays", passCounts)
		}
	}
}

func TestSlowOriginGetsPublishersOnlyBeforeServingRelays(t *testing.T) {
	members := makeMembers(6)
	for index := range members {
		members[index].OriginOnly, members[index].PublisherCapacity = index < 4, 100
	}
	members[0].IsSlow = true
	startPublishers(members, 240)
	if count := members[0].PublisherCount; count != 0 {
		t.Errorf("the slow origin has %d publishers while others have capacity, expected 0", count)
	}
	startPublishers(members, 150)
	if count := members[4].PublisherCount + members[5].PublisherCount; count != 0 || members[0].PublisherCount == 0 {
		t.Errorf("serving relays have %d publishers and the slow origin %d, expected only the latter to have any", count, members[0].PublisherCount)
	}
}
