package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/native/control"
)

// makePartlySlowMembers returns relays of which the first and every fifth are slow.
func makePartlySlowMembers(count int) []membership.Member {
	members := makeMembers(count)
	for index := range members {
		members[index].IsSlow = index%5 == 0
	}
	return members
}

func TestSlowRelayIsNotNamedAndRedirectsItsJoins(t *testing.T) {
	for _, relayCount := range []int{10, 40} {
		balancer := newIdleBalancer(makePartlySlowMembers(relayCount))
		if balancer.CanDeferPlacement() {
			t.Errorf("%d relays: the slow relay admits viewers before their placement", relayCount)
		}
		for seed := range uint64(200) {
			show := fmt.Sprint("show-", seed)
			if seed%2 == 0 {
				balancer.placer.markLarge(time.Now(), showNotice{show})
			}
			target, isRedirected := balancer.PlaceViewer(show, seed)
			if !isRedirected {
				t.Fatalf("%d relays, %s: the slow relay keeps a new viewer", relayCount, show)
			}
			named := append(balancer.PickAlternates(show, seed, control.MaxAlternates), target)
			for _, member := range balancer.placer.PickViewerRelays(show, seed, 0) {
				named = append(named, describeRelay(&member))
			}
			isSlow := func(relay control.Relay) bool { return balancer.placer.loadView().findRelay(relay.ID).IsSlow }
			if len(named) != control.MaxAlternates+1+maxPickedRelays || slices.ContainsFunc(named, isSlow) {
				t.Fatalf("%d relays, %s: alternates, redirect and pass = %v, expected full lists without a slow relay", relayCount, show, named)
			}
		}
	}
}

func TestSlowRelaysTakeViewersWhenTheOthersAreFull(t *testing.T) {
	members := makePartlySlowMembers(10)
	for index := range members {
		if !members[index].IsSlow {
			members[index].ViewerCount = members[index].Capacity
		}
	}
	balancer := newIdleBalancer(members)
	if target, isRedirected := balancer.PlaceViewer("show", 1); isRedirected {
		t.Errorf("the slow relay redirects to %d, expected it to keep the viewer", target.ID)
	}
	if relays := balancer.placer.PickViewerRelays("show", 1, 0); len(relays) != 2 {
		t.Errorf("the pass names %d relays, expected the 2 slow ones", len(relays))
	}
}
