package placement

import (
	"math/rand/v2"
	"slices"

	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
	"github.com/liverelay/liverelay/internal/ids"
)

const (
	// In a region of up to smallRegionSize relays every relay keeps the viewers of every show that come to it: the few feeds
	// that concentration would save are not worth a round trip of most joins without a pass.
	smallRegionSize = 16
	// Elsewhere, only keptRankCount relays keep fewer than largeViewersPerRelay viewers of a small show. Those are its
	// primary and the first alternate.
	keptRankCount = 2
	// A relay redirects above maxLoadRatio times its share of the region's viewers.
	maxLoadRatio = 1.15
	// It may always exceed its share by minLoadSlack viewers, which covers random variation at low load.
	minLoadSlack = 12
	// A primary of a small show may exceed its share by primarySlack. The next rank takes further viewers.
	primarySlack = 32
	// A burst of joins that other relays' counts do not show yet is at most a fortieth of the capacity, or
	// minBurstSize. Every relay of a small region may exceed its share by that much.
	burstDivisor = 40
	minBurstSize = 100
	// Viewers who await their placement leave a quarter of the capacity to those of a failed relay.
	resumeReserveDivisor = 4
)

// decision holds the inputs of the placement of one viewer.
type decision struct {
	view *regionView
	hash rendezvous.ShowHash
	show availability.ShowKey
	// isConcentrated keeps the show on its highest-ranked relays. The first primaryCount of them share its new viewers.
	isConcentrated bool
	primaryCount   int
	// self is the deciding relay, which is never picked, or 0 on a gateway.
	self ids.RelayID
	// origin is the show's origin, which is picked last, or 0 if it is unknown or in another region.
	origin ids.RelayID
	// avoidedZones holds the zone of self if the picked relays have to outlast it.
	avoidedZones []string
	// unreachable holds the relays that no gateway reaches at their advertised addresses. None of them counts as open.
	unreachable []ids.RelayID
	// viewerCount is the present count of self, and earlierViewerCount that of about a second ago.
	viewerCount, earlierViewerCount int
	// showViewerCount is the part of viewerCount that watches the show. Only pickRedirect reads it.
	showViewerCount int
	random          rand.PCG
}

// computeLoadLimit returns the viewer count from which relay takes no more viewers while others can.
func (d *decision) computeLoadLimit(relay *membership.Member) int {
	return min(usableCapacity(relay), d.computeShareLimit(relay, 0))
}

// computeShareLimit is computeLoadLimit without the capacity. burstSize adds to the slack, and not to maxLoadRatio.
func (d *decision) computeShareLimit(relay *membership.Member, burstSize int) int {
	viewerCount, capacity := d.view.viewerCount, d.view.capacity
	if d.origin != 0 {
		if origin := d.view.findRelay(d.origin); origin != nil && isInRegionTotals(origin) {
			viewerCount, capacity = viewerCount-origin.ViewerCount, capacity-usableCapacity(origin)
		}
	}
	share := float64(viewerCount) * float64(usableCapacity(relay)) / float64(max(1, capacity))
	slack := minLoadSlack
	if d.isConcentrated {
		slack = primarySlack
	} else if len(d.view.relays) <= smallRegionSize {
		slack = computeBurstSize(relay)
	}
	return max(int(share*maxLoadRatio), int(share)+slack+burstSize)
}

func computeBurstSize(relay *membership.Member) int {
	return max(minBurstSize, relay.Capacity/burstDivisor)
}

// findState returns the availability of relay for the decision's show. The viewer count may be newer than the state. A slow
// relay gets viewers only while no other one is open.
func (d *decision) findState(relay *membership.Member) availability.State {
	switch state := relay.Availability.State; {
	case relay.Availability.CutOffShows.Contains(d.show):
		return availability.Evacuating
	case relay.ViewerCount >= relay.Capacity:
		return max(state, availability.Closed)
	case relay.ViewerCount >= usableCapacity(relay) || relay.IsSlow || slices.Contains(d.unreachable, relay.ID):
		return max(state, availability.ResumesOnly)
	default:
		return state
	}
}

func (d *decision) isBelowLimit(relay *membership.Member) bool {
	return d.findState(relay) == availability.Open && relay.ViewerCount < d.computeLoadLimit(relay)
}

// pickRedirect returns the relay to which self sends a new viewer, or nil.
func (d *decision) pickRedirect() *membership.Member {
	self := d.view.findRelay(d.self)
	canAdmit := self != nil && d.self != d.origin && d.viewerCount < self.Capacity
	if canAdmit && !self.IsSlow && d.computeComparableCount(self) < d.computeLoadLimit(self) &&
		d.viewerCount < d.computeShareLimit(self, computeBurstSize(self)) {
		if !d.isConcentrated || d.showViewerCount >= largeViewersPerRelay ||
			d.isKeptRank(self) {
			return nil
		}
	}
	targets := d.pickTargets(2, availability.Open)
	if len(targets) == 0 || (canAdmit && (targets[0].ID == d.origin || !d.isBelowLimit(targets[0]))) {
		return nil
	}
	return targets[0]
}

// computeComparableCount returns the count of self without its latest burst. The load limit comes from stale
// counts, so by its present count every relay would seem overloaded during a storm. A small show's
// burst is not discounted, because no other relay shares it.
func (d *decision) computeComparableCount(self *membership.Member) int {
	if d.isConcentrated {
		return d.viewerCount
	}
	return min(d.viewerCount, max(d.earlierViewerCount, d.viewerCount-computeBurstSize(self)))
}

// rankRelays returns the first count relays that match, in the order in which they become the show's primaries: one of
// each zone, and then the others. That of the origin's zone is first, so most small shows never leave it.
func (d *decision) rankRelays(count int, matches func(*membership.Member) bool) []*membership.Member {
	ranked := d.hash.RankAcrossZones(d.view.snapshot.Members, max(count, d.view.zoneCount), d.view.zoneCount, matches)
	if origin := d.view.snapshot.FindMember(d.origin); origin != nil && d.view.zoneCount > 1 {
		if index := slices.IndexFunc(ranked, func(relay *membership.Member) bool { return relay.Zone == origin.Zone }); index > 0 {
			ranked = slices.Concat(ranked[index:index+1], ranked[:index], ranked[index+1:])
		}
	}
	return ranked[:min(count, len(ranked))]
}

// findOwnRank returns the index of self in that order, or the number of serving relays if it is none.
func (d *decision) findOwnRank() int {
	if rank := slices.Index(d.rankRelays(len(d.view.relays), (*membership.Member).IsServingRelay), d.view.findRelay(d.self)); rank >= 0 {
		return rank
	}
	return len(d.view.relays)
}

// mayBePrimary reports whether member is another relay that is below its load limit.
func (d *decision) mayBePrimary(member *membership.Member) bool {
	return member.IsServingRelay() && member.ID != d.self && member.ID != d.origin && d.isBelowLimit(member)
}

func (d *decision) isKeptRank(self *membership.Member) bool {
	return slices.Contains(d.rankRelays(keptRankCount, func(member *membership.Member) bool {
		return member == self || d.mayBePrimary(member)
	}), self)
}

// pickPrimaries returns one of the first primaryCount ranks, and then the highest others, those of further zones first.
func (d *decision) pickPrimaries(count int) []*membership.Member {
	picked := d.rankRelays(max(count+len(d.avoidedZones), d.primaryCount), d.mayBePrimary)
	if len(picked) > 0 {
		first := d.random.Uint64() % uint64(min(d.primaryCount, len(picked)))
		picked[0], picked[first] = picked[first], picked[0]
	}
	if d.view.zoneCount > 1 {
		membership.SpreadZones(picked, d.avoidedZones...)
	}
	return picked[:min(count, len(picked))]
}

// pickTargets returns up to count relays for a new viewer. For a spread show, the first is the less
// loaded of two random ones: picking the least loaded of all would send a whole crowd to one relay.
func (d *decision) pickTargets(count int, worstState availability.State) []*membership.Member {
	picked := d.pickRelays(count, worstState)
	if !d.isConcentrated && len(picked) > 1 && picked[1].ID != d.origin &&
		d.findState(picked[1]) == d.findState(picked[0]) &&
		picked[1].ViewerCount*usableCapacity(picked[0]) < picked[0].ViewerCount*usableCapacity(picked[1]) {
		picked[0], picked[1] = picked[1], picked[0]
	}
	return picked
}

// pickRelays returns up to count other relays: first a small show's primaries, then open relays drawn in proportion to
// their spare capacity, then the origin. The relays of each further state follow, up to worstState.
func (d *decision) pickRelays(count int, worstState availability.State) []*membership.Member {
	var picked []*membership.Member
	if d.isConcentrated && count > 0 {
		picked = d.pickPrimaries(count)
	}
	picked = slices.Grow(picked, count-len(picked))
	for state := availability.Open; state <= worstState && len(picked) < count; {
		if relay := d.drawRelay(state, picked); relay != nil {
			picked = append(picked, relay)
			continue
		}
		if origin := d.view.findRelay(d.origin); origin != nil && d.origin != d.self && d.findState(origin) == state {
			picked = append(picked, origin)
		}
		state++
	}
	return picked
}

// drawRelay returns a relay in state that is not self, the origin or in picked, or nil. It prefers a further zone.
func (d *decision) drawRelay(state availability.State, picked []*membership.Member) *membership.Member {
	isEligible := func(relay *membership.Member) bool {
		return d.findState(relay) == state && relay.ID != d.self && relay.ID != d.origin && !slices.Contains(picked, relay)
	}
	if usedCount := len(picked) + len(d.avoidedZones); usedCount > 0 && usedCount < d.view.zoneCount {
		if relay := d.drawMatchingRelay(func(relay *membership.Member) bool {
			return !slices.Contains(d.avoidedZones, relay.Zone) && !membership.ContainsZone(picked, relay.Zone) && isEligible(relay)
		}); relay != nil {
			return relay
		}
	}
	return d.drawMatchingRelay(isEligible)
}

func (d *decision) drawMatchingRelay(matches func(*membership.Member) bool) *membership.Member {
	relays := d.view.relays
	// In a small region, most calls have no match, and the draws would be most of a refusal's work.
	if len(relays) <= smallRegionSize && !slices.ContainsFunc(relays, matches) {
		return nil
	}
	totalSpare := max(1, d.view.cumulativeSpare[len(relays)-1])
	// Scanning alone would give an excluded relay's whole weight to its neighbour, so draws come first.
	const drawCount = 16
	index := 0
	for attempt := range drawCount + len(relays) {
		if index++; attempt < drawCount {
			index, _ = slices.BinarySearch(d.view.cumulativeSpare, 1+int(d.random.Uint64()%uint64(totalSpare)))
		}
		if relay := relays[index%len(relays)]; matches(relay) {
			return relay
		}
	}
	return nil
}
