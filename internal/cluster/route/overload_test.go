package route

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

// splitHubs returns the hubs of the first region, and its other nodes.
func (f *testFleet) splitHubs() (hubs, others []*testNode) {
	for _, n := range f.regions[0] {
		if _, higherCount := listCandidates(&n.self, n.snapshot.Members); higherCount < hubCount {
			hubs = append(hubs, n)
		} else {
			others = append(others, n)
		}
	}
	return hubs, others
}

func (n *testNode) countAttempts() int {
	n.exchange.mutex.Lock()
	defer n.exchange.mutex.Unlock()
	return len(n.exchange.local.attempts)
}

func TestBusyHubsKeepTheirFollowers(t *testing.T) {
	runFleet(t, []int{40}, func(f *testFleet) {
		const busyDuration = 8 * time.Second
		hubs, others := f.splitHubs()
		for _, hub := range hubs {
			go func() {
				_ = hub.exchange.runExclusively(hub.ctx, func() error {
					time.Sleep(busyDuration)
					return nil
				})
			}()
		}
		restarted := others[0]
		restarted.kill()
		f.regions[0][slices.Index(f.regions[0], restarted)] = f.startNode(restarted.self, restarted.snapshot)
		entry := others[1].startShow("show")
		for range busyDuration / updateInterval {
			time.Sleep(updateInterval)
			for _, n := range f.listNodes() {
				if count := n.countAttempts(); count > 1 {
					f.Fatalf("%s has tried %d candidates, expected 1", n.self.Name, count)
				}
			}
		}
		time.Sleep(propagationLimit)
		f.requireRoute("after the busy time", entry, true)
	})
}

func TestRetriesDoNotGrowWithTheNumberOfFailedHubs(t *testing.T) {
	runFleet(t, []int{60}, func(f *testFleet) {
		const duration = 20 * time.Second
		hubs, others := f.splitHubs()
		var linkCount atomic.Int64
		for _, hub := range hubs {
			hub.kill()
			failing := f.network.AddNode(f.Context(), hub.self.NodeAddress)
			rpc.HandleStream(failing.Mux, streamPath, func(*rpc.Stream) { linkCount.Add(1) })
		}
		time.Sleep(5 * time.Second)
		linkCount.Store(0)
		time.Sleep(duration)
		// The first of the others has no link to a higher rank.
		maxCount := int64(len(others))*int64(duration/linkedRetrySpacing) + int64(duration/retrySpacing)
		if count := linkCount.Load(); count == 0 || count > maxCount {
			f.Errorf("the failed hubs got %d links in %v, expected 1 to %d", count, duration, maxCount)
		}
		entry := others[0].startShow("show")
		time.Sleep(propagationLimit)
		f.requireRoute("without hubs", entry, true)
	})
}

func TestFollowersOfFailedHubsSpreadOverTheNextRelays(t *testing.T) {
	members := makeMembers(0, 400)
	followerCounts := map[string]int{}
	for index := range members {
		if addresses, higherCount := listCandidates(&members[index], members); higherCount > hubCount {
			followerCounts[addresses[hubCount]]++
		}
	}
	for address, count := range followerCounts {
		if maxCount := 3 * len(members) / hubCount; count > maxCount {
			t.Errorf("%s has %d followers, expected at most %d", address, count, maxCount)
		}
	}
}
