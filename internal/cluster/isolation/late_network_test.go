package isolation

import (
	"context"
	"hash/crc32"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	lateRelayCount  = 41
	shortQueueDelay = 60 * time.Millisecond
)

// getQueueDelay gives every fourth relay a queue that rises to 700 ms for 3 of each 8 s, and the others shortQueueDelay.
func getQueueDelay(name string) time.Duration {
	const period = 8 * time.Second
	hash := crc32.ChecksumIEEE([]byte(name))
	if phase := time.Duration(time.Now().UnixNano()+int64(hash)) % period; hash%4 == 0 && phase < 3*time.Second {
		return 700 * time.Millisecond
	}
	return shortQueueDelay
}

// sendEchoes feeds the node's meter as gossip does, while the region has queues.
func (n *node) sendEchoes(ctx context.Context) {
	const echoInterval = 125 * time.Millisecond
	for index := int(n.member.ID); periodic.Sleep(ctx, echoInterval); index++ {
		peer, getQueueDelay := n.members[index%len(n.members)].Name, n.getQueueDelay.Load()
		if getQueueDelay != nil && peer != n.member.Name && n.canCall(n.member.Name, peer) {
			roundTrip := (*getQueueDelay)(n.member.Name) + (*getQueueDelay)(peer)
			time.AfterFunc(roundTrip, func() { n.delay.RecordRoundTrip(time.Now(), roundTrip) })
		}
	}
}

// startLateRegion returns once all relays have had late answers for a while.
func startLateRegion(t *testing.T) (*region, []*node) {
	r, relays := startRegion(t, lateRelayCount, nil)
	r.getQueueDelay.Store(new(func(string) time.Duration { return shortQueueDelay }))
	time.Sleep(3 * time.Second)
	return r, relays
}

func (r *region) countPings() (count int64) {
	for id := range r.pingCounts {
		count += r.pingCounts[id].Load()
	}
	return count
}

func TestLateNetworkIsolatesNobodyAndAddsFewPings(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const secondCount, maxPingRate = 40, 25
		r, relays := startLateRegion(t)
		r.getQueueDelay.Store(new(getQueueDelay))
		startCount := r.countPings()
		time.Sleep(secondCount * time.Second)
		pingRate := (r.countPings() - startCount) / secondCount / lateRelayCount
		if t.Logf("a relay gets %d pings a second", pingRate); pingRate > maxPingRate {
			t.Errorf("expected at most %d", maxPingRate)
		}
		checkIsolated(t, "late network", relays, "", 0)
	})
}

func TestPartitionInALateNetworkIsDetected(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r, relays := startLateRegion(t)
		// The three relays still get late answers from each other.
		isCutOff := map[string]bool{"r7": true, "r8": true, "r9": true}
		r.fault.Store(&fault{startTime: time.Now(), isBlocked: func(from, to string) bool { return isCutOff[from] && !isCutOff[to] }})
		time.Sleep(20 * time.Second)
		checkIsolated(t, "after 20 s", relays, "r7 r8 r9", 1)
	})
}

func TestRoundTripsAboveThePingTimeoutIsolateNobody(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r, relays := startRegion(t, lateRelayCount, nil)
		startTime, startCount := time.Now(), r.countPings()
		r.getQueueDelay.Store(new(func(string) time.Duration { return min(time.Since(startTime)/4, 2*pingTimeout) }))
		const secondCount, maxPingRate = 30, 10
		time.Sleep(secondCount * time.Second)
		pingRate, callCount := (r.countPings()-startCount)/secondCount/lateRelayCount, r.callCount.Load()
		if t.Logf("a relay gets %d pings a second, and all make %d calls", pingRate, callCount); pingRate > maxPingRate {
			t.Errorf("expected at most %d pings", maxPingRate)
		}
		checkIsolated(t, "round trips of 2 s", relays, "", 0)
	})
}
