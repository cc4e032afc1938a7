package cascade

import (
	"net/netip"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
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
	// otherRootDelay is the silence after which the first root pulls from the second. A retry and third regions come
	// before, because silence more often means that the whole backbone path is cut.
	otherRootDelay = 2 * subscriptionRetryInterval
)

// candidate is a relay from which a feed may be pulled.
type candidate struct {
	Node    origin.NodeID  `json:"node"`
	Name    string         `json:"name"`
	Address netip.AddrPort `json:"address"`
	// Transit selects the relay's transit feed, which pulls straight from the origin.
	Transit bool `json:"transit,omitempty"`
	// LinkVersion is that of membership.Member, for a relay of version 0.2.0 that asks for a transit parent.
	LinkVersion int `json:"link,omitempty"`
	// minSilence is how long the feed must have had no frame before this candidate is tried.
	minSilence time.Duration
	// isOnlyParent marks the origin in the list of a relay that ranks highest in its region.
	isOnlyParent bool
}

// listCandidates returns the parents of self in order of preference.
//
// The region's relays, by descending score, fill the levels of a tree, and each level is fanOut times
// as wide as the one before. The first candidate is the parent in that tree. The second is another
// relay of the parent's level, below another root. The region's highest ranks and the origin follow.
func listCandidates(record *origin.Record, self origin.NodeID, members []membership.Member, fanOut int) []candidate {
	isOriginRegion := self.Region == record.Origin.Region
	originCandidate := candidate{Node: record.Origin, Name: record.OriginName, Address: record.BackboneAddress}
	levelSize := remoteRootCount
	if isOriginRegion {
		originCandidate.Address, levelSize = record.MediaAddress, fanOut
	}
	hash := rendezvous.HashShow(record.Show)
	ranked := hash.RankMembers(members, rendezvous.AllRanks, func(member *membership.Member) bool {
		return member.IsServingRelay() && identifyRelay(member) != record.Origin
	})
	rank := hash.FindRank(ranked, self.Relay)
	// An origin-only relay is in no other relay's ranking, so at the rank of its score it would be a further root.
	isOriginOnly := slices.ContainsFunc(members, func(member membership.Member) bool {
		return member.ID == self.Relay && member.OriginOnly
	})
	if isOriginOnly {
		rank = len(ranked)
		if !isOriginRegion && rank > 0 {
			levelSize = min(levelSize, rank)
		}
	}

	var candidates []candidate
	addCandidate := func(added candidate) {
		if !slices.ContainsFunc(candidates, func(other candidate) bool { return other.Node == added.Node }) {
			candidates = append(candidates, added)
		}
	}
	addRank := func(parentRank int) {
		member := ranked[parentRank]
		addCandidate(makeCandidate(member, member.PickInternalAddress()))
	}
	originCandidate.isOnlyParent = rank == 0
	if rank < levelSize {
		addCandidate(originCandidate)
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
	if rank >= fallbackRankCount && !isOriginOnly {
		originCandidate.minSilence = lastResortDelay
	} else if !isOriginRegion {
		originCandidate.minSilence = originFallbackDelay
	}
	addCandidate(originCandidate)
	if rank == 0 && !isOriginRegion && len(ranked) > 1 {
		// The second root's own feed may come from this relay, but its transit feed never does.
		otherRoot := makeCandidate(ranked[1], ranked[1].PickInternalAddress())
		otherRoot.Transit, otherRoot.minSilence = true, otherRootDelay
		addCandidate(otherRoot)
	}
	return candidates
}

// mayFeed is the loop-freedom rule for a parent and a child that hold the same record.
func mayFeed(record *origin.Record, parent, child origin.NodeID) bool {
	switch {
	case child == record.Origin:
		return false
	case parent == record.Origin:
		return true
	case parent.Region != child.Region:
		return parent.Region == record.Origin.Region
	}
	hash := rendezvous.HashShow(record.Show)
	return hash.Score(parent.Relay) > hash.Score(child.Relay)
}

func makeCandidate(member *membership.Member, address netip.AddrPort) candidate {
	return candidate{Node: identifyRelay(member), Name: member.Name, Address: address, LinkVersion: member.LinkVersion}
}

func identifyRelay(member *membership.Member) origin.NodeID {
	return origin.NodeID{Region: member.Region, Relay: member.ID}
}
