package placement

import "testing"

func TestRegionLoadIsRoundedDown(t *testing.T) {
	members := makeMembers(3)
	for index := range members {
		members[index].Capacity, members[index].ViewerCount = 1000, 333
	}
	balancer := newIdleBalancer(members)
	if viewerCount, spare := balancer.GetRegionViewerCount(), balancer.GetRegionSpareCapacity(); viewerCount != 960 || spare != 1920 {
		t.Errorf("got %d viewers and a spare capacity of %d, expected 960 for 999 and 1920 for 2001", viewerCount, spare)
	}
}
