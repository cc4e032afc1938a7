package viewer

import (
	"cmp"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

const (
	// The viewers of a dead region take at most fallbackShare of another region's spare capacity while a more distant
	// one has some. The rest is for that region's own joins and resumes, and for the error of the estimates.
	fallbackShare = 0.75
	// A region counts as dead after maxUnansweredProbes survey probes in a row.
	maxUnansweredProbes = 2
)

// regionEstimate is what the viewer has measured of one region. journal/region-failover.md gives the reasons.
type regionEstimate struct {
	// rtt is 0 until the region has answered this Engine or an earlier one.
	rtt time.Duration
	// spareCapacity is in viewers, and 0 if it is unknown.
	spareCapacity int
	// relays suit the show and had capacity, best first.
	relays []target
	// probeTime is that of the latest survey probe, and crowdSize the directory's at that time.
	probeTime       time.Time
	crowdSize       int
	unansweredCount int
}

// recordRTT follows a lower sample at once and a higher one gradually.
func (r *regionEstimate) recordRTT(sample time.Duration) {
	sample = max(sample, time.Millisecond)
	r.rtt = min(sample, (cmp.Or(r.rtt, sample)+sample)/2)
}

// getEstimate returns the estimate of region, which is valid until Config.Regions grows.
func (d *directory) getEstimate(region int) *regionEstimate {
	for len(d.estimates) < len(d.config.Regions) {
		d.estimates = append(d.estimates, regionEstimate{})
	}
	return &d.estimates[region]
}

// recordRegionRelays replaces the known relays of the region of relay with those that its response names.
func (d *directory) recordRegionRelays(relay target, response *control.Response) {
	relays := appendRelays(nil, response.Alternates, relay.region, relay.address)
	if response.Status == control.StatusOK {
		// The alternates are weighted by spare capacity and suit the show, unlike an entry.
		relays = appendTarget(relays, relay)
	}
	d.getEstimate(relay.region).relays = relays
}

// recordRegionAnswer handles the answer of relay to a probe, which took rtt.
func (d *directory) recordRegionAnswer(relay target, rtt time.Duration, response *control.Response) {
	d.recordRegionRelays(relay, response)
	estimate := d.getEstimate(relay.region)
	estimate.recordRTT(rtt)
	estimate.spareCapacity, estimate.unansweredCount = int(response.RegionSpareCapacity), 0
}

// sortOtherRegions returns the regions other than excluded: the measured ones by distance, then the unmeasured ones in
// their configured order, then the dead ones.
func (d *directory) sortOtherRegions(excluded int) (regions []int) {
	for region, entries := range d.config.Regions {
		if region != excluded && len(entries)+len(d.getEstimate(region).relays) > 0 {
			regions = append(regions, region)
		}
	}
	getDistance := func(region int) time.Duration {
		estimate := d.getEstimate(region)
		if estimate.unansweredCount >= maxUnansweredProbes {
			return math.MaxInt64
		}
		return cmp.Or(estimate.rtt, math.MaxInt64-1)
	}
	slices.SortStableFunc(regions, func(a, b int) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	return regions
}

// getFallbackCapacity returns how many viewers of a dead region should choose region.
func (d *directory) getFallbackCapacity(region int) float64 {
	if estimate := d.getEstimate(region); estimate.unansweredCount < maxUnansweredProbes {
		return fallbackShare * float64(estimate.spareCapacity)
	}
	return 0
}

// listFallbackRegions is sortOtherRegions with this viewer's choice first. All viewers of a dead region choose at the
// same instant, so no refusal could steer them. Each draws its rank in the crowd instead, and the ranks fill the
// regions from the nearest on. A crowd that exceeds all spare capacity divides in proportion to it.
func (d *directory) listFallbackRegions(excluded int) []int {
	regions := d.sortOtherRegions(excluded)
	totalCapacity := 0.0
	for _, region := range regions {
		totalCapacity += d.getFallbackCapacity(region)
	}
	rank := rand.New(rand.NewPCG(d.config.Seed, 1)).Float64() * min(float64(d.crowdSize), totalCapacity)
	for _, region := range regions {
		if rank -= d.getFallbackCapacity(region); rank < 0 {
			return moveToFront(regions, region)
		}
	}
	return regions
}

// moveToFront modifies regions, unless it lacks region.
func moveToFront(regions []int, region int) []int {
	if index := slices.Index(regions, region); index > 0 {
		return slices.Insert(slices.Delete(regions, index, index+1), 0, region)
	}
	return regions
}

// pickOtherRegion returns target number index of the regions other than excluded, taking one from each
// region in turn.
func (d *directory) pickOtherRegion(excluded, index int) (target, bool) {
	regions := d.listFallbackRegions(excluded)
	if len(regions) == 0 {
		return target{}, false
	}
	targets := d.listRegionTargets(regions[index%len(regions)])
	return targets[index/len(regions)%len(targets)], true
}

// listRegionTargets returns the known relays of region, and then its entries.
func (d *directory) listRegionTargets(region int) []target {
	targets := d.appendEntriesFrom(slices.Clone(d.getEstimate(region).relays), region, int(uint16(d.config.Seed)))
	isFailed := func(t target) bool { return d.failedFamilies.contains(t.address) }
	if index := slices.IndexFunc(targets, isFailed); index > 0 {
		return targets[:index]
	}
	return targets
}

// findRegion returns the index of the region with name.
func (d *directory) findRegion(name string) (region int, ok bool) {
	region = slices.Index(d.config.RegionNames, name)
	return max(region, 0), region >= 0
}

// recordPass notes the region of pass, which may be nil. A pass of another region than the home region shows that the
// home region's gateways have failed.
func (d *directory) recordPass(pass *control.PassDocument) {
	if pass == nil {
		return
	}
	if d.passRegion, _ = d.findRegion(pass.Region); d.passRegion != d.homeRegion && len(pass.Relays) > 0 {
		d.fallbackRegion = new(d.passRegion)
		d.getEstimate(d.passRegion).relays = listPassRelays(pass, d.passRegion)
	}
}

// clearFallbackRegion ends the preference of a pass or of History, which concerns only the first join.
func (d *directory) clearFallbackRegion() { d.fallbackRegion = nil }

// listPassRelays returns the relays of pass, those in the address family that it proves first.
func listPassRelays(pass *control.PassDocument, region int) []target {
	family := netip.IPv4Unspecified()
	if pass.IPVersion == 6 {
		family = netip.IPv6Unspecified()
	}
	return appendRelays(nil, pass.Relays, region, netip.AddrPortFrom(family, 0))
}
