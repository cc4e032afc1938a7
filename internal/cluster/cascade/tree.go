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

// treePosition is the place of self in the tree of a route, as self sees it.
type treePosition struct {
	route *route.Route
	self  route.NodeID
	// isLeaf means that self is in no other relay's ranking, so at the rank of its score it would be a further root.
	isLeaf   bool
	members  []membership.Member
	suspects *suspicionTimes
	fanOut   int
	kind     treeKind
}

// listCandidates returns the parents of self in order of preference.
//
// The region's relays, by descending score, fill the levels of a tree, and each level is fanOut times
// as wide as the one before. The first candidate is the parent in that tree. The second is another
// relay of the parent's level, below another root. The region's highest ranks and the origin follow.
// A small show has its root, or the origin in that one's region, before all of them.
func (p *treePosition) listCandidates() (candidates []candidate) {
	source := p.route.Origin
	isOriginRegion := p.self.Region == source.Region
	hash := rendezvous.HashShow(p.route.Show)
	isRanked := func(member *membership.Member) bool {
		return member.IsServingRelay() && identifyRelay(member) != source.NodeID
	}
	ownScore := hash.Score(p.self.Relay)
	higher := hash.RankMembers(p.members, rendezvous.AllRanks, func(member *membership.Member) bool {
		return (p.isLeaf || hash.Score(member.ID) > ownScore) && isRanked(member)
	})
	rank := len(higher)

	originCandidate := candidate{Node: source.NodeID, Name: source.Name, Address: source.BackboneAddress, isOnlyParent: rank == 0}
	levelSize := remoteRootCount
	if isOriginRegion {
		originCandidate.Address, levelSize = source.MediaAddress, p.fanOut
	} else if rank > 0 && (p.isLeaf || p.kind == treeSmall) {
		levelSize = min(levelSize, rank)
	}
	addCandidate := func(added candidate) {
		if !slices.ContainsFunc(candidates, func(other candidate) bool { return other.Node == added.Node }) {
			candidates = append(candidates, added)
		}
	}
	makeLocalCandidate := func(member *membership.Member) candidate { return makeCandidate(member, member.PickInternalAddress()) }
	if rank < levelSize {
		addCandidate(originCandidate)
	} else {
		first, second := findTreeParents(rank, levelSize, p.fanOut)
		if p.kind != treeLarge && (isOriginRegion || first != 0) {
			shortcut := originCandidate
			if !isOriginRegion {
				shortcut = makeLocalCandidate(higher[0])
			}
			shortcut.isShortcut = rank >= fallbackRankCount
			addCandidate(shortcut)
		}
		addCandidate(makeLocalCandidate(higher[first]))
		addCandidate(makeLocalCandidate(higher[second]))
	}
	answeringCount := 0
	for _, member := range higher {
		if answeringCount < fallbackRankCount && !p.suspects.contains(member.ID) {
			answeringCount++
			addCandidate(makeLocalCandidate(member))
		}
	}
	if answeringCount == fallbackRankCount && !p.isLeaf {
		originCandidate.minSilence = lastResortDelay
	} else if answeringCount > 0 && !isOriginRegion {
		originCandidate.minSilence = originFallbackDelay
	}
	addCandidate(originCandidate)
	if rank == 0 && !isOriginRegion {
		// The second root's own feed may come from this relay, but its transit feed never does.
		for _, member := range hash.RankMembers(p.members, remoteRootCount, isRanked) {
			if member.ID != p.self.Relay {
				otherRoot := makeLocalCandidate(member)
				otherRoot.Transit, otherRoot.minSilence = true, otherRootDelay
				return append(candidates, otherRoot)
			}
		}
	}
	return candidates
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
	return candidate{Node: identifyRelay(member), Name: member.Name, Address: address}
}

func identifyRelay(member *membership.Member) route.NodeID {
	return route.NodeID{Region: member.Region, Relay: member.ID}
}
