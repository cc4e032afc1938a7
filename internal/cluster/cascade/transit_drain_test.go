package cascade

import (
	"testing"
	"time"
)

// removeFromRanking makes the other relays of region see what they see of a drain.
func (f *fleet) removeFromRanking(region, rank int) *node {
	ranked := rankNodes(f.regions[region])
	remaining := append(ranked[:rank:rank], ranked[rank+1:]...)
	for _, n := range f.regions[region] {
		n.setMembers(remaining)
	}
	return ranked[rank]
}

func (n *node) countTransitChildren() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if feed := n.feeds[feedKey{testShow, true}]; feed != nil {
		return feed.holderCounts[holderChild]
	}
	return 0
}

func TestChildLeavesADrainingTransitParent(t *testing.T) {
	for name, test := range map[string]struct {
		regionSizes              []int
		parentRegion, parentRank int
		isCut                    func(f *fleet, child *node) bool
	}{
		"third region": {[]int{1, 3, 3}, 2, 0, func(_ *fleet, child *node) bool {
			return child.member.Region == "region-1"
		}},
		"second root": {[]int{1, 3}, 1, 1, func(f *fleet, child *node) bool {
			return child == rankNodes(f.regions[1])[0]
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runLargeAndSmallFleet(t, 3, test.regionSizes, func(t *testing.T, f *fleet) {
				originNode := f.regions[0][0]
				originNode.startHost(testShow, false)
				time.Sleep(time.Second)
				f.isBlocked.Store(new(func(a, b *node) bool { return a == originNode && test.isCut(f, b) }))
				viewers := startObservers(f.regions[1]...)
				time.Sleep(10 * time.Second)
				viewers.checkPlayback("link cut", originNode, 4*time.Second)

				root := rankNodes(f.regions[1])[0]
				parent := f.removeFromRanking(test.parentRegion, test.parentRank)
				if parent.countTransitChildren() == 0 {
					t.Fatalf("%s has no transit child: %+v", parent.member.Name, root.ListShows())
				}
				time.Sleep(transitRequestInterval + 3*time.Second)
				if count := parent.countTransitChildren(); count != 0 {
					t.Errorf("the draining relay has %d transit children, expected none", count)
				}
				viewers.checkPlayback("drain", originNode, 2*frameInterval)
			})
		})
	}
}

func TestNextRootLeavesADrainingRootThatPullsThroughAThirdRegion(t *testing.T) {
	runLargeAndSmallFleet(t, 3, []int{1, 3, 3}, func(t *testing.T, f *fleet) {
		originNode := f.regions[0][0]
		originNode.startHost(testShow, false)
		time.Sleep(time.Second)
		f.isBlocked.Store(new(func(a, b *node) bool { return a == originNode && b.member.Region == "region-1" }))
		ranked := rankNodes(f.regions[1])
		startObservers(ranked[0])
		time.Sleep(5 * time.Second)
		viewers := startObservers(ranked[1:]...)
		time.Sleep(10 * time.Second)
		viewers.checkPlayback("link cut", originNode, 4*time.Second)

		countChildren := func() int {
			ranked[0].mutex.Lock()
			defer ranked[0].mutex.Unlock()
			return ranked[0].feeds[feedKey{testShow, false}].holderCounts[holderChild]
		}
		if countChildren() != 2 {
			t.Fatalf("the first root has %d children, expected 2", countChildren())
		}
		f.removeFromRanking(1, 0)
		time.Sleep(5 * time.Second)
		if count := countChildren(); count != 0 {
			t.Errorf("the draining root has %d children, expected none", count)
		}
		viewers.checkPlayback("drain", originNode, 2*frameInterval)
	})
}
