package cascade

import (
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/relaylink"
)

func TestTreeRoutesAroundStutteringHops(t *testing.T) {
	for name, test := range map[string]struct {
		// A rank is that in the remote region, and -1 for the origin.
		isStuttering func(parentRank, childRank int) bool
		// maxMeanCopyCount limits the copies that enter the region, with those of probations.
		maxMeanCopyCount float64
	}{
		"first root":         {func(parent, _ int) bool { return parent == 0 }, 2},
		"both roots":         {func(parent, _ int) bool { return parent == 0 || parent == 1 }, 3.1},
		"first root's link":  {func(parent, child int) bool { return parent == -1 && child == 0 }, 2.3},
		"second root's link": {func(parent, child int) bool { return parent == -1 && child == 1 }, 1.3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runLargeAndSmallFleet(t, 3, []int{1, 8}, func(t *testing.T, f *fleet) {
				originNode, ranked := f.regions[0][0], rankNodes(f.regions[1])
				originNode.startHost(testShow, false)
				viewers := startObservers(ranked...)
				time.Sleep(time.Second)
				f.isStuttering.Store(new(func(parent, child *node) bool {
					return test.isStuttering(slices.Index(ranked, parent), slices.Index(ranked, child))
				}))
				time.Sleep(4 * time.Second)
				viewers.checkPlayback("onset", originNode, stutterPeriod+2*frameInterval)
				if count := f.measureMeanCopyCount(20 * time.Second); count > test.maxMeanCopyCount {
					t.Errorf("%.2f copies enter the region, expected at most %v", count, test.maxMeanCopyCount)
				}
				viewers.checkPlayback("stutter", originNode, 2*frameInterval)
				f.isStuttering.Store(nil)
				time.Sleep(8 * time.Second)
				viewers.checkPlayback("recovery", originNode, 2*frameInterval)
				limit := treeShape{depth: 2, childCount: 3, copiesPerRegion: 2}
				if f.isSmallShowVariant { // Children may stay at the second rank, which pulls from the root again.
					limit = treeShape{depth: 3, copiesPerRegion: 1}
				}
				f.checkTree("recovery", limit)
			})
		})
	}
}

func (f *fleet) measureMeanCopyCount(duration time.Duration) float64 {
	sum := 0
	for range duration / tickInterval {
		time.Sleep(tickInterval)
		sum += f.measureTree().copiesPerRegion
	}
	return float64(sum) / float64(duration/tickInterval)
}

func TestSinglePauseOfTheOriginChangesNoParent(t *testing.T) {
	runLargeAndSmallFleet(t, 3, []int{1, 8}, func(t *testing.T, f *fleet) {
		originNode, ranked := f.regions[0][0], rankNodes(f.regions[1])
		originNode.startHost(testShow, false)
		startObservers(ranked...)
		time.Sleep(time.Second)
		f.isBlocked.Store(new(func(a, _ *node) bool { return a == originNode }))
		time.Sleep(500 * time.Millisecond)
		f.isBlocked.Store(nil)
		time.Sleep(500 * time.Millisecond)
		f.checkTree("after the pause", treeShape{depth: 2, childCount: 3, copiesPerRegion: 2})
	})
}

func TestFullBackboneDropsTheCopyForTheFirstRoot(t *testing.T) {
	runLargeAndSmallFleet(t, 3, []int{1, 4}, func(t *testing.T, f *fleet) {
		originNode, ranked := f.regions[0][0], rankNodes(f.regions[1])
		originNode.startHost(testShow, false)
		startObservers(ranked...)
		f.isStuttering.Store(new(func(parent, child *node) bool { return parent == originNode && child == ranked[0] }))
		time.Sleep(5 * time.Second)
		if name := ranked[0].ListShows()[0].ParentName; name != ranked[1].member.Name {
			t.Fatalf("the first root's parent = %q, expected the second root", name)
		}
		f.isCongested.Store(new(func(_, _ *node, demand relaylink.Demand) bool { return demand.IsRedundant }))
		time.Sleep(3 * time.Second)
		if count := f.measureMeanCopyCount(10 * time.Second); count > 1.5 {
			t.Errorf("%.2f copies enter the region, expected 1 and refused attempts", count)
		}
	})
}

func TestRelayWithOnlyLateParentsIsCutOff(t *testing.T) {
	runLargeAndSmallFleet(t, 3, []int{1, 1}, func(t *testing.T, f *fleet) {
		originNode := f.regions[0][0]
		originNode.startHost(testShow, false)
		feed := f.regions[1][0].Acquire(testShow)
		checkCutOff := func(phase string, expected bool) {
			time.Sleep(cutOffSilence)
			if feed.IsCutOff() != expected {
				t.Errorf("%s: IsCutOff = %v, expected %v", phase, feed.IsCutOff(), expected)
			}
		}
		increaseDelay(&originNode.videoDelay)
		checkCutOff("late hop", true)
		originNode.videoDelay.Store(0)
		checkCutOff("recovery", false)
		increaseDelay(&originNode.hostDelay)
		checkCutOff("late host", false)
	})
}
