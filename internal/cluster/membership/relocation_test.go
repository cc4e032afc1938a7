package membership

import (
	"net/netip"
	"slices"
	"testing"
	"time"
)

// startListWithoutProbes returns a List that never declares a member dead.
func startListWithoutProbes(t *testing.T, name string, seeds ...string) *List {
	t.Helper()
	options := makeOptions(name, seeds...)
	options.slowMechanismInterval = time.Hour
	return startList(t, options)
}

func TestRestartAtANewAddressNeedsNoFailureDetection(t *testing.T) {
	t.Parallel()
	seed := startListWithoutProbes(t, "seed")
	other := startListWithoutProbes(t, "other", seed.GetAddress())
	previous := startListWithoutProbes(t, "moved", seed.GetAddress())
	waitForMember(t, other, previous)
	waitForMember(t, seed, previous)
	options := makeOptions("moved", seed.GetAddress())
	options.BindAddress, options.slowMechanismInterval = netip.MustParseAddrPort("127.0.0.2:0"), time.Hour
	_ = previous.shutDown()
	restarted := startList(t, options)
	for _, observer := range []*List{seed, other} {
		waitForMember(t, observer, restarted)
		waitForMessage(t, observer, restarted, "from "+observer.GetSelf().Name)
	}
}

func TestRelocatedMemberOutlivesTheDeathOfItsOldProcess(t *testing.T) {
	t.Parallel()
	seed := startList(t, makeOptions("seed"))
	previous := startList(t, makeOptions("moved", seed.GetAddress()))
	waitForMember(t, seed, previous)
	_ = previous.shutDown()
	options := makeOptions("moved", seed.GetAddress())
	options.BindAddress = netip.MustParseAddrPort("127.0.0.2:0")
	restarted := startList(t, options)
	waitUntil(t, "memberlist's adoption of the new address", func() bool {
		seed.mutex.Lock()
		defer seed.mutex.Unlock()
		current := seed.peers[restarted.selfID]
		return !current.isRelocated && current.member.GossipAddress == restarted.address
	})
	waitForMessage(t, seed, restarted, "after the adoption")
}

func TestDrainedMemberIsNoDepartureWithoutGossipOfItsDrain(t *testing.T) {
	t.Parallel()
	seed := startListWithoutProbes(t, "seed")
	drained := startListWithoutProbes(t, "drained", seed.GetAddress())
	waitForMember(t, seed, drained)
	waitForMember(t, drained, seed)
	drained.mutex.Lock()
	drained.self.Draining = true
	drained.mutex.Unlock()
	if err := drained.Leave(); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "a leave without a departure", func() bool {
		return len(seed.GetMembers()) == 1 && len(seed.ListDepartures()) == 0
	})
}

func TestDepartureTellsAStopFromACrash(t *testing.T) {
	t.Parallel()
	seed := startList(t, makeOptions("seed"))
	stopped := startList(t, makeOptions("stopped", seed.GetAddress()))
	crashed := startList(t, makeOptions("crashed", seed.GetAddress()))
	waitForMember(t, seed, stopped)
	waitForMember(t, stopped, seed)
	waitForMember(t, seed, crashed)
	if err := stopped.Leave(); err != nil {
		t.Fatal(err)
	}
	_ = crashed.shutDown()
	waitUntil(t, "two departures, with HasStopped only for the stopped member", func() bool {
		departures := seed.ListDepartures()
		return len(departures) == 2 && !slices.ContainsFunc(departures, func(departure Departure) bool {
			return departure.HasStopped != (departure.Name == "stopped")
		})
	})
}
