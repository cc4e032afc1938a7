package cascade

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

// startLongTail starts shows at the relays of region 0, and returns their viewers on a third of the relays of region 1.
func (f *fleet) startLongTail() (viewers map[*node][]*observer) {
	const showCount = 36
	viewers = map[*node][]*observer{}
	for index := range showCount {
		show := fmt.Sprint("show-", index)
		f.regions[0][index%len(f.regions[0])].startHost(show, false)
		for relayIndex := index % 3; relayIndex < len(f.regions[1]); relayIndex += 3 {
			relay := f.regions[1][relayIndex]
			viewers[relay] = append(viewers[relay], relay.startObserver(show))
		}
	}
	time.Sleep(2 * time.Second)
	return viewers
}

// takeLongestGap returns the longest gap of the viewers at all running relays.
func takeLongestGap(viewers map[*node][]*observer) (longestGap time.Duration) {
	for relay, relayViewers := range viewers {
		for _, viewer := range relayViewers {
			if relay.ctx.Err() == nil {
				longestGap = max(longestGap, viewer.takeLongestGap())
			}
		}
	}
	return longestGap
}

// measureWork returns the subscriptions that all relays open in duration, and the bytes that they pull from other regions.
func (f *fleet) measureWork(duration time.Duration) (openedCount, backboneByteCount uint64) {
	sum := func() (opened, pulled uint64) {
		for _, n := range f.nodesByAddress.Range {
			opened += n.(*node).GetOpenedLinkCount()
			pulled += n.(*node).pulledByteCounts[DistanceOtherRegion].Load()
		}
		return opened, pulled
	}
	startOpened, startPulled := sum()
	time.Sleep(duration)
	endOpened, endPulled := sum()
	return endOpened - startOpened, endPulled - startPulled
}

// measureDelays gives each node's meter the round trips of getRoundTrip, at the rate of gossip's echoes.
func (f *fleet) measureDelays(getRoundTrip func(*node) time.Duration) {
	go periodic.Run(f.ctx, 125*time.Millisecond, func() {
		for _, n := range slices.Concat(f.regions...) {
			roundTrip := getRoundTrip(n)
			time.AfterFunc(roundTrip, func() { n.delay.RecordRoundTrip(time.Now(), roundTrip) })
		}
	})
}

func TestLateNetworkAddsNoSubscriptionsAndNoCopies(t *testing.T) {
	t.Parallel()
	runFleet(t, DefaultFanOut, []int{6, 12, 3}, func(t *testing.T, f *fleet) {
		const duration, maxDeathGap = 5 * stutterPeriod, 4 * time.Second
		viewers := f.startLongTail()
		_, timelyByteCount := f.measureWork(duration)
		f.isStuttering.Store(new(func(_, _ *node) bool { return true }))
		random := rand.New(rand.NewPCG(1, 2))
		drawWait := func() time.Duration {
			return max(time.Duration(random.Int64N(int64(stutterPeriod)))-simulatedKeepaliveInterval, 0)
		}
		f.measureDelays(func(*node) time.Duration { return drawWait() + drawWait() })
		time.Sleep(2 * duration)
		takeLongestGap(viewers)
		openedCount, byteCount := f.measureWork(duration)
		longestGap := takeLongestGap(viewers)
		t.Logf("%d subscriptions, a gap of %v, and %d bytes between regions instead of %d", openedCount, longestGap, byteCount, timelyByteCount)
		if openedCount > searchRate || byteCount > timelyByteCount*3/2 || longestGap > 2*stutterPeriod {
			t.Errorf("expected at most %d subscriptions, a gap of %v, and 1.5 times the bytes", searchRate, 2*stutterPeriod)
		}
		for _, relay := range f.regions[1][:2] {
			relay.kill()
		}
		time.Sleep(2 * duration)
		longestGap = takeLongestGap(viewers)
		if t.Logf("gap of %v after two deaths", longestGap); longestGap > maxDeathGap {
			t.Errorf("expected at most %v", maxDeathGap)
		}
	})
}

func TestLateOriginCausesNoSearchAndSendsNoViewerAway(t *testing.T) {
	t.Parallel()
	runFleet(t, DefaultFanOut, []int{3, 6, 3}, func(t *testing.T, f *fleet) {
		source := f.regions[0][0]
		source.startHost(testShow, false)
		var feeds []*Feed
		for _, relay := range f.regions[1] {
			feeds = append(feeds, relay.Acquire(testShow))
		}
		time.Sleep(2 * time.Second)
		// Only the origin measures a delay, and its heartbeat tells the other relays.
		f.measureDelays(func(n *node) time.Duration {
			if n == source {
				return 3 * stutterPeriod
			}
			return 0
		})
		time.Sleep(5 * time.Second)
		f.isStuttering.Store(new(func(parent, _ *node) bool { return parent == source }))
		if openedCount, _ := f.measureWork(10 * stutterPeriod); openedCount > 0 {
			t.Errorf("relays have opened %d subscriptions, expected 0", openedCount)
		}
		f.isBackboneMediaCut.Store(true)
		time.Sleep(2 * cutOffSilence)
		if slices.ContainsFunc(feeds, (*Feed).IsCutOff) {
			t.Errorf("a feed is cut off after %v, expected the origin's delay to extend cutOffSilence", 2*cutOffSilence)
		}
		time.Sleep(3 * cutOffSilence)
		if !feeds[0].IsCutOff() {
			t.Errorf("the feed is not cut off after %v", 5*cutOffSilence)
		}
	})
}

func TestTransitRequestAsksOnlyTheFastestRegions(t *testing.T) {
	t.Parallel()
	const regionCount = 8
	runFleet(t, DefaultFanOut, slices.Repeat([]int{simulatedPeerCount}, regionCount), func(t *testing.T, f *fleet) {
		relay, source := f.regions[1][0], &route.Route{Show: testShow, Origin: &route.Origin{NodeID: f.regions[0][0].self}}
		findParents := func() (parents []candidate) {
			var result atomic.Pointer[[]candidate]
			relay.findTransitParents(source, &result)
			return *cmp.Or(result.Load(), &parents)
		}
		if parents, regions := findParents(), relay.orderThirdRegions(source.Origin.Region); len(parents) != detourCount {
			t.Fatalf("%d parents, expected %d", len(parents), detourCount)
		} else if duration, _ := relay.regionCallDurations.Load(regions[len(regions)-detourCount-1]); duration != time.Duration(0) {
			t.Errorf("over %d regions were asked", detourCount)
		}
		// Only the two regions that have answered remain, and they are last in the order.
		regions := relay.orderThirdRegions(source.Origin.Region)
		for _, n := range slices.Concat(f.regions...) {
			if slices.Contains(regions[:len(regions)-detourCount], n.member.Region) {
				n.kill()
			}
		}
		if parents := findParents(); len(parents) != detourCount {
			t.Errorf("%d parents after the loss of the other regions, expected %d", len(parents), detourCount)
		}
	})
}

func TestRecordThatEndsAGapMakesItsParentNoSuspect(t *testing.T) {
	t.Parallel()
	runFleet(t, DefaultFanOut, []int{6}, func(t *testing.T, f *fleet) {
		f.regions[0][0].startHost(testShow, false)
		relay := f.regions[0][1]
		feed := relay.Acquire(testShow)
		time.Sleep(time.Second)
		u := feed.state.upstream.Load()
		u.mutex.Lock()
		only := u.subscriptions[0]
		u.mutex.Unlock()
		// As after a pause of this relay, no timer has fired, and a link reports a packet's records before its keepalive.
		only.HandleSuspension(time.Now().Add(2 * localSilenceTimeout))
		if relay.suspects.times.Load() != nil {
			t.Error("the parent is a suspect")
		}
	})
}
