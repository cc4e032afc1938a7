package cascade

import (
	"net/netip"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
	"github.com/liverelay/liverelay/internal/cluster/route"
)

const (
	// DefaultFanOut reaches 420 relays in 2 hops in the origin's region, and 842 in 3 hops elsewhere.
	DefaultFanOut = 20
	// remoteRootCount is the number of copies of a large show that enter a region.
	remoteRootCount = 2
	// fallbackRankCount is how many of a region's highest ranks that are no suspects are candidates of every relay.
	fallbackRankCount = 4
	// originFallbackDelay is the silence after which a relay in those ranks that is not a root pulls
	// from another region. It exceeds one repair on the backbone, so that loss adds no copies.
	originFallbackDelay = 700 * time.Millisecond
	// lastResortDelay is the same for all other relays. They would overload the origin's child limit,
	// so they first give gossip time to remove the dead.
	lastResortDelay = 8 * time.Second
	// otherRootDelay is the silence after which the first root pulls from the second. A retry and third regions come
	// before, because silence more often means that the whole backbone path is cut.
	otherRootDelay = 2 * subscriptionRetryInterval
)

// treeKind is the shape of a show's tree in one region.
type treeKind uint32

const (
	// treeSmall has one root, from which all other relays pull directly. So it uses no relay that has no viewers, but the root.
	treeSmall treeKind = iota
	// treeRedundant is treeSmall with a second root, for viewers whose deadline leaves no time to cross the backbone.
	treeRedundant
	// treeLarge has two roots, and at most fanOut children below each relay.
	treeLarge
)

// candidate is a relay from which a feed may be pulled.
type candidate struct {
	Node    route.NodeID   `json:"node"`
	Name    string         `json:"name"`
	Address netip.AddrPort `json:"address"`
	zone    string
	// Transit selects the relay's transit feed, which pulls straight from the origin.
	Transit bool `json:"transit,omitempty"`
	// minSilence is how long the feed must have had no frame before this candidate is tried.
	minSilence time.Duration
	// isOnlyParent marks the origin in the list of a relay that ranks highest in its region.
	isOnlyParent bool
	// isShortcut marks a parent that treeLarge would not have. It takes few such children, so that a show which all relays
	// need at once still has room for its tree.
	isShortcut bool
}

// candidateList has each relay once.
type candidateList []candidate

func (l *candidateList) add(added candidate) {
	if !slices.ContainsFunc(*l, func(other candidate) bool { return other.Node == added.Node }) {
		*l = append(*l, added)
	}
}

// treePosition is the position of self in the tree of a route, as self sees it.
type treePosition struct {
	route *route.Route
	self  route.NodeID
	zone  string
	// isLeaf means that self is in no other relay's ranking, so at the rank of its score it would be a further root.
	isLeaf   bool
	members  []membership.Member
	suspects *suspicionTimes
	fanOut   int
	kind     treeKind
}

// listCandidates returns the parents of self in order of preference: those in the tree, then the region's highest ranks,
// then the origin.
func (p *treePosition) listCandidates() (candidates candidateList) {
	source := p.route.Origin
	isOriginRegion := p.self.Region == source.Region
	hash, zoneCount := rendezvous.HashShow(p.route.Show), membership.CountZones(p.members)
	isRanked := func(member *membership.Member) bool {
		return member.IsServingRelay() && identifyRelay(member) != source.NodeID
	}
	ownScore := hash.Score(p.self.Relay)
	higher := hash.RankAcrossZones(p.members, rendezvous.AllRanks, zoneCount, func(member *membership.Member) bool {
		return (p.isLeaf || hash.Score(member.ID) > ownScore) && isRanked(member)
	})

	originCandidate := candidate{Node: source.NodeID, Name: source.Name, Address: source.BackboneAddress, zone: source.Zone}
	originCandidate.isOnlyParent = len(higher) == 0
	if isOriginRegion {
		originCandidate.Address = source.MediaAddress
	}
	candidates = p.selectLevels(higher, zoneCount).listParents(p, originCandidate)
	answeringCount := 0
	for _, member := range higher {
		if answeringCount < fallbackRankCount && !p.suspects.contains(member.ID) {
			answeringCount++
			candidates.add(makeLocalCandidate(member))
		}
	}
	if answeringCount == fallbackRankCount && !p.isLeaf {
		originCandidate.minSilence = lastResortDelay
	} else if answeringCount > 0 && !isOriginRegion {
		originCandidate.minSilence = originFallbackDelay
	}
	candidates.add(originCandidate)
	if len(higher) == 0 && !isOriginRegion {
		// The second root's own feed may come from this relay, but its transit feed never does.
		for _, member := range hash.RankAcrossZones(p.members, remoteRootCount, zoneCount, isRanked) {
			if member.ID != p.self.Relay {
				otherRoot := makeLocalCandidate(member)
				otherRoot.Transit, otherRoot.minSilence = true, otherRootDelay
				return append(candidates, otherRoot)
			}
		}
	}
	return candidates
}

// treeLevels is the part of a tree that has self. Its relays, by descending score, fill the levels, and each level is
// fanOut times as wide as the one before.
type treeLevels struct {
	// higher holds its relays above self.
	higher []*membership.Member
	// firstLevelSize is how many relays pull from outside.
	firstLevelSize int
	// isBelowOrigin means that the origin is as near as any of its relays.
	isBelowOrigin bool
	// otherHeads holds the higher heads of other zones if the first level is the head of this zone.
	otherHeads []*membership.Member
}

// selectLevels takes all relays above self, in the order of RankAcrossZones.
//
// The highest relay of each zone is its head. The heads form one tree, so a region's roots are in different zones. The
// other relays form a tree below their head, or below the origin in that one's zone. So one copy enters a zone.
func (p *treePosition) selectLevels(higher []*membership.Member, zoneCount int) treeLevels {
	levels := treeLevels{higher: higher, firstLevelSize: remoteRootCount, isBelowOrigin: p.self.Region == p.route.Origin.Region}
	if zoneCount > 1 {
		heads := higher[:membership.SpreadZones(higher)]
		isInZone := func(member *membership.Member) bool { return member.Zone == p.zone }
		levels.higher = slices.DeleteFunc(slices.Clone(higher), func(member *membership.Member) bool { return !isInZone(member) })
		if len(levels.higher) == 0 {
			levels.higher = heads
		} else if !levels.isBelowOrigin || p.zone != p.route.Origin.Zone {
			return treeLevels{higher: levels.higher, firstLevelSize: 1, otherHeads: slices.DeleteFunc(slices.Clone(heads), isInZone)}
		}
	}
	if rank := len(levels.higher); levels.isBelowOrigin {
		levels.firstLevelSize = p.fanOut
	} else if rank > 0 && (p.isLeaf || p.kind == treeSmall) {
		levels.firstLevelSize = min(remoteRootCount, rank)
	}
	return levels
}

// listParents returns the parent in the tree, and another relay of the parent's level, below another root. A small show
// has the top of the tree before them.
func (l treeLevels) listParents(p *treePosition, originCandidate candidate) (parents candidateList) {
	rank := len(l.higher)
	if rank < l.firstLevelSize {
		return candidateList{originCandidate}
	}
	first, second := findTreeParents(rank, l.firstLevelSize, p.fanOut)
	if p.kind != treeLarge && (l.isBelowOrigin || first != 0) {
		shortcut := originCandidate
		if !l.isBelowOrigin {
			shortcut = makeLocalCandidate(l.higher[0])
		}
		shortcut.isShortcut = rank >= fallbackRankCount
		parents.add(shortcut)
	}
	parents.add(makeLocalCandidate(l.higher[first]))
	if first == second && len(l.otherHeads) > 0 {
		parents.add(makeLocalCandidate(l.otherHeads[rank%len(l.otherHeads)]))
	}
	parents.add(makeLocalCandidate(l.higher[second]))
	return parents
}

// findTreeParents returns the ranks of two parents in the level above that of rank. The first level has levelSize relays.
func findTreeParents(rank, levelSize, fanOut int) (first, second int) {
	levelStart := 0
	for rank >= levelStart+levelSize+levelSize*fanOut {
		levelStart, levelSize = levelStart+levelSize, levelSize*fanOut
	}
	offset := rank - levelStart - levelSize
	// An odd distance selects another root, and differs between siblings, so that they spread out.
	return levelStart + offset%levelSize, levelStart + (offset+1+2*(offset/levelSize))%levelSize
}

// mayFeed is the loop-freedom rule for a parent and a child that hold the same route.
func mayFeed(source *route.Route, parent, child route.NodeID) bool {
	switch {
	case child == source.Origin.NodeID:
		return false
	case parent == source.Origin.NodeID:
		return true
	case parent.Region != child.Region:
		return parent.Region == source.Origin.Region
	}
	hash := rendezvous.HashShow(source.Show)
	return hash.Score(parent.Relay) > hash.Score(child.Relay)
}

func makeCandidate(member *membership.Member, address netip.AddrPort) candidate {
	return candidate{Node: identifyRelay(member), Name: member.Name, Address: address, zone: member.Zone}
}

func makeLocalCandidate(member *membership.Member) candidate {
	return makeCandidate(member, member.PickInternalAddress())
}

func identifyRelay(member *membership.Member) route.NodeID {
	return route.NodeID{Region: member.Region, Relay: member.ID}
}
