package cascade

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
)

func TestRelayKeepsLinksOnlyToBusyOriginsOfOtherRegions(t *testing.T) {
	runFleet(t, DefaultFanOut, []int{2, 2}, func(t *testing.T, f *fleet) {
		relay, busyOrigin := f.regions[1][0], f.regions[0][0]
		for n, showCount := range map[*node]int{busyOrigin: minShowsForLink, f.regions[0][1]: minShowsForLink - 1, f.regions[1][1]: minShowsForLink} {
			for index := range showCount {
				n.AddHost(fmt.Sprint(n.member.Name, "-", index), origin.Host{OfferTime: n.NewOfferTime()})
			}
		}
		checkLinks := func(phase string, expected *node) {
			relay.keptLinks.Clear()
			time.Sleep(originLinkInterval + time.Second)
			for _, n := range []*node{busyOrigin, f.regions[0][1], f.regions[1][1]} {
				if _, isKept := relay.keptLinks.Load(n.member.MediaAddresses[0]); isKept != (n == expected) {
					t.Errorf("%s: the link to %s is kept = %t", phase, n.member.Name, isKept)
				}
			}
		}
		checkLinks("live", busyOrigin)
		busyOrigin.kill()
		time.Sleep(2 * originLinkInterval)
		checkLinks("dead", nil)
	})
}
