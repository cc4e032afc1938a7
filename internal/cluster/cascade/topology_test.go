package cascade

import (
	"testing"
	"time"
)

func TestSeriesOfDeparturesMovesEachFeedOnce(t *testing.T) {
	runLargeFleet(t, 3, []int{1, 40}, func(t *testing.T, f *fleet) {
		originNode, ranked := f.regions[0][0], rankNodes(f.regions[1])
		originNode.startHost(testShow, false)
		viewers := startObservers(ranked...)
		time.Sleep(3 * time.Second)
		viewers.checkPlayback("start", originNode, time.Second)
		// The last relay's parent stays, while the departures of higher ranks give it another in the tree each time.
		leaf := ranked[len(ranked)-1]
		openedCount := leaf.GetOpenedLinkCount()
		for departedCount := 1; departedCount <= 8; departedCount++ {
			leaf.setMembers(append([]*node{leaf}, ranked[:len(ranked)-1-departedCount]...))
			time.Sleep(500 * time.Millisecond)
		}
		time.Sleep(2 * topologySettleTime)
		viewers.checkPlayback("departures", originNode, 2*frameInterval)
		if count := leaf.GetOpenedLinkCount() - openedCount; count != 1 {
			t.Errorf("%d subscriptions opened, expected 1", count)
		}
	})
}
