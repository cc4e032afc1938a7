package cascade

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/placement"
)

// admitAndPlaceLater moves a viewer to one of the two alternates that the SDK probes.
func (c *crowd) admitAndPlaceLater(entry *node, show string, seed uint64) {
	feed := entry.Acquire(show)
	time.AfterFunc(placement.DeferralTime, func() {
		if _, shouldMove := entry.balancer.PlaceViewer(show, seed); shouldMove {
			c.moveCount.Add(1)
			target := entry.balancer.PickAlternates(show, seed, 2)[seed%2]
			c.fleet.findNode(target.Addresses[0].String()).Acquire(show)
			feed.Release()
		}
	})
}

// newGatewayBeside returns a Placer that shares the membership view and the messages of relay.
func newGatewayBeside(relay *node) *placement.Placer {
	relayHandlers := relay.handlers
	gateway := placement.NewPlacer(relay, relay.routes)
	gatewayHandlers := relay.handlers
	relay.handlers[membership.KindLargeShow] = func(payload []byte) {
		relayHandlers[membership.KindLargeShow](payload)
		gatewayHandlers[membership.KindLargeShow](payload)
	}
	return gateway
}

func TestFewJoinsAreRedirectedBeforeTheirFirstFrame(t *testing.T) {
	relayCount := 30
	if *isFullScale {
		relayCount = 400
	}
	for name, test := range map[string]struct {
		entryCount                  int
		usesPasses, defersPlacement bool
	}{
		"neither":                {},
		"passes":                 {usesPasses: true},
		"deferral":               {defersPlacement: true},
		"deferral, four entries": {defersPlacement: true, entryCount: 4},
		"passes and deferral":    {usesPasses: true, defersPlacement: true},
	} {
		t.Run(name, func(t *testing.T) {
			runFleet(t, DefaultFanOut, []int{relayCount}, func(t *testing.T, f *fleet) {
				c := &crowd{
					fleet: f, random: rand.New(rand.NewPCG(5, 6)), regionShares: []float64{1},
					entryCount: test.entryCount, defersPlacement: test.defersPlacement,
				}
				if test.usesPasses {
					c.gateway = newGatewayBeside(rankNodes(f.regions[0])[0])
				}
				f.startLoadGossip()
				runPhase := func(phase string, viewersPerRelay int, pickShow func() string) float64 {
					redirectPercentage := c.addViewers(viewersPerRelay*relayCount, 30*time.Second, pickShow)
					time.Sleep(placement.DeferralTime)
					feedCount := 0
					for _, n := range f.regions[0] {
						feedCount += len(n.ListShows())
					}
					t.Logf("%s: %.1f%% redirected, %.1f%% moved, %d feeds", phase, redirectPercentage,
						100*float64(c.moveCount.Swap(0))/float64(c.joinCount), feedCount)
					return redirectPercentage
				}
				popularity := rand.NewZipf(c.random, 1.1, 1, uint64(relayCount))
				small := runPhase("small shows", 10, func() string { return fmt.Sprint("small-", popularity.Uint64()) })
				originNode := f.pickOrigin(0, testShow)
				originNode.AddHost(testShow, origin.Host{OfferTime: originNode.NewOfferTime()})
				large := runPhase("large show", 375, func() string { return testShow })
				f.checkBalance("large show", originNode)
				if test.defersPlacement && max(small, large) > 5 {
					t.Errorf("%.1f%% redirected, expected at most 5%%", max(small, large))
				}
			})
		})
	}
}
