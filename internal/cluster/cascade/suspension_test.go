package cascade

import (
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/relaylink"
	"github.com/liverelay/liverelay/internal/native/control"
)

func TestFullBackboneDropsTheSecondCopyWithoutAGap(t *testing.T) {
	runLargeFleet(t, 3, []int{2, 8}, func(t *testing.T, f *fleet) {
		originNode, remote := f.regions[0][0], f.regions[1]
		originNode.startHost(testShow, false)
		viewers := startObservers(slices.Concat(f.regions...)...)
		time.Sleep(2 * time.Second)
		viewers.checkPlayback("start", originNode, time.Second)
		// Only a copy that counts the whole region's audience is kept.
		f.isCongested.Store(new(func(parent, child *node, demand relaylink.Demand) bool {
			return parent.member.Region != child.member.Region && demand.ViewerCount < len(remote)
		}))
		time.Sleep(10 * time.Second)
		viewers.checkPlayback("full backbone", originNode, 4*frameInterval)
		f.checkTree("full backbone", treeShape{depth: 3, childCount: 4, copiesPerRegion: 1})
		f.isCongested.Store(nil)
		time.Sleep(3 * time.Second)
		viewers.checkPlayback("free backbone", originNode, 2*frameInterval)
		if count := f.measureTree().copiesPerRegion; count != remoteRootCount {
			t.Errorf("%d copies enter the region, expected %d", count, remoteRootCount)
		}
	})
}

func TestCopyOfADepartedRelayMakesNoOtherRedundant(t *testing.T) {
	runLargeAndSmallFleet(t, 3, []int{1, 3}, func(t *testing.T, f *fleet) {
		originNode, ranked := f.regions[0][0], rankNodes(f.regions[1])
		originNode.startHost(testShow, false)
		viewers := startObservers(ranked...)
		time.Sleep(time.Second)
		// The first root still pulls, as it does while it drains.
		for _, n := range ranked[1:] {
			n.setMembers(ranked[1:])
		}
		f.isCongested.Store(new(func(_, _ *node, demand relaylink.Demand) bool { return demand.IsRedundant }))
		time.Sleep(5 * time.Second)
		viewers.checkPlayback("full backbone", originNode, subscriptionRetryInterval+backboneSilenceTimeout)
	})
}

func TestSuspendedShowWithoutAudioKeepsItsTreeViewersAndHost(t *testing.T) {
	runLargeAndSmallFleet(t, 3, []int{2, 8, 3}, func(t *testing.T, f *fleet) {
		originNode, remote := f.regions[0][0], f.regions[1]
		originNode.startHost(testShow, false)
		viewers := startObservers(remote...)
		time.Sleep(time.Second)
		remote[0].startHost(testShow, true)
		time.Sleep(time.Second)
		f.isCongested.Store(new(func(parent, child *node, _ relaylink.Demand) bool {
			return parent.member.Region != child.member.Region
		}))
		for range 25 {
			time.Sleep(time.Second)
			for n, viewer := range viewers {
				status := n.ListShows()[0]
				if viewer.IsCutOff() || !status.IsSuspended || status.OriginName != originNode.member.Name {
					t.Fatalf("%s has %+v, expected a suspended feed of the first host", n.member.Name, status)
				}
				if n.ShowActivity(time.Now(), testShow) == control.ShowIdle {
					t.Fatalf("%s reports ShowIdle, for which the SDK moves to the origin's region", n.member.Name)
				}
			}
			for _, n := range f.regions[2] {
				if shows := n.ListShows(); len(shows) > 0 {
					t.Fatalf("%s has %+v, expected no detour into the full region", n.member.Name, shows)
				}
			}
		}
	})
}

func TestRelayLeavesAParentThatAloneSuspendsItsVideo(t *testing.T) {
	runLargeAndSmallFleet(t, 3, []int{8}, func(t *testing.T, f *fleet) {
		originNode := f.regions[0][0]
		originNode.startHost(testShow, false)
		viewers := startObservers(f.regions[0]...)
		leaf := rankNodes(f.regions[0][1:])[6]
		time.Sleep(time.Second)
		firstParent := leaf.ListShows()[0].ParentName
		f.isCongested.Store(new(func(parent, child *node, _ relaylink.Demand) bool {
			return child == leaf && parent.member.Name == firstParent
		}))
		time.Sleep(minLateDuration + maxComparisonJitter + time.Second)
		viewers[leaf].takeLongestGap()
		time.Sleep(10 * time.Second)
		status := leaf.ListShows()[0]
		if gap := viewers[leaf].takeLongestGap(); gap > 2*frameInterval || status.IsSuspended {
			t.Errorf("longest gap = %v with %+v, expected video from another parent than %s", gap, status, firstParent)
		}
	})
}

func TestFirstRootWhoseLinkAloneIsFullPullsFromTheSecond(t *testing.T) {
	runLargeAndSmallFleet(t, 3, []int{1, 4}, func(t *testing.T, f *fleet) {
		originNode, ranked := f.regions[0][0], rankNodes(f.regions[1])
		originNode.startHost(testShow, false)
		viewer := startObservers(ranked...)[ranked[0]]
		time.Sleep(time.Second)
		f.isCongested.Store(new(func(parent, child *node, _ relaylink.Demand) bool {
			return parent == originNode && child == ranked[0]
		}))
		time.Sleep(minLateDuration + maxComparisonJitter + time.Second)
		viewer.takeLongestGap()
		time.Sleep(10 * time.Second)
		if gap := viewer.takeLongestGap(); gap > 2*frameInterval {
			t.Errorf("longest gap = %v with %+v, expected video from the second root", gap, ranked[0].ListShows())
		}
		f.isCongested.Store(nil)
		time.Sleep(3 * time.Second)
		f.checkTree("free link", treeShape{depth: 2, childCount: 1, copiesPerRegion: 2})
	})
}
