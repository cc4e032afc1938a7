package audience

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// clumpShare is the part of each clump_ms period that holds all of its taps.
const clumpShare = 0.2

// distribution holds cumulative weights.
type distribution []float64

func newDistribution(weights []float64) distribution {
	cumulative := slices.Clone(weights)
	for index := 1; index < len(cumulative); index++ {
		cumulative[index] += cumulative[index-1]
	}
	return cumulative
}

func (d distribution) isEmpty() bool { return len(d) == 0 || d[len(d)-1] == 0 }

func (d distribution) drawIndex(random *rand.Rand) int {
	value := random.Float64() * d[len(d)-1]
	return sort.Search(len(d)-1, func(index int) bool { return d[index] > value })
}

// population holds the distributions from which a viewer is drawn.
type population struct {
	regions, shows, links, carrierAddresses distribution
	// switchLinks maps an access type to the links to which its viewers switch.
	switchLinks map[string]distribution
	// carrierShare is the expected share of all viewers that are behind a carrier NAT.
	carrierShare float64
}

func newPopulation(definition *scenario.Scenario, scale scenario.Scale) population {
	selectLinks := func(isIncluded func(*scenario.Link) bool) distribution {
		weights := make([]float64, len(definition.Links))
		for index := range weights {
			if class := &definition.Links[index]; isIncluded(class) {
				weights[index] = class.Share
			}
		}
		return newDistribution(weights)
	}
	p := population{
		regions:          newDistribution(scale.RegionShares),
		shows:            newDistribution(definition.Audience.GetShowWeights(scale.Shows)),
		links:            selectLinks(func(*scenario.Link) bool { return true }),
		carrierAddresses: newDistribution(scenario.GetZipfWeights(definition.Network.CGNATIPsPerRegion, definition.Network.CGNATZipf)),
		switchLinks:      map[string]distribution{},
	}
	for _, access := range []string{scenario.AccessWiFi, scenario.AccessCell} {
		p.switchLinks[access] = selectLinks(func(class *scenario.Link) bool { return class.IsGated() && class.Access != access })
	}
	cellLinks := selectLinks(func(class *scenario.Link) bool { return class.Access == scenario.AccessCell })
	p.carrierShare = cellLinks[len(cellLinks)-1] * definition.Network.CGNATShare
	return p
}

// drawTapTimes returns the taps of one arrival entry, in seconds.
func drawTapTimes(arrival scenario.Arrival, joinsPerSecond float64, random *rand.Rand) (times []float64) {
	rate, period := arrival.Rate*joinsPerSecond, arrival.ClumpMs/1000
	for elapsed := random.ExpFloat64() / rate; elapsed < arrival.WindowS[1]-arrival.WindowS[0]; elapsed += random.ExpFloat64() / rate {
		tapTime := arrival.WindowS[0] + elapsed
		if period > 0 {
			tapTime -= math.Mod(elapsed, period) * (1 - clumpShare)
		}
		times = append(times, tapTime)
	}
	return times
}

func (a *Audience) planViewers() error {
	for index := range a.Scale.InitialViewers {
		a.viewers = append(a.viewers, &viewer{record: record.Viewer{Initial: true, Pinned: index < a.Scale.PinnedViewers}})
	}
	for index, arrival := range a.Scenario.Arrivals {
		for _, seconds := range drawTapTimes(arrival, a.Scale.JoinsPerS, a.newRandom(streamArrivals, index)) {
			if seconds < a.Scenario.DurationS {
				a.viewers = append(a.viewers, &viewer{firstTapTime: scenario.FromSeconds(seconds), contactsOneRelay: arrival.FirstContact != "", show: arrival.Show})
			}
		}
	}
	slices.SortStableFunc(a.viewers, func(x, y *viewer) int { return cmp.Compare(x.firstTapTime, y.firstTapTime) })
	for id, v := range a.viewers {
		v.record.ID = id
		v.group = a.groups[0]
		v.drawTraits()
	}
	if a.HostShare != nil {
		a.viewers = a.selectOwnViewers(a.viewers)
	}
	for index, v := range a.viewers {
		v.group = a.groups[index%len(a.groups)]
		v.planned = append(v.planned, v)
	}
	var signers errgroup.Group
	for _, g := range a.groups {
		signers.Go(func() (err error) {
			for _, v := range g.planned {
				if err = v.planFirstTap(); err != nil {
					break
				}
			}
			return err
		})
	}
	return signers.Wait()
}

// planFirstTap draws the first link and signs the first tokens, which would otherwise cost CPU time during the run.
func (v *viewer) planFirstTap() (err error) {
	show := v.ShowNames[v.show-1]
	v.firstLink = v.drawLink(v.population.links.drawIndex(v.random), v.random)
	if v.token, err = v.SignViewerToken(show); err != nil || !v.usesPasses() {
		return err
	}
	if address, getsPass := v.drawPassAddress(1, v.firstLink.address); getsPass {
		v.firstPassToken, err = v.SignAddressedToken(show, address)
	}
	return err
}

func (v *viewer) drawTraits() {
	behaviour, traits := &v.Scenario.Audience, &v.record
	v.random = v.newRandom(streamViewer, traits.ID)
	traits.Region, v.show = v.population.regions.drawIndex(v.random)+1, cmp.Or(v.show, v.population.shows.drawIndex(v.random)+1)
	if !traits.Initial && !v.getEndTimes(v.show).AllowsTap(v.firstTapTime) {
		v.show = v.drawNextShow(v.firstTapTime)
	}
	if traits.Pinned {
		traits.Region = 1
	}
	traits.Abandons = v.random.Float64() < behaviour.AbandonHandshakeShare && !traits.Initial
	traits.Probe = v.random.Float64() < v.Scale.ProbeShare && !traits.Initial
	traits.Impatient = v.random.Float64() < behaviour.ImpatientShare
	v.isSwiper = v.random.Float64() < behaviour.SwiperShare
}

// spreadInitialTaps leaves the last quarter of the warm-up for the viewers to reach a steady state. The
// pinned viewers tap first, while their relay has capacity.
func (a *Audience) spreadInitialTaps(warmUp time.Duration) {
	for _, v := range a.viewers {
		if v.record.Initial {
			v.firstTapTime = -warmUp + warmUp*3/4*time.Duration(v.record.ID)/time.Duration(a.Scale.InitialViewers)
		}
	}
}
