package cascade

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/placement"
)

func TestGatewayPicksOriginOnlyRelaysForHostsAndOriginLastForViewers(t *testing.T) {
	runFleet(t, 3, []int{3}, func(t *testing.T, f *fleet) {
		members := makeMembers(0, 5)
		gateway, ingest := &node{member: members[3], ctx: f.ctx}, &node{member: members[4]}
		gateway.member.Role, ingest.member.OriginOnly = membership.RoleGateway, true
		f.nodesByAddress.Store(gateway.member.NodeAddress, gateway)
		originNode := f.regions[0][0]
		originNode.setMembers(append([]*node{gateway, ingest}, f.regions[0]...))
		gateway.snapshot.Store(originNode.GetSnapshot())
		placer := placement.NewPlacer(gateway, f.regions[0][0].routes)
		if origins := placer.PickOrigins(testShow); len(origins) != 4 || origins[0].ID != ingest.member.ID {
			t.Errorf("origins = %v, expected the origin-only relay and then the 3 others", origins)
		}
		originNode.startHost(testShow, false)
		time.Sleep(tickInterval)
		for seed := range uint64(50) {
			if relays := placer.PickViewerRelays(testShow, seed, 0); len(relays) != 3 || relays[2].ID != originNode.member.ID {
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
		if _, redirect := ranked[25].balancer.PlaceViewer(testShow, 1); redirect || len(ranked[25].ListShows()) != 1 {
			t.Errorf("redirect = %v with feeds %+v, expected a warm feed", redirect, ranked[25].ListShows())
		}
		for _, feed := range feeds {
			feed.Release()
		}
		time.Sleep(placement.LargeLifetime + time.Second)
		if _, redirect := ranked[25].balancer.PlaceViewer(testShow, 1); !redirect || len(ranked[25].ListShows()) != 0 {
			t.Errorf("redirect = %v with feeds %+v, expected a redirect and no feed", redirect, ranked[25].ListShows())
		}
	})
}

// A gateway tries the first relay last for a standby.
func TestGatewayPicksTheActualOriginFirst(t *testing.T) {
	runFleet(t, 3, []int{20}, func(t *testing.T, f *fleet) {
		gateway := &node{member: makeMembers(0, 21)[20], ctx: f.ctx}
		gateway.member.Role = membership.RoleGateway
		f.nodesByAddress.Store(gateway.member.NodeAddress, gateway)
		for _, n := range f.regions[0] {
			n.setMembers(append([]*node{gateway}, f.regions[0]...))
		}
		gateway.snapshot.Store(f.regions[0][0].GetSnapshot())
		placer := placement.NewPlacer(gateway, f.regions[0][0].routes)
		before := placer.PickOrigins(testShow)
		f.findNode(before[1].NodeAddress).startHost(testShow, false)
		time.Sleep(tickInterval)
		if after := placer.PickOrigins(testShow); after[0].ID != before[1].ID || after[1].ID != before[0].ID {
			t.Errorf("origins = %v, expected %s and then %s", after, before[1].Name, before[0].Name)
		}
	})
}
