package membership

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"
)

var startingMemberCount = flag.Int("members", 24, "members in TestMembersThatStartTogether")

func TestMembersThatStartTogetherConvergeWithoutPeriodicExchange(t *testing.T) {
	t.Parallel()
	startMember := func(name string, seeds ...string) *List {
		options := makeOptions(name, seeds...)
		options.slowMechanismInterval = time.Hour
		return startList(t, options)
	}
	startTime := time.Now()
	lists := make([]*List, *startingMemberCount)
	lists[0] = startMember("seed")
	var starts sync.WaitGroup
	for index := 1; index < len(lists); index++ {
		starts.Go(func() { lists[index] = startMember(fmt.Sprint("relay-", index), lists[0].GetAddress()) })
	}
	starts.Wait()
	waitUntil(t, "every member in every view", func() bool {
		return !slices.ContainsFunc(lists, func(list *List) bool { return len(list.GetMembers()) < len(lists) })
	})
	t.Logf("%d members converged in %v, with %d exchanges", len(lists), time.Since(startTime), countExchanges(lists...))
}

func countExchanges(lists ...*List) (count uint64) {
	for _, list := range lists {
		count += list.GetStatistics().ExchangeCount
	}
	return count
}

func TestOnlyAnotherDigestStartsAnExchange(t *testing.T) {
	t.Parallel()
	seed := startList(t, makeOptions("seed"))
	other := startList(t, makeOptions("other", seed.GetAddress()))
	waitForMember(t, seed, other)
	waitUntil(t, "equal digests", func() bool {
		digest := seed.comparison.stableDigest.Load()
		return digest != 0 && digest == other.comparison.stableDigest.Load()
	})
	initialCount := countExchanges(seed)
	other.sendDigest()
	waitForMessage(t, other, seed, "after the digest")
	seed.handleViewDigest([]byte("short"))
	if count := countExchanges(seed) - initialCount; count != 0 {
		t.Errorf("%d exchanges after an equal digest, expected 0", count)
	}
	seed.handleViewDigest([]byte("12345678" + other.GetAddress()))
	if count := countExchanges(seed) - initialCount; count != 1 {
		t.Errorf("%d exchanges after another digest, expected 1", count)
	}
}
