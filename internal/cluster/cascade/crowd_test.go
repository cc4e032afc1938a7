package cascade

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/placement"
)

var (
	isFullScale = flag.Bool("full-scale", false, "simulate 1,500 relays and 400,000 viewers of one show")
	entryCount  = flag.Int("entry-count", 0, "relays per region that get all first contacts; 0 means all")
)

// crowd sends viewers to entry relays and follows their redirects, as the SDK does.
type crowd struct {
	fleet                    *fleet
	random                   *rand.Rand
	regionShares             []float64
	entryCount               int
	joinCount, redirectCount int
	// gateway, if set, starts each join at the relay that its pass would name.
	gateway *placement.Placer
	// defersPlacement admits at the entry where the relay can, and moves the viewer later.
	defersPlacement bool
	moveCount       atomic.Int64
}

func (c *crowd) addViewer(show string) {
	region := 0
	for draw := c.random.Float64(); region < len(c.regionShares)-1 && draw >= c.regionShares[region]; region++ {
		draw -= c.regionShares[region]
	}
	entries := c.fleet.regions[region]
	if c.entryCount > 0 {
		entries = entries[:c.entryCount]
	}
	relay := entries[c.random.IntN(len(entries))]
	c.joinCount++
	if c.gateway != nil {
		relay = c.fleet.findNode(c.gateway.PickViewerRelays(show, c.random.Uint64(), 0)[0].NodeAddress)
	}
	if c.defersPlacement && relay.balancer.CanDeferPlacement() {
		c.admitAndPlaceLater(relay, show, c.random.Uint64())
		return
	}
	if target, redirect := relay.balancer.PlaceViewer(show, c.random.Uint64()); redirect {
		c.redirectCount++
		relay = c.fleet.findNode(target.Addresses[0].String())
	}
	relay.Acquire(show)
}

// addViewers spreads count joins over duration, and returns the percentage that was redirected.
func (c *crowd) addViewers(count int, duration time.Duration, pickShow func() string) float64 {
	const step = 10 * time.Millisecond
	c.joinCount, c.redirectCount = 0, 0
	for elapsed := step; elapsed <= duration; elapsed += step {
		for c.joinCount < int(int64(count)*int64(elapsed)/int64(duration)) {
			c.addViewer(pickShow())
		}
		time.Sleep(step)
	}
	return 100 * float64(c.redirectCount) / float64(c.joinCount)
}

func (f *fleet) pickOrigin(region int, show string) *node {
	gateway := &node{}
	gateway.snapshot.Store(f.regions[region][0].GetSnapshot())
	return f.findNode(placement.NewPlacer(gateway, f.regions[region][0].routes).PickOrigins(show)[0].NodeAddress)
}

func (f *fleet) startLoadGossip() {
	for _, n := range slices.Concat(f.regions...) {
		f.workers.Go(n.gossipLoads)
	}
}

// checkBalance compares each region's fullest relay with the mean of those that serve testShow.
func (f *fleet) checkBalance(phase string, originNode *node) {
	f.t.Helper()
	var worstRatio, worstMean float64
	for _, region := range f.regions {
		var counts []int
		total := 0
		for _, n := range region {
			if n != originNode {
				counts = append(counts, n.getViewerCount())
				total += n.getViewerCount()
			}
		}
		mean := float64(total) / float64(len(counts))
		if ratio := float64(slices.Max(counts)) / mean; ratio > worstRatio {
			worstRatio, worstMean = ratio, mean
		}
	}
	f.t.Logf("%s: fullest relay has %.2f times its region's mean of %.0f viewers", phase, worstRatio, worstMean)
	if worstRatio > 1.25 {
		f.t.Errorf("%s: load ratio = %.2f, expected at most 1.25", phase, worstRatio)
	}
}

// logControlTraffic reports and resets the counters of the largest region.
func (f *fleet) logControlTraffic(phase string, duration time.Duration) {
	var messageCount, byteCount int64
	for _, n := range f.regions[0] {
		messageCount += n.sentMessageCount.Swap(0)
		byteCount += n.sentByteCount.Swap(0)
	}
	divisor := duration.Seconds() * float64(len(f.regions[0]))
	f.t.Logf("%s: each of %d relays sends %.0f control messages/s with %.1f kB/s of payload",
		phase, len(f.regions[0]), float64(messageCount)/divisor, float64(byteCount)/divisor/1000)
}

// TestCrowd runs small shows, then a show that grows from nobody, then failures at its peak.
func TestCrowd(t *testing.T) {
	regionSizes, regionShares := []int{40, 20}, []float64{0.65, 0.35}
	smallShowCount, smallViewerCount, stormViewerCount, peakViewerCount := 30, 400, 6000, 16_000
	if *isFullScale {
		regionSizes = []int{400, 300, 170, 140, 110, 100, 90, 70, 60, 60}
		regionShares = []float64{0.4, 0.2, 0.1, 0.08, 0.06, 0.05, 0.04, 0.03, 0.02, 0.02}
		smallShowCount, smallViewerCount, stormViewerCount, peakViewerCount = 2000, 44_000, 150_000, 400_000
	}
	runFleet(t, DefaultFanOut, regionSizes, func(t *testing.T, f *fleet) {
		f.startLoadGossip()
		c := &crowd{fleet: f, random: rand.New(rand.NewPCG(1, 2)), regionShares: regionShares, entryCount: *entryCount}
		runSmallShows(t, c, smallShowCount, smallViewerCount)

		originNode := f.pickOrigin(1, testShow)
		originNode.startHost(testShow, false)
		for _, count := range []int{stormViewerCount, peakViewerCount - stormViewerCount} {
			phase := fmt.Sprintf("%d joins in 30 s", count)
			redirectPercentage := c.addViewers(count, 30*time.Second, func() string { return testShow })
			t.Logf("%s: %.2f%% redirected", phase, redirectPercentage)
			if redirectPercentage >= 10 && c.entryCount == 0 {
				t.Errorf("%s: expected under 10%% redirected", phase)
			}
			f.checkBalance(phase, originNode)
			f.logControlTraffic(phase, 30*time.Second)
		}
		runFailuresAtPeak(c, originNode)
	})
}

func runSmallShows(t *testing.T, c *crowd, showCount, viewerCount int) {
	t.Helper()
	f := c.fleet
	for index := range showCount {
		show := fmt.Sprint("small-", index)
		f.workers.Go(func() {
			// The viewers stay, but the hosts leave after this phase: their frames are most of the simulation's cost.
			time.AfterFunc(21*time.Second, f.pickOrigin(index%len(f.regions), show).AddHost(show, origin.Host{OfferTime: time.Now()}).Close)
		})
	}
	popularity := rand.NewZipf(c.random, 1.1, 1, uint64(showCount-1))
	redirectPercentage := c.addViewers(viewerCount, 20*time.Second, func() string { return fmt.Sprint("small-", popularity.Uint64()) })
	f.logControlTraffic("small shows", 20*time.Second)
	feedCounts, audiences := map[string]int{}, map[string]int{}
	for _, n := range f.regions[0] {
		for _, status := range n.ListShows() {
			if !status.IsOrigin {
				feedCounts[status.Show]++
				audiences[status.Show] += status.ViewerCount
			}
		}
	}
	smallCount, mostFeeds, totalFeeds := 0, 0, 0
	for show, feedCount := range feedCounts {
		totalFeeds += feedCount
		if audiences[show] < len(f.regions[0])/2 {
			smallCount, mostFeeds = smallCount+1, max(mostFeeds, feedCount)
		}
	}
	t.Logf("small shows: %.0f%% redirected; the largest region has %d feeds of %d shows; the %d with under %d viewers are on at most %d relays",
		redirectPercentage, totalFeeds, len(feedCounts), smallCount, len(f.regions[0])/2, mostFeeds)
	if smallCount == 0 || mostFeeds > placement.MaxOverflowRank {
		t.Errorf("%d small shows are on up to %d relays, expected at most %d", smallCount, mostFeeds, placement.MaxOverflowRank)
	}
}

func runFailuresAtPeak(c *crowd, originNode *node) {
	f := c.fleet
	convergedShape := treeShape{depth: 3, childCount: DefaultFanOut, copiesPerRegion: 2}
	viewers := startObservers(slices.Concat(f.regions...)...)
	time.Sleep(time.Second)
	viewers.checkPlayback("peak", originNode, 2*frameInterval)
	f.checkTree("peak", convergedShape)

	const detectionSpread = 4 * time.Second
	killRelays := func(phase string, gapLimit time.Duration, pickVictims func(ranked []*node) []*node) {
		for _, region := range f.regions {
			for _, victim := range pickVictims(slices.DeleteFunc(rankNodes(region), func(n *node) bool { return n == originNode })) {
				victim.kill()
			}
			survivors := rankNodes(region)
			for _, n := range survivors {
				time.AfterFunc(detectionSpread+time.Duration(c.random.Int64N(int64(detectionSpread))), func() { n.setMembers(survivors) })
			}
		}
		time.Sleep(3 * detectionSpread)
		viewers.checkPlayback(phase, originNode, gapLimit)
		f.checkTree(phase, convergedShape)
	}
	killRelays("one root of every region dead", 500*time.Millisecond, func(ranked []*node) []*node { return ranked[:1] })
	killRelays("a tenth of every region dead", time.Second, func(ranked []*node) []*node {
		c.random.Shuffle(len(ranked), func(i, j int) { ranked[i], ranked[j] = ranked[j], ranked[i] })
		return ranked[:int(math.Round(float64(len(ranked))/10))]
	})
	viewers.checkPlayback("after disagreement", scrambleFleet(f, 1, 3), time.Minute)
	f.checkTree("after disagreement", convergedShape)
}

func TestCrowdThroughFourEntryRelaysIsBalanced(t *testing.T) {
	runFleet(t, DefaultFanOut, []int{60}, func(_ *testing.T, f *fleet) {
		f.startLoadGossip()
		originNode := f.pickOrigin(0, testShow)
		originNode.AddHost(testShow, origin.Host{OfferTime: originNode.NewOfferTime()})
		c := &crowd{fleet: f, random: rand.New(rand.NewPCG(3, 4)), regionShares: []float64{1}, entryCount: 4}
		f.t.Logf("%.1f%% redirected", c.addViewers(50_000, 10*time.Second, func() string { return testShow }))
		f.checkBalance("four entry relays", originNode)
		if count := originNode.getViewerCount(); count > 0 {
			f.t.Errorf("the origin has %d viewers, expected none", count)
		}
	})
}
