package placement

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/cluster/membership"
)

// newSteadyBalancer returns a Balancer whose smoothed count has reached viewerCount.
func newSteadyBalancer(members []membership.Member, viewerCount int) *Balancer {
	balancer := newIdleBalancer(members)
	balancer.AddViewers(viewerCount)
	for range 100 {
		balancer.SmoothViewerCount()
	}
	return balancer
}

func TestRelayThatIsNotOpenAttractsNoViewers(t *testing.T) {
	for name, test := range map[string]struct {
		value        availability.Value
		takesResumes bool
	}{
		"short of CPU":             {availability.Value{State: availability.ResumesOnly}, true},
		"at its measured capacity": {availability.Value{MeasuredCapacity: 800}, true},
		"closed":                   {availability.Value{State: availability.Closed}, false},
		"cut off from the show":    {availability.Value{CutOffShows: availability.NewShowSet(testShow)}, false},
	} {
		members := makeMembers(3)
		members[0].ViewerCount, members[1].ViewerCount, members[2].ViewerCount = 1400, 1400, 800
		members[2].Availability = test.value
		balancer := newSteadyBalancer(members, 1400)
		for seed := range uint64(50) {
			if target, isRedirected := balancer.PlaceViewer(testShow, seed); isRedirected {
				t.Fatalf("%s, seed %d: a join was redirected to %v", name, seed, target)
			}
			if balancer.placer.PickViewerRelays(testShow, seed, 0)[0].ID == members[2].ID {
				t.Fatalf("%s, seed %d: the relay is first in a pass", name, seed)
			}
			open, alternates := balancer.PickOpenRelays(testShow, seed, 4), balancer.PickAlternates(testShow, seed, 4)
			if len(open) != 1 || alternates[0].ID != members[1].ID || (len(alternates) == 2) != test.takesResumes {
				t.Fatalf("%s, seed %d: open relays = %v, alternates = %v", name, seed, open, alternates)
			}
		}
	}
}

func TestRelayWithLittleSpareCapacityAttractsNoRedirects(t *testing.T) {
	members := makeMembers(2)
	members[0].ViewerCount, members[1].ViewerCount = 700, 180
	members[1].Availability.MeasuredCapacity = 200
	balancer := newSteadyBalancer(members, 700)
	for seed := range uint64(50) {
		if target, isRedirected := balancer.PlaceViewer(testShow, seed); isRedirected {
			t.Fatalf("seed %d: a join was redirected to %v", seed, target)
		}
	}
}

func TestGatewayTriesRelaysWhoseGossipMayBeOutdated(t *testing.T) {
	members := makeMembers(2)
	members[0].Availability.State, members[1].ViewerCount = availability.Closed, simulatedCapacity
	relays := newIdlePlacer(members).PickViewerRelays(testShow, 1, 0)
	if len(relays) != 1 || relays[0].ID != members[0].ID {
		t.Errorf("relays = %v, expected only the one with a free slot", relays)
	}
}

func TestLoadLimitDoesNotDependOnTheStateOfTheOrigin(t *testing.T) {
	var limits [availability.StateCount]int
	for state := range availability.StateCount {
		members := makeMembers(3)
		members[0].ViewerCount, members[1].ViewerCount, members[2].ViewerCount = 1000, 1000, 3000
		members[2].Availability.State = state
		relay, originID := members[0], members[2].ID
		request := newIdlePlacer(members).makeDecision(time.Now(), testShow, 0)
		request.origin = originID
		if limits[state] = request.computeLoadLimit(&relay); limits[state] != limits[availability.Open] {
			t.Errorf("%v origin: limit = %d, expected %d", state, limits[state], limits[availability.Open])
		}
	}
}
