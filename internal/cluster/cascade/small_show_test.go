package cascade

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/shows"
)

// coldStartTime is that of a new link across the backbone.
const coldStartTime = 4 * simulatedBackboneDelay

func (f *fleet) countFeeds() (count int) {
	for _, n := range rankNodes(slices.Concat(f.regions...)) {
		count += len(n.ListShows())
	}
	return count
}

func TestUnwatchedShowCostsOnlyItsOriginAndHasNoHeartbeats(t *testing.T) {
	runFleet(t, DefaultFanOut, []int{5, 5}, func(t *testing.T, f *fleet) {
		originNode := f.regions[0][0]
		originNode.AddHost(testShow, origin.Host{OfferTime: originNode.NewOfferTime()})
		time.Sleep(tickInterval)
		countHeartbeats := func() media.Position {
			first := originNode.FindStream(testShow).GetLatest(media.HeartbeatTrack).Position
			time.Sleep(3 * time.Second)
			return originNode.FindStream(testShow).GetLatest(media.HeartbeatTrack).Position - first
		}
		if heartbeatCount := countHeartbeats(); heartbeatCount != 0 || f.countFeeds() != 1 {
			t.Errorf("unwatched: %d heartbeats and %d feeds, expected 0 and 1", heartbeatCount, f.countFeeds())
		}
		viewer := rankNodes(f.regions[1])[0].Acquire(testShow)
		if heartbeatCount := countHeartbeats(); heartbeatCount < 50 || f.countFeeds() != 2 {
			t.Errorf("watched: %d heartbeats and %d feeds, expected at least 50 and 2", heartbeatCount, f.countFeeds())
		}
		viewer.Release()
		time.Sleep(smallShowLingerDuration + time.Second)
		if heartbeatCount := countHeartbeats(); heartbeatCount != 0 || f.countFeeds() != 1 {
			t.Errorf("left: %d heartbeats and %d feeds, expected 0 and 1", heartbeatCount, f.countFeeds())
		}
	})
}

func TestSmallShowHasOneCopyAndNoRelayWithoutViewersButItsRoot(t *testing.T) {
	runFleet(t, DefaultFanOut, []int{50, 50}, func(t *testing.T, f *fleet) {
		originNode, local, remote := f.regions[0][0], rankNodes(f.regions[0][1:]), rankNodes(f.regions[1])
		originNode.startHost(testShow, false)
		time.Sleep(time.Second)
		viewers := startObservers(local[0], local[45], remote[1], remote[3], remote[48])
		time.Sleep(3 * time.Second)
		viewers.checkPlayback("start", originNode, coldStartTime+10*time.Millisecond)
		f.checkTree("start", treeShape{depth: 2, childCount: 3, copiesPerRegion: 1})
		if count := f.countFeeds(); count != len(viewers)+2 {
			t.Errorf("%d feeds, expected those of the viewers, the root and the origin", count)
		}
	})
}

func TestSmallShowStartsAndContinuesBesideAnyNumberOfDeadHigherRanks(t *testing.T) {
	for deadCount := 1; deadCount <= 6; deadCount++ {
		runFleet(t, DefaultFanOut, []int{1, 30}, func(_ *testing.T, f *fleet) {
			originNode, ranked := f.regions[0][0], rankNodes(f.regions[1])
			originNode.startHost(testShow, false)
			time.Sleep(time.Second)
			viewers := startObservers(ranked[deadCount])
			time.Sleep(time.Second)
			viewers.checkPlayback("start", originNode, coldStartTime+10*time.Millisecond)
			for _, victim := range ranked[:deadCount] {
				victim.kill()
			}
			time.Sleep(4 * time.Second)
			phase := fmt.Sprint(deadCount, " dead")
			gapLimit := time.Duration(deadCount)*(localSilenceTimeout+upstreamPollInterval) + coldStartTime + frameInterval
			viewers.checkPlayback(phase, originNode, gapLimit)
			f.checkTree(phase, treeShape{depth: 1, copiesPerRegion: 1})
		})
	}
}

func TestShowThatAllRelaysNeedAtOnceStartsEverywhere(t *testing.T) {
	runFleet(t, 4, []int{60, 60}, func(_ *testing.T, f *fleet) {
		originNode := f.regions[0][0]
		originNode.startHost(testShow, false)
		time.Sleep(time.Second)
		viewers := startObservers(slices.Concat(f.regions...)...)
		time.Sleep(3 * time.Second)
		viewers.checkPlayback("start", originNode, coldStartTime+50*time.Millisecond)
		f.checkTree("start", treeShape{depth: 5, childCount: 2*4 + fallbackRankCount - 1, copiesPerRegion: 1})
	})
}

func TestAlternateIsWarmForADeadlineOrAnAudience(t *testing.T) {
	for name, test := range map[string]struct {
		delayMillis, viewerCount int
		isWarm                   bool
		copyCount                int
	}{"few": {0, 7, false, 1}, "audience": {0, 8, true, 1}, "deadline": {400, 1, true, 2}} {
		runFleet(t, DefaultFanOut, []int{1, 30}, func(t *testing.T, f *fleet) {
			ranked := rankNodes(f.regions[1])
			f.regions[0][0].startHostAs(testShow, origin.Host{Settings: shows.Settings{PresentationDelayMillis: test.delayMillis}})
			for range test.viewerCount {
				time.Sleep(time.Second)
				ranked[0].Acquire(testShow)
			}
			time.Sleep(2 * lingerDuration)
			alternate := f.findNode(ranked[0].balancer.PickAlternates(testShow, 1, 2)[0].Addresses[0].String())
			stream := alternate.FindStream(testShow)
			isWarm := stream != nil && stream.GetLatest(media.FirstVideoTrack) != nil
			if copyCount := f.measureTree().copiesPerRegion; isWarm != test.isWarm || copyCount != test.copyCount {
				t.Errorf("%s: warm = %t with %d copies, expected %t with %d", name, isWarm, copyCount, test.isWarm, test.copyCount)
			}
			if isWarm && stream.GetSettings().PresentationDelayMillis != test.delayMillis {
				t.Errorf("%s: the alternate has the settings %+v", name, stream.GetSettings())
			}
		})
	}
}

func TestPublisherBeyondTheFrameRateLimitGetsNewGenerations(t *testing.T) {
	runFleet(t, DefaultFanOut, []int{2}, func(t *testing.T, f *fleet) {
		first, second := f.regions[0][0], f.regions[0][1]
		publication := first.AddHost(testShow, origin.Host{OfferTime: first.NewOfferTime()})
		for range 20_000 {
			publication.AppendFrame(&media.Frame{Track: media.AudioTrack, Keyframe: true, CaptureTime: time.Now().UnixMicro()})
			time.Sleep(500 * time.Microsecond)
		}
		highest := first.FindStream(testShow).HighestPosition()
		first.kill()
		second.startHost(testShow, false)
		time.Sleep(time.Second)
		if status := second.ListShows()[0]; !status.IsOrigin || media.Position(status.Generation) <= highest {
			t.Errorf("status = %+v, expected a generation above position %d", status, highest)
		}
	})
}

func TestSilentParentsDoNotMultiplyTheSubscriptionsOfSmallShows(t *testing.T) {
	runFleet(t, DefaultFanOut, []int{1, 6}, func(t *testing.T, f *fleet) {
		const showCount, measuredSeconds = 200, 5
		originNode, relay := f.regions[0][0], f.regions[1][0]
		for index := range showCount {
			show := fmt.Sprint("show-", index)
			originNode.AddHost(show, origin.Host{OfferTime: originNode.NewOfferTime()})
			relay.Acquire(show)
		}
		time.Sleep(time.Second)
		f.isBlocked.Store(new(func(a, _ *node) bool { return a == relay }))
		time.Sleep(5 * time.Second)
		openedCount := relay.GetOpenedLinkCount()
		time.Sleep(measuredSeconds * time.Second)
		// A feed without any subscription repeats its first once a second.
		if count := relay.GetOpenedLinkCount() - openedCount; count > (measuredSeconds+1)*(showCount+searchRate) {
			t.Errorf("%d subscriptions in %d s, expected at most one a second for each of %d shows, and %d more",
				count, measuredSeconds, showCount, searchRate)
		}
	})
}
