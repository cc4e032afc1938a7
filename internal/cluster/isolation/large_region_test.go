package isolation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc/rpctest"
)

const largeRelayCount = 262

// killRelays stops a seeded selection of count relays, other than the five with the lowest IDs.
func killRelays(relays []*node, count int) (survivors []*node, isBlocked func(from, to string) bool) {
	const seed, sparedCount = 801, 5
	isDead := map[string]bool{}
	for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(len(relays) - sparedCount)[:count] {
		relays[sparedCount+index].kill()
		isDead[relays[sparedCount+index].member.Name] = true
	}
	survivors = slices.DeleteFunc(slices.Clone(relays), func(relay *node) bool { return isDead[relay.member.Name] })
	return survivors, func(from, _ string) bool { return isDead[from] }
}

func TestWorkAfterDeathsDoesNotGrowWithTheRegion(t *testing.T) {
	const secondCount, maxCallRate = 4, 150
	for divisor, maxPingRate := range map[int]int64{10: 40, 3: 160} {
		for _, relayCount := range []int{largeRelayCount, 2 * largeRelayCount} {
			t.Run(fmt.Sprintf("1 in %d of %d relays", divisor, relayCount), func(t *testing.T) {
				if testing.Short() && (divisor < 10 || relayCount > largeRelayCount) {
					t.Skip("the race detector needs 6 to 12 s for this case")
				}
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					r, relays := startRegion(t, relayCount, nil)
					survivors, isBlocked := killRelays(relays, relayCount/divisor)
					r.fault.Store(&fault{isBlocked: isBlocked, startTime: time.Now()})
					time.Sleep(secondCount * time.Second)
					var pingRate int64
					for _, relay := range survivors {
						pingRate = max(pingRate, r.pingCounts[relay.member.ID].Load()/secondCount)
					}
					callRate := r.callCount.Load() / secondCount
					t.Logf("the busiest relay gets %d pings a second, and all nodes together %d calls", pingRate, callRate)
					if pingRate > maxPingRate || callRate > maxCallRate {
						t.Errorf("expected at most %d pings and %d calls", maxPingRate, maxCallRate)
					}
					checkIsolated(t, "after the deaths", survivors, "", 0)
				})
			})
		}
	}
}

func TestRelaysThatDropPingsIsolateNoOther(t *testing.T) {
	for _, starvedCount := range []int{3, 5} {
		synctest.Test(t, func(t *testing.T) {
			r, relays := startRegion(t, largeRelayCount, nil)
			survivors, isBlocked := killRelays(relays, 20)
			// The relays with the lowest IDs have a full receive queue for 2 of each 3 s.
			starved, startTime := strings.Fields("r1 r2 r3 r4 r5")[:starvedCount], time.Now()
			r.fault.Store(&fault{isBlocked: isBlocked, startTime: startTime, dropsPings: func(name string) bool {
				return slices.Contains(starved, name) && time.Since(startTime)%(3*time.Second) < 2*time.Second
			}})
			time.Sleep(removalDelay - time.Second)
			t.Logf("%d relays drop pings: %d calls", starvedCount, r.callCount.Load())
			checkIsolated(t, "after the deaths", survivors, "", 0)
		})
	}
}

// The probers reach both sides.
func TestExactlyOneSideOfALargePartitionServes(t *testing.T) {
	const relayCount = 100
	for name, test := range map[string]struct {
		firstIndex, endIndex int
		timeout              time.Duration
	}{
		"the five lowest IDs": {0, 5, 1700 * time.Millisecond},
		// A survey on a side of almost half passes with a probability of 0.1, so the timeout allows for seven.
		"a third": {0, 33, 5500 * time.Millisecond},
		"49%":     {0, 49, 5500 * time.Millisecond},
		"half":    {50, 100, 5500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && test.endIndex-test.firstIndex > 5 {
				t.Skip("the race detector needs 12 s for this case")
			}
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r, relays := startRegion(t, relayCount, nil)
				var names []string
				isCutOff := map[string]bool{}
				for _, relay := range relays[test.firstIndex:test.endIndex] {
					names, isCutOff[relay.member.Name] = append(names, relay.member.Name), true
				}
				r.fault.Store(&fault{startTime: time.Now(), isBlocked: func(from, to string) bool {
					return isCutOff[from] && !isCutOff[to] && to[0] == 'r'
				}})
				time.Sleep(test.timeout)
				synctest.Wait() // A survey that starts together with the fault passes, and the next ends at exactly 1.7 s.
				checkIsolated(t, "after the timeout", relays, strings.Join(names, " "), 1)
				time.Sleep(removalDelay + 2*time.Second - test.timeout)
				checkIsolated(t, "after gossip has removed the other side", relays, strings.Join(names, " "), 1)
				r.fault.Store(nil)
				time.Sleep(time.Second)
				checkIsolated(t, "1 s after the repair", relays, strings.Join(names, " "), 2)
			})
		})
	}
}

func TestSampleIsNoProofOfAPartition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, relays := startRegion(t, 99, nil)
		// Neither side has a majority, although some of its samples answer in full.
		relays[98].kill()
		sides := map[string]int{"r99": 3}
		for index, relay := range relays[:98] {
			sides[relay.member.Name] = 1 + index%2
		}
		r.fault.Store(&fault{startTime: time.Now(), isBlocked: func(from, to string) bool {
			return from == "r99" || sides[from]+sides[to] == 3
		}})
		time.Sleep(removalDelay - time.Second)
		checkIsolated(t, "during the partition", relays[:98], "", 0)
	})
}

// The start varies over the phase of the registry's interval. The first survey passes, because it knows only the minority.
func TestRelayThatStartsInALargeMinorityIsIsolated(t *testing.T) {
	for delay := time.Duration(0); delay < registryInterval; delay += surveyInterval / 2 {
		synctest.Test(t, func(t *testing.T) {
			// Gossip has removed the other side. r1 and r10 to r19 are the minority.
			r, relays := startRegion(t, 30, &fault{isBlocked: blockTraffic("r1", "r2 r3 r4 r5 r6 r7 r8 r9")})
			time.Sleep(delay)
			network := &rpctest.Network{GetDelay: func(_, _ string) time.Duration { return 2 * roundTripTime }}
			RegisterRegistry(network.AddNode(t.Context(), "s1").Mux)
			options := r.detectors["r1"].options
			options.Registry = RegistryClient{RPCClient: network.AddNode(t.Context(), "r1").Client, StoreAddresses: []string{"s1"}}
			for _, name := range strings.Fields("r2 r3 r4 r5 r6") {
				options.Registry.fetchRelays(t.Context(), registration{Name: name, NodeAddress: name})
			}
			relays[0].kill()
			go NewDetector(options).Run(t.Context())
			time.Sleep(2 * time.Second)
			checkIsolated(t, fmt.Sprint("after a start at ", delay), relays, "r1", 1)
			// A registration would tell the relays that start later that their side is connected.
			if registered := options.Registry.fetchRelays(t.Context(), registration{}); len(registered) != registrantCount {
				t.Errorf("delay = %v: %d relays are registered, expected only the %d of the other side", delay, len(registered), registrantCount)
			}
		})
	}
}
