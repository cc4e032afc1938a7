package cascade

import (
	"slices"
	"testing"
	"time"
)

// markSlow makes exactly slowNodes slow in the view of all relays of region.
func markSlow(region []*node, slowNodes ...*node) {
	for _, n := range region {
		snapshot := *n.GetSnapshot()
		snapshot.Members = slices.Clone(snapshot.Members)
		for index := range snapshot.Members {
			member := &snapshot.Members[index]
			member.IsSlow = slices.ContainsFunc(slowNodes, func(slow *node) bool { return slow.member.ID == member.ID })
		}
		n.snapshot.Store(&snapshot)
	}
}

func TestColdPullAsksNoSlowRelay(t *testing.T) {
	for slowCount := 1; slowCount < fallbackRankCount; slowCount++ {
		runFleet(t, DefaultFanOut, []int{1, 12}, func(t *testing.T, f *fleet) {
			originNode, ranked := f.regions[0][0], rankNodes(f.regions[1])
			markSlow(ranked, ranked[:slowCount]...)
			originNode.startHost(testShow, false)
			time.Sleep(time.Second)
			viewers := startObservers(ranked[slowCount], ranked[10])
			time.Sleep(2 * lastResortDelay)
			viewers.checkPlayback("start", originNode, coldStartTime+10*time.Millisecond)
			f.checkTree("start", treeShape{depth: 2, childCount: 1, copiesPerRegion: 1})
			if feedCount, linkCount := f.countFeeds(), ranked[10].GetOpenedLinkCount(); feedCount != 3 || linkCount != 1 {
				t.Errorf("%d slow: %d feeds and %d subscriptions of the leaf, expected 3 and 1", slowCount, feedCount, linkCount)
			}
		})
	}
}

func TestChildrenLeaveASlowParentWithoutAGapAndReturn(t *testing.T) {
	for _, zones := range [][]string{nil, {"a", "b", "c"}} {
		runFleet(t, 4, []int{1, 30}, func(t *testing.T, f *fleet) {
			f.keepShowLarge()
			originNode, ranked := f.regions[0][0], rankNodes(f.regions[1])
			originNode.startHost(testShow, false)
			viewers := startObservers(ranked...)
			time.Sleep(3 * time.Second)
			viewers.checkPlayback("start", originNode, time.Second)
			initialShape, slowNodes := f.measureTree(), []*node{ranked[0], ranked[3], ranked[4]}
			markSlow(ranked, slowNodes...)
			time.Sleep(3 * time.Second)
			for _, n := range ranked {
				parentName := n.ListShows()[0].ParentName
				if slices.ContainsFunc(slowNodes, func(slow *node) bool { return slow.member.Name == parentName }) {
					t.Errorf("zones %q: %s pulls from the slow %s", zones, n.member.Name, parentName)
				}
			}
			markSlow(ranked)
			time.Sleep(8 * time.Second)
			viewers.checkPlayback("slow relays", originNode, 2*frameInterval)
			f.checkTree("recovery", initialShape)
		}, zones...)
	}
}

func TestSlowOriginKeepsItsChildren(t *testing.T) {
	runFleet(t, DefaultFanOut, []int{8}, func(t *testing.T, f *fleet) {
		originNode, ranked := f.regions[0][0], rankNodes(f.regions[0][1:])
		markSlow(f.regions[0], originNode)
		originNode.startHost(testShow, false)
		startObservers(ranked[3])
		time.Sleep(3 * time.Second)
		if count := ranked[3].GetOpenedLinkCount(); count != 1 || f.countFeeds() != 2 {
			t.Errorf("%d subscriptions and %d feeds, expected 1 and 2", count, f.countFeeds())
		}
	})
}

func TestColdPullDoesNotWaitForASuspectRootAndAsksASuspectOriginFirst(t *testing.T) {
	runFleet(t, DefaultFanOut, []int{8, 8}, func(t *testing.T, f *fleet) {
		originNode, local, remote := f.regions[0][0], rankNodes(f.regions[0][1:]), rankNodes(f.regions[1])
		originNode.startHost(testShow, false)
		time.Sleep(time.Second)
		remote[0].kill()
		remote[1].SuspectRelay(time.Now(), remote[0].member.ID)
		local[5].SuspectRelay(time.Now(), originNode.member.ID)
		viewers := startObservers(local[5], remote[1])
		time.Sleep(time.Second)
		viewers.checkPlayback("start", originNode, coldStartTime+10*time.Millisecond)
		if name := local[5].ListShows()[0].ParentName; name != originNode.member.Name {
			t.Errorf("parent = %q, expected the origin", name)
		}
	})
}
