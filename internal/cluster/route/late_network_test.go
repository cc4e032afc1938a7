package route

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

// makeQueueDelay returns the delay of each node's queue, which grows to maxDelay at once for one second of every three.
func makeQueueDelay(maxDelay time.Duration) func(address string) time.Duration {
	const period = 3 * time.Second
	return func(address string) time.Duration {
		phase := time.Duration((uint64(time.Now().UnixNano()) + uint64(ids.DeriveRelayID(address))>>1) % uint64(period))
		if phase < period/3 {
			return maxDelay
		}
		return maxDelay / 10
	}
}

// sendEchoes feeds the meter of n as gossip does.
func (f *testFleet) sendEchoes(n *testNode) {
	const echoInterval = 125 * time.Millisecond
	for index := 0; periodic.Sleep(n.ctx, echoInterval); index++ {
		if peer := n.snapshot.Members[index%len(n.snapshot.Members)].NodeAddress; peer != n.self.NodeAddress {
			roundTrip := f.network.GetDelay(n.self.NodeAddress, peer) + f.network.GetDelay(peer, n.self.NodeAddress)
			time.AfterFunc(roundTrip, func() { n.delay.RecordRoundTrip(time.Now(), roundTrip) })
		}
	}
}

// startShows starts 50 shows a second at five origins of each region.
func (f *testFleet) startShows(duration time.Duration) {
	for index := range int(duration / (100 * time.Millisecond)) {
		for offset := range 5 {
			f.regions[index%len(f.regions)][offset].startShow(fmt.Sprint("show-", index, "-", offset))
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (f *testFleet) countSentBytes() (byteCount int64) {
	for _, n := range f.listNodes() {
		byteCount += n.endpoint.SentByteCount.Load()
	}
	return byteCount
}

func TestLateNetworkDoesNotMultiplyTheTraffic(t *testing.T) {
	t.Parallel()
	runFleet(t, []int{12, 6, 6, 6}, func(f *testFleet) {
		const duration = 12 * time.Second
		measureTraffic := func() int64 {
			startCount := f.countSentBytes()
			f.startShows(duration)
			return f.countSentBytes() - startCount
		}
		timelyCount := measureTraffic()
		f.getQueueDelay.Store(new(makeQueueDelay(time.Second)))
		for _, n := range f.listNodes() {
			go f.sendEchoes(n)
		}
		time.Sleep(2 * duration)
		lateCount := measureTraffic()
		f.Logf("%d bytes in a timely network, and %d in a late one", timelyCount, lateCount)
		if lateCount > timelyCount*5/4 {
			f.Errorf("expected at most 1.25 times the bytes")
		}
		last := f.regions[1][0].startShow("last")
		time.Sleep(Lifetime)
		f.requireRoute("late network", last, true)
	})
}
