package membership

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"
)

// staticResolver gives every name the same addresses.
type staticResolver struct {
	addresses   []netip.Addr
	lookupCount atomic.Int32
}

func (r *staticResolver) LookupNetIP(context.Context, string, string) ([]netip.Addr, error) {
	r.lookupCount.Add(1)
	return r.addresses, nil
}

func TestSeedNameCausesNoExchangeWithMembers(t *testing.T) {
	t.Parallel()
	seed := startList(t, makeOptions("seed"))
	resolver := &staticResolver{addresses: []netip.Addr{netip.IPv6Loopback(), seed.address.Addr()}}
	options := makeOptions("other", fmt.Sprint("relays.test:", seed.address.Port()))
	options.Resolver = resolver
	other := startList(t, options)
	waitForMember(t, other, seed)
	waitForRounds := func(roundCount int32) {
		expectedCount := resolver.lookupCount.Load() + roundCount
		waitUntil(t, "lookups of the seed", func() bool { return resolver.lookupCount.Load() >= expectedCount })
	}
	waitForRounds(1)
	expectedCount := other.GetStatistics().ExchangeCount
	waitForRounds(3)
	if count := other.GetStatistics().ExchangeCount; count != expectedCount || count == 0 {
		t.Errorf("exchange count = %d, expected the %d of the join", count, expectedCount)
	}
}

// The relays restart before the gateway misses them, so it has no reason to contact a seed, and their new
// descriptions have the incarnation numbers of the old ones.
func TestSurvivorFindsRestartedRelaysWithoutPeriodicExchange(t *testing.T) {
	t.Parallel()
	startMember := func(name string, address netip.AddrPort, seeds ...string) *List {
		options := makeOptions(name, seeds...)
		options.BindAddress = address
		options.slowMechanismInterval = time.Hour
		return startList(t, options)
	}
	anyPort := netip.MustParseAddrPort("127.0.0.1:0")
	relays := []*List{startMember("relay-0", anyPort)}
	seed := relays[0].GetAddress()
	relays = append(relays, startMember("relay-1", anyPort, seed), startMember("relay-2", anyPort, seed))
	for _, relay := range relays {
		waitForMember(t, relays[0], relay)
	}
	gateway := startMember("gateway", anyPort, seed)
	for _, relay := range relays {
		waitForMember(t, gateway, relay)
	}
	for _, relay := range relays {
		_ = relay.shutDown()
	}
	time.Sleep(10 * gossipInterval) // The gateway sends its remaining gossip, which would tell the new relays.
	for index, relay := range relays {
		relays[index] = startMember(relay.GetSelf().Name, relay.address, seed)
	}
	waitForMember(t, relays[0], gateway)
	for _, relay := range relays {
		waitForMember(t, gateway, relay)
	}
}

// The exchanges with the seeds last until their timeout, as during a partition.
func TestPingJoinsAFormerMemberWhileTheSeedsAreSilent(t *testing.T) {
	t.Parallel()
	var seeds []string
	for range maxExchangesPerRound {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		seeds = append(seeds, listener.Addr().String())
	}
	other := startList(t, makeOptions("other"))
	list := startList(t, makeOptions("isolated", seeds...))
	waitUntil(t, "exchanges with the seeds", func() bool { return countExchanges(list) >= maxExchangesPerRound })
	// The answer can carry the description of other, so the pinged member has an ID that stays unknown.
	member := other.GetSelf()
	member.ID++
	list.Ping(&member)
	if count := countExchanges(list); count <= maxExchangesPerRound {
		t.Errorf("%d exchanges, expected one besides the %d with the seeds", count, maxExchangesPerRound)
	}
}
