package cascade

import (
	"net/netip"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
)

const (
	// DefaultFanOut reaches 420 relays in 2 hops in the origin's region, and 842 in 3 hops elsewhere.
	DefaultFanOut = 20
	// remoteRootCount is the number of copies of a show that enter a region.
	remoteRootCount = 2
	// fallbackRankCount is how many of a region's highest ranks are candidates of every relay.
	fallbackRankCount = 4
	// originFallbackDelay is the silence after which a relay in those ranks that is not a root pulls
	// from another region. It exceeds one repair on the backbone, so that loss adds no copies.
	originFallbackDelay = 700 * time.Millisecond
	// lastResortDelay is the same for all other relays. They would overload the origin's child limit,
	// so they first give gossip time to remove the dead.
	lastResortDelay = 8 * time.Second
)

// candidate is a relay from which a feed may be pulled.
type candidate struct {
	Node    nodeID         `json:"node"`
	Name    string         `json:"name"`
	Address netip.AddrPort `json:"address"`
	// Transit selects the relay's transit feed, which pulls straight from the origin.
	Transit bool `json:"transit,omitempty"`
	// minSilence is how long the feed must have had no frame before this candidate is tried.
	minSilence time.Duration
}

// listCandidates returns the parents of self in order of preference.
//
// The region's relays, by descending score, fill the levels of a tree, and each level is fanOut times
// as wide as the one before. The first candidate is the parent in that tree. The second is another
// relay of the parent's level, below another root. The region's highest ranks and the origin follow.
func listCandidates(record *originRecord, self nodeID, members []membership.Member, fanOut int) []candidate {
	isOriginRegion := self.Region == record.Origin.Region
	origin := candidate{Node: record.Origin, Name: record.OriginName, Address: record.BackboneAddress}
	levelSize := remoteRootCount
	if isOriginRegion {
		origin.Address, levelSize = record.MediaAddress, fanOut
	}
	hash := hashShow(record.Show)
	ranked := hash.rankMembers(members, allRanks, func(member *membership.Member) bool {
		return isServingRelay(member) && (nodeID{self.Region, member.ID}) != record.Origin
	})
	rank := hash.findRank(ranked, self.Relay)

	var candidates []candidate
	addCandidate := func(added candidate) {
		if !slices.ContainsFunc(candidates, func(other candidate) bool { return other.Node == added.Node }) {
			candidates = append(candidates, added)
		}
	}
	addRank := func(parentRank int) {
		member := ranked[parentRank]
		addCandidate(candidate{Node: nodeID{self.Region, member.ID}, Name: member.Name, Address: getInternalAddress(member)})
	}
	if rank < levelSize {
		addCandidate(origin)
	} else {
		levelStart := 0
		for rank >= levelStart+levelSize+levelSize*fanOut {
			levelStart, levelSize = levelStart+levelSize, levelSize*fanOut
		}
		offset := rank - levelStart - levelSize
		addRank(levelStart + offset%levelSize)
		// An odd distance selects another root, and differs between siblings, so that they spread out.
		addRank(levelStart + (offset+1+2*(offset/levelSize))%levelSize)
	}
	for parentRank := range min(rank, fallbackRankCount) {
		addRank(parentRank)
	}
	if rank >= fallbackRankCount {
		origin.minSilence = lastResortDelay
	} else if !isOriginRegion {
		origin.minSilence = originFallbackDelay
	}
	addCandidate(origin)
	return candidates
}

// mayFeed is the loop-freedom rule for a parent and a child that hold the same record.
func mayFeed(record *originRecord, parent, child nodeID) bool {
	switch {
	case child == record.Origin:
		return false
	case parent == record.Origin:
		return true
	case parent.Region != child.Region:
		return parent.Region == record.Origin.Region
	}
	hash := hashShow(record.Show)
	return hash.getScore(parent.Relay) > hash.getScore(child.Relay)
}
