package cascade

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/media"
)

func TestColdShowStartsQuicklyOnTheDeepestRelay(t *testing.T) {
	runFleet(t, 3, []int{30, 30}, func(t *testing.T, f *fleet) {
		originNode := f.regions[0][0]
		publication := originNode.startHost(testShow, false)
		time.Sleep(time.Second)
		local, remote := startObservers(rankNodes(f.regions[0][1:])[28]), startObservers(rankNodes(f.regions[1])[29])
		time.Sleep(10 * time.Millisecond)
		local.checkPlayback("origin's region", originNode, 10*time.Millisecond)
		time.Sleep(time.Second)
		remote.checkPlayback("other region", originNode, 4*simulatedBackboneDelay+10*time.Millisecond)
		f.checkTree("one viewer per region", treeShape{depth: 4, childCount: 1, copiesPerRegion: 1})

		for _, viewer := range remote {
			viewer.Stream.RequestKeyframe(media.FirstVideoTrack)
		}
		time.Sleep(time.Second)
		if !publication.TakeKeyframeRequest(media.FirstVideoTrack) {
			t.Error("the keyframe request did not reach the origin")
		}
	})
}

func TestWaitingViewersGetLateAndReconnectedHosts(t *testing.T) {
	runFleet(t, 3, []int{12, 12}, func(t *testing.T, f *fleet) {
		viewers := startObservers(slices.Concat(f.regions...)...)
		const hostDelay, startLimit = 40 * time.Second, 450 * time.Millisecond
		time.Sleep(hostDelay)
		var previous *origin.Publication
		for index, originNode := range []*node{f.regions[0][0], f.regions[0][0], f.regions[0][5], f.regions[1][7]} {
			publication := originNode.startHost(testShow, false)
			time.Sleep(time.Second)
			if previous == nil {
				viewers.checkPlayback("late host", originNode, hostDelay+startLimit)
			} else {
				if !previous.State().IsFinal() || publication.State().IsFinal() {
					t.Fatalf("host %d did not replace its predecessor", index)
				}
				previous.Close()
				time.Sleep(2 * route.Lifetime)
				viewers.checkPlayback("reconnect at "+originNode.member.Name, originNode, startLimit)
			}
			previous = publication
		}
	})
}

func TestDeadRelayOfEveryRankCostsItsSubtreeLittle(t *testing.T) {
	for _, region := range []int{0, 1} {
		for rank := range 9 {
			runLargeFleet(t, 3, []int{20, 20}, func(_ *testing.T, f *fleet) {
				originNode := rankNodes(f.regions[0])[19]
				originNode.startHost(testShow, false)
				viewers := startObservers(f.regions[region]...)
				time.Sleep(time.Second)
				viewers.checkPlayback("start", originNode, time.Second)
				rankNodes(f.regions[region])[rank].kill()
				time.Sleep(3 * time.Second)
				phase := fmt.Sprintf("region %d, rank %d dead", region, rank)
				viewers.checkPlayback(phase, originNode, 200*time.Millisecond)

				for _, n := range f.regions[region] {
					n.setMembers(rankNodes(f.regions[region]))
				}
				time.Sleep(3 * time.Second)
				viewers.checkPlayback(phase+" and removed", originNode, 2*frameInterval)
				f.checkTree(phase, treeShape{depth: 3, childCount: 3, copiesPerRegion: 2})
			})
		}
	}
}

func TestBothRootsDead(t *testing.T) {
	runLargeAndSmallFleet(t, 3, []int{1, 12}, func(_ *testing.T, f *fleet) {
		originNode := f.regions[0][0]
		originNode.startHost(testShow, false)
		viewers := startObservers(f.regions[1]...)
		time.Sleep(time.Second)
		for _, root := range rankNodes(f.regions[1])[:2] {
			root.kill()
		}
		time.Sleep(5 * time.Second)
		viewers.checkPlayback("both roots dead", originNode, 1500*time.Millisecond)
		f.checkTree("both roots dead", treeShape{depth: 3, childCount: 9, copiesPerRegion: 2})
	})
}

func TestCutBackboneLinkIsBypassedThroughThirdRegion(t *testing.T) {
	runLargeAndSmallFleet(t, 3, []int{5, 12, 5}, func(t *testing.T, f *fleet) {
		originNode := f.regions[0][0]
		originNode.startHost(testShow, false)
		viewers := startObservers(f.regions[1]...)
		time.Sleep(time.Second)
		f.isBlocked.Store(new(func(a, b *node) bool { return a.member.Region == "region-0" && b.member.Region == "region-1" }))
		time.Sleep(2 * route.Lifetime)
		viewers.checkPlayback("link cut", originNode, 1500*time.Millisecond)
		f.checkTree("link cut", treeShape{depth: 5, childCount: 4, copiesPerRegion: 2})

		originNode = f.regions[0][1]
		originNode.startHost(testShow, false)
		time.Sleep(10 * time.Second)
		viewers.checkPlayback("new host behind the cut", originNode, 4*time.Second)

		f.isBlocked.Store(nil)
		time.Sleep(2 * lingerDuration)
		viewers.checkPlayback("link repaired", originNode, 2*frameInterval)
		f.checkTree("link repaired", treeShape{depth: 3, childCount: 3, copiesPerRegion: 2})
		if shows := rankNodes(f.regions[2])[0].ListShows(); len(shows) > 0 {
			t.Errorf("the third region still has %+v", shows)
		}
	})
}

func TestIsCutOffOnlyWhileTheOriginLives(t *testing.T) {
	runFleet(t, 20, []int{8}, func(t *testing.T, f *fleet) {
		ranked := rankNodes(f.regions[0])
		originNode, isolated := ranked[7], ranked[0]
		originNode.startHost(testShow, false)
		viewers := startObservers(ranked[:7]...)
		time.Sleep(time.Second)
		f.isBlocked.Store(new(func(a, b *node) bool { return a == originNode && b == isolated }))
		time.Sleep(8 * time.Second)
		for n, viewer := range viewers {
			if viewer.IsCutOff() != (n == isolated) {
				t.Errorf("%s: IsCutOff = %v", n.member.Name, viewer.IsCutOff())
			}
		}
		f.isBlocked.Store(nil)
		time.Sleep(2 * time.Second)
		originNode.kill()
		for range 300 {
			for n, viewer := range viewers {
				if viewer.IsCutOff() {
					t.Fatalf("%s is cut off from a dead origin", n.member.Name)
				}
			}
			time.Sleep(tickInterval)
		}
		if status := isolated.ListShows()[0]; status.Live {
			t.Errorf("status = %+v, expected an expired record", status)
		}
	})
}

func TestStandbyTakesOverAndYields(t *testing.T) {
	runFleet(t, 3, []int{8, 8}, func(t *testing.T, f *fleet) {
		primary, secondary, returned := f.regions[0][0], f.regions[0][1], f.regions[0][2]
		primary.startHost(testShow, false)
		standby := secondary.startHost(testShow, true)
		viewers := startObservers(slices.Concat(f.regions...)...)
		time.Sleep(10700 * time.Millisecond)
		viewers.checkPlayback("primary alive", primary, time.Second)
		primary.kill()
		time.Sleep(5 * time.Second)
		viewers.checkPlayback("primary dead", secondary, 2*time.Second)
		publication := returned.startHost(testShow, false)
		time.Sleep(10 * time.Second)
		viewers.checkPlayback("host returned", returned, 500*time.Millisecond)
		publication.Close()
		time.Sleep(5 * time.Second)
		viewers.checkPlayback("host left", secondary, 500*time.Millisecond)
		silent := secondary.AddHost(testShow, origin.Host{OfferTime: secondary.NewOfferTime()})
		time.Sleep(10 * time.Second)
		viewers.checkPlayback("host without media", secondary, 4*time.Second)
		checkState(t, "standby", standby, origin.StateActive)
		checkState(t, "silent host", silent, origin.StateWaiting)
	})
}

func TestNewHostExceedsGenerationOfOriginWithFastClock(t *testing.T) {
	runFleet(t, 3, []int{6}, func(t *testing.T, f *fleet) {
		first, second := f.regions[0][0], f.regions[0][1]
		future := first.publishRouteWithFastClock()
		time.Sleep(time.Minute)
		second.startHost(testShow, false)
		if generation := second.ListShows()[0].Generation; media.Position(generation) <= future {
			t.Errorf("generation = %d, expected more than %d", generation, future)
		}
	})
}

func TestSilentHostCausesNoReparentingAndIdleFeedsStop(t *testing.T) {
	runLargeAndSmallFleet(t, 2, []int{12}, func(t *testing.T, f *fleet) {
		publication := f.regions[0][0].AddHost(testShow, origin.Host{OfferTime: f.regions[0][0].NewOfferTime()})
		viewers := startObservers(f.regions[0][1:]...)
		time.Sleep(time.Minute)
		for n, viewer := range viewers {
			if count := n.GetOpenedLinkCount(); count != 1 {
				t.Errorf("%s opened %d links, expected 1", n.member.Name, count)
			}
			viewer.Release()
			viewer.Release()
		}
		time.Sleep(3*lingerDuration + time.Second)
		for n := range viewers {
			if shows := n.ListShows(); len(shows) > 0 || n.getViewerCount() != 0 {
				t.Errorf("%s still has %+v and %d viewers", n.member.Name, shows, n.getViewerCount())
			}
		}
		publication.Close()
		time.Sleep(lingerDuration + time.Second)
		if shows := f.regions[0][0].ListShows(); len(shows) > 0 {
			t.Errorf("the origin still has %+v", shows)
		}
	})
}

func TestAdmitChildRefusals(t *testing.T) {
	runFleet(t, 3, []int{4}, func(t *testing.T, f *fleet) {
		ranked := rankNodes(f.regions[0])
		ranked[3].startHost(testShow, false)
		feed := ranked[1].Acquire(testShow)
		time.Sleep(time.Second)
		makeToken := func(parent *node) string {
			return ranked[1].makeChildToken(time.Now(), feed.state.upstream.Load(), candidate{Node: parent.self})
		}
		checkAdmission := func(parent *node, show, token string, expected error) {
			t.Helper()
			if _, err := parent.AdmitChild(show, token); !errors.Is(err, expected) {
				t.Errorf("err = %v, expected %v", err, expected)
			}
		}
		token := makeToken(ranked[0])
		for _, invalid := range []string{"", "00.{}", strings.Replace(token, "region-0", "region-1", 2), makeToken(ranked[3])} {
			checkAdmission(ranked[0], testShow, invalid, ErrChildToken)
		}
		checkAdmission(ranked[0], "other", token, ErrChildToken)
		checkAdmission(ranked[0], "other", strings.Replace(token, `:"show"`, `:"other"`, 1), ErrChildToken)
		checkAdmission(ranked[2], testShow, makeToken(ranked[2]), ErrLoop)
		for range ranked[0].getChildLimit() {
			checkAdmission(ranked[0], testShow, token, nil)
		}
		checkAdmission(ranked[0], testShow, token, ErrChildLimit)
	})
}

// scrambleFleet gives every relay a different random view each round, blocks random pairs and moves
// the origin. The fleet checks for a loop at every admission. It returns the last origin.
func scrambleFleet(f *fleet, seed uint64, roundCount int) (originNode *node) {
	random := rand.New(rand.NewPCG(seed, 0))
	nodes := rankNodes(slices.Concat(f.regions...))
	for range roundCount {
		for _, region := range f.regions {
			for _, n := range region {
				n.setMembers(slices.DeleteFunc(slices.Clone(region), func(other *node) bool { return other != n && random.IntN(2) == 0 }))
			}
		}
		hash := rendezvous.ShowHash(random.Uint64())
		f.isBlocked.Store(new(func(a, b *node) bool { return a != b && hash.Score(a.member.ID^b.member.ID)%4 == 0 }))
		nodes[random.IntN(len(nodes))].startHost(testShow, false)
		time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
	}
	f.isBlocked.Store(nil)
	for _, region := range f.regions {
		live := rankNodes(region)
		for _, n := range live {
			n.setMembers(live)
		}
	}
	time.Sleep(10 * time.Second)
	for _, n := range nodes {
		if slices.ContainsFunc(n.ListShows(), func(status ShowStatus) bool { return status.Show == testShow && status.IsOrigin }) {
			originNode = n
		}
	}
	if originNode == nil {
		f.t.Fatalf("seed %d: every host was replaced", seed)
	}
	return originNode
}

func TestDisagreementFormsNoLoopAndConverges(t *testing.T) {
	for seed := range uint64(6) {
		runLargeAndSmallFleet(t, 2, []int{10, 10, 4}, func(_ *testing.T, f *fleet) {
			viewers := startObservers(slices.Concat(f.regions...)...)
			phase := fmt.Sprint("seed ", seed)
			viewers.checkPlayback(phase, scrambleFleet(f, seed, 15), time.Minute)
			f.checkTree(phase, treeShape{depth: 3, childCount: 2, copiesPerRegion: 2})
		})
	}
}
