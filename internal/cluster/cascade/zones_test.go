package cascade

import (
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/shows"
)

// listZoneEntries returns, for each subscription that enters a zone of region, that zone. The first list has those from
// other regions.
func (f *fleet) listZoneEntries(region []*node) (fromRegions, fromZones []string) {
	members := map[string]*node{}
	for _, n := range slices.Concat(f.regions...) {
		members[n.member.Name] = n
	}
	for _, n := range rankNodes(region) {
		for _, status := range n.ListShows() {
			switch parent := members[status.ParentName]; {
			case parent == nil:
			case parent.member.Region != n.member.Region:
				fromRegions = append(fromRegions, n.member.Zone)
			case parent.member.Zone != n.member.Zone:
				fromZones = append(fromZones, n.member.Zone)
			}
		}
	}
	return fromRegions, fromZones
}

func TestOneCopyOfAShowEntersEachZone(t *testing.T) {
	for name, test := range map[string]struct {
		zones     []string
		zoneCount int
	}{"three": {[]string{"a", "b", "c"}, 3}, "partly zoned": {[]string{"a", ""}, 2}, "uneven": {[]string{"a", "a", "a", "b"}, 2}} {
		for rootCount := 1; rootCount <= remoteRootCount; rootCount++ {
			runFleet(t, DefaultFanOut, []int{24, 24}, func(t *testing.T, f *fleet) {
				if rootCount > 1 {
					f.keepShowLarge()
				}
				originNode := f.regions[0][0]
				originNode.startHost(testShow, false)
				time.Sleep(time.Second)
				viewers := startObservers(slices.Concat(f.regions...)...)
				time.Sleep(3 * time.Second)
				viewers.checkPlayback("start", originNode, coldStartTime+50*time.Millisecond)
				if _, local := f.listZoneEntries(f.regions[0]); len(local) != test.zoneCount-1 {
					t.Errorf("%s: copies enter the zones %q of the origin's region, expected one for each but the origin's", name, local)
				}
				roots, others := f.listZoneEntries(f.regions[1])
				entered := slices.Sorted(slices.Values(slices.Concat(roots, others)))
				if len(roots) != rootCount || len(entered) != test.zoneCount || len(slices.Compact(entered)) != test.zoneCount {
					t.Errorf("%s: roots in %q and further copies into %q, expected %d roots and one copy for each zone", name, roots, others, rootCount)
				}
			}, test.zones...)
		}
	}
}

func TestLargeShowContinuesAfterTheLossOfAZoneOrOfItsHead(t *testing.T) {
	for _, zone := range []string{"a", "b", "c"} {
		for _, victimCount := range []int{1, 15} {
			runFleet(t, 4, []int{1, 45}, func(_ *testing.T, f *fleet) {
				f.keepShowLarge()
				originNode, ranked := f.regions[0][0], rankNodes(f.regions[1])
				victims := slices.DeleteFunc(slices.Clone(ranked), func(n *node) bool { return n.member.Zone != zone })[:victimCount]
				survivors := slices.DeleteFunc(ranked, func(n *node) bool { return slices.Contains(victims, n) })
				originNode.startHost(testShow, false)
				startObservers(victims...)
				viewers := startObservers(survivors...)
				time.Sleep(3 * time.Second)
				viewers.checkPlayback("start", originNode, time.Second)
				for _, victim := range victims {
					victim.kill()
				}
				time.Sleep(3 * time.Second)
				// A relay that ranks above the other heads has to cross the backbone.
				viewers.checkPlayback("loss", originNode, localSilenceTimeout+upstreamPollInterval+coldStartTime+frameInterval)
				for _, survivor := range survivors {
					survivor.setMembers(survivors)
				}
				time.Sleep(4 * topologySettleTime)
				viewers.checkPlayback("convergence", originNode, 2*frameInterval)
				f.checkTree("convergence", treeShape{depth: 4, childCount: 5, copiesPerRegion: remoteRootCount})
			}, "a", "b", "c")
		}
	}
}

func TestWarmAlternateOfAShowWithADeadlineOutlastsThePrimarysZone(t *testing.T) {
	runFleet(t, DefaultFanOut, []int{1, 30}, func(t *testing.T, f *fleet) {
		ranked := rankNodes(f.regions[1])
		f.regions[0][0].startHostAs(testShow, origin.Host{Settings: shows.Settings{PresentationDelayMillis: 400}})
		ranked[0].Acquire(testShow)
		time.Sleep(2 * lingerDuration)
		alternate := f.findNode(ranked[0].balancer.PickAlternates(testShow, 1, 2)[0].Addresses[0].String())
		if alternate == ranked[1] {
			t.Fatal("the second rank is the alternate, expected a layout in which it shares the first one's zone")
		}
		for _, n := range ranked {
			if n.member.Zone == ranked[0].member.Zone {
				n.kill()
			}
		}
		time.Sleep(localSilenceTimeout)
		latest := alternate.FindStream(testShow).GetLatest(media.FirstVideoTrack)
		if age := time.Since(time.UnixMicro(latest.CaptureTime)); alternate.ctx.Err() != nil || age > simulatedBackboneDelay+frameInterval {
			t.Errorf("the alternate in zone %q has a frame of age %v, expected no gap", alternate.member.Zone, age)
		}
	}, "a", "b", "c")
}
