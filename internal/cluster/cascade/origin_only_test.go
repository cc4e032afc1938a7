package cascade

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"
)

// restartAsOriginOnly replaces the relay at rank in region, and returns the new instance.
func (f *fleet) restartAsOriginOnly(region, rank int) *node {
	previous := rankNodes(f.regions[region])[rank]
	previous.kill()
	member := previous.member
	member.OriginOnly = true
	restarted := f.startNode(member, previous.GetSnapshot())
	f.regions[region][slices.Index(f.regions[region], previous)] = restarted
	for _, n := range f.regions[region] {
		n.setMembers(f.regions[region])
	}
	return restarted
}

func TestStandbyOnAnOriginOnlyRelayAddsNoCopy(t *testing.T) {
	for _, relayCount := range []int{2, 3, 10} {
		for rank := range min(relayCount, 4) {
			runLargeAndSmallFleet(t, 3, []int{1, relayCount}, func(_ *testing.T, f *fleet) {
				phase := fmt.Sprintf("rank %d of %d", rank, relayCount)
				originNode, standbyNode := f.regions[0][0], f.restartAsOriginOnly(1, rank)
				originNode.startHost(testShow, false)
				time.Sleep(time.Second)
				standbyNode.startHost(testShow, true)
				viewers := startObservers(f.regions[1]...)
				time.Sleep(3 * time.Second)
				viewers.checkPlayback(phase, originNode, time.Second)
				f.checkTree(phase, treeShape{depth: 3, childCount: 3, copiesPerRegion: 2})

				for _, n := range f.regions[1] {
					if n != standbyNode && relayCount <= 3 {
						n.kill()
					}
				}
				time.Sleep(3 * time.Second)
				viewers.checkPlayback(phase+", without serving relays", originNode, time.Second)
			})
		}
	}
}

func TestOriginOnlyRelayFeedsOnlyItsOwnShows(t *testing.T) {
	runLargeAndSmallFleet(t, 3, []int{1, 3}, func(t *testing.T, f *fleet) {
		parent, child := f.restartAsOriginOnly(1, 0), rankNodes(f.regions[1])[1]
		f.regions[0][0].startHost(testShow, false)
		viewer := child.startObserver(testShow)
		time.Sleep(time.Second)
		token := child.makeChildToken(time.Now(), viewer.state.upstream.Load(), candidate{Node: parent.self})
		if _, err := parent.AdmitChild(testShow, token); !errors.Is(err, ErrLoop) {
			t.Errorf("err = %v, expected %v", err, ErrLoop)
		}
	})
}
