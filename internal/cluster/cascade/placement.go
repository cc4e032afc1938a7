package cascade

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/native/control"
)

const (
	// In a region of up to smallRegionSize relays every relay serves every show: the few feeds that
	// concentration would save are not worth a round trip of most joins.
	smallRegionSize = 16
	// homeCount is the number of relays that take the new viewers of a small show.
	homeCount = 2
	// A relay redirects above maxLoadRatio times its share of the region's viewers.
	maxLoadRatio = 1.15
	// It may always exceed its share by minLoadSlack viewers, which covers random variation at low load.
	minLoadSlack = 12
	// The home of a small show may exceed its share by homeSlack. The next rank takes further viewers.
	homeSlack = 32
	// A burst of joins that other relays' counts do not show yet is at most a fortieth of the capacity, or
	// minBurstSize. Every relay of a small region may exceed its share by that much.
	burstDivisor = 40
	minBurstSize = 100
)

// regionView is an immutable index over one membership snapshot.
type regionView struct {
	snapshot *membership.Snapshot
	// relays holds the serving relays, sorted by ID.
	relays []*membership.Member
	// cumulativeRoom[i] is the spare capacity of relays[0] to relays[i].
	cumulativeRoom        []int
	viewerCount, capacity int
	gateways              []control.RelayID
}

func newRegionView(snapshot *membership.Snapshot) *regionView {
	memberCount := len(snapshot.Members)
	view := &regionView{snapshot: snapshot, relays: make([]*membership.Member, 0, memberCount), cumulativeRoom: make([]int, 0, memberCount)}
	room := 0
	for index := range snapshot.Members {
		if member := &snapshot.Members[index]; isServingRelay(member) {
			room += max(0, member.Capacity-member.ViewerCount)
			view.relays, view.cumulativeRoom = append(view.relays, member), append(view.cumulativeRoom, room)
			view.viewerCount += member.ViewerCount
			view.capacity += member.Capacity
		} else if member.Role == membership.RoleGateway {
			view.gateways = append(view.gateways, member.ID)
		}
	}
	return view
}

// findRelay returns nil unless id is a serving relay.
func (v *regionView) findRelay(id control.RelayID) *membership.Member {
	index, found := slices.BinarySearchFunc(v.relays, id, func(relay *membership.Member, id control.RelayID) int { return cmp.Compare(relay.ID, id) })
	if !found {
		return nil
	}
	return v.relays[index]
}

func (v *regionView) getRank(hash showHash, id control.RelayID) (rank int) {
	score := hash.getScore(id)
	for _, relay := range v.relays {
		if hash.getScore(relay.ID) > score {
			rank++
		}
	}
	return rank
}

func hasRoom(relay *membership.Member) bool { return relay.ViewerCount < relay.Capacity }

// placement holds the inputs of one decision about one viewer.
type placement struct {
	view *regionView
	hash showHash
	// isConcentrated keeps the show on its highest-ranked relays.
	isConcentrated bool
	// self is the deciding relay, which is never picked, or 0 on a gateway.
	self control.RelayID
	// origin is the show's origin, which is picked last, or 0 if it is unknown or in another region.
	origin control.RelayID
	// viewerCount is the present count of self, and earlierViewerCount that of about a second ago.
	viewerCount, earlierViewerCount int
	random                          rand.PCG
}

// getLoadLimit returns the viewer count from which relay takes no more viewers while others can.
func (p *placement) getLoadLimit(relay *membership.Member) int {
	viewerCount, capacity := p.view.viewerCount, p.view.capacity
	if p.origin != 0 {
		if origin := p.view.findRelay(p.origin); origin != nil {
			viewerCount, capacity = viewerCount-origin.ViewerCount, capacity-origin.Capacity
		}
	}
	share := float64(viewerCount) * float64(relay.Capacity) / float64(max(1, capacity))
	slack := minLoadSlack
	if p.isConcentrated {
		slack = homeSlack
	} else if len(p.view.relays) <= smallRegionSize {
		slack = getBurstSize(relay)
	}
	return min(relay.Capacity, max(int(share*maxLoadRatio), int(share)+slack))
}

func getBurstSize(relay *membership.Member) int {
	return max(minBurstSize, relay.Capacity/burstDivisor)
}

func (p *placement) isBelowLimit(relay *membership.Member) bool {
	return relay.ViewerCount < p.getLoadLimit(relay)
}

// pickRedirect returns the relay to which self sends a new viewer, or nil.
func (p *placement) pickRedirect() *membership.Member {
	self := p.view.findRelay(p.self)
	canAdmit := self != nil && p.self != p.origin && p.viewerCount < self.Capacity
	if canAdmit && p.getComparableCount(self) < p.getLoadLimit(self) {
		if !p.isConcentrated || p.hash.findRank(p.rankHomes(homeCount), p.self) < homeCount {
			return nil
		}
	}
	targets := p.pickTargets(2)
	if len(targets) == 0 || (canAdmit && (targets[0].ID == p.origin || !p.isBelowLimit(targets[0]))) {
		return nil
	}
	return targets[0]
}

// getComparableCount returns the count of self without its latest burst. The load limit comes from stale
// counts, so by its present count every relay would seem overloaded during a storm. A small show's
// burst is not discounted, because no other relay shares it.
func (p *placement) getComparableCount(self *membership.Member) int {
	if p.isConcentrated {
		return p.viewerCount
	}
	return min(p.viewerCount, max(p.earlierViewerCount, p.viewerCount-getBurstSize(self)))
}

// rankHomes returns the highest-ranked other relays that are below their load limit.
func (p *placement) rankHomes(count int) []*membership.Member {
	return p.hash.rankMembers(p.view.snapshot.Members, count, func(member *membership.Member) bool {
		return isServingRelay(member) && member.ID != p.self && member.ID != p.origin && p.isBelowLimit(member)
	})
}

// pickTargets returns up to count relays for a new viewer. For a spread show, the first is the less
// loaded of two random ones: picking the least loaded of all would send a whole crowd to one relay.
func (p *placement) pickTargets(count int) []*membership.Member {
	picked := p.pickRelays(count)
	if !p.isConcentrated && len(picked) > 1 && picked[1].ID != p.origin &&
		picked[1].ViewerCount*picked[0].Capacity < picked[0].ViewerCount*picked[1].Capacity {
		picked[0], picked[1] = picked[1], picked[0]
	}
	return picked
}

// pickRelays returns up to count other relays with room: first a small show's homes, then relays drawn
// in proportion to their spare capacity, then the origin.
func (p *placement) pickRelays(count int) []*membership.Member {
	var picked []*membership.Member
	if p.isConcentrated && count > 0 {
		picked = p.rankHomes(count)
		if len(picked) >= homeCount {
			first := p.random.Uint64() % homeCount
			picked[0], picked[first] = picked[first], picked[0]
		}
	}
	picked = slices.Grow(picked, count-len(picked))
	for len(picked) < count {
		relay := p.drawRelay(picked)
		if relay == nil {
			if origin := p.view.findRelay(p.origin); origin != nil && p.origin != p.self && hasRoom(origin) {
				picked = append(picked, origin)
			}
			break
		}
		picked = append(picked, relay)
	}
	return picked
}

// drawRelay returns a relay with room that is not self, the origin or in excluded, or nil.
func (p *placement) drawRelay(excluded []*membership.Member) *membership.Member {
	relays := p.view.relays
	if len(relays) == 0 {
		return nil
	}
	totalRoom := max(1, p.view.cumulativeRoom[len(relays)-1])
	// Scanning alone would give an excluded relay's whole weight to its neighbour, so draws come first.
	const drawCount = 8
	index := 0
	for attempt := range drawCount + len(relays) {
		if index++; attempt < drawCount {
			index, _ = slices.BinarySearch(p.view.cumulativeRoom, 1+int(p.random.Uint64()%uint64(totalRoom)))
		}
		relay := relays[index%len(relays)]
		if hasRoom(relay) && relay.ID != p.self && relay.ID != p.origin && !slices.Contains(excluded, relay) {
			return relay
		}
	}
	return nil
}
