package cascade

import (
	"cmp"
	"math"
	"net/netip"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/native/control"
)

// showHash is the rendezvous hashing key of a show.
type showHash uint64

func hashShow(show string) showHash { return showHash(xxhash.Sum64String(show)) }

// getScore is the SplitMix64 finalizer. It is a bijection, so two relays never have equal scores.
func (h showHash) getScore(id control.RelayID) uint64 {
	score := uint64(h) ^ uint64(id)
	score = (score ^ score>>30) * 0xbf58476d1ce4e5b9
	score = (score ^ score>>27) * 0x94d049bb133111eb
	return score ^ score>>31
}

// allRanks is the limit for which rankMembers returns every match.
const allRanks = math.MaxInt

// rankMembers returns the matching members with the highest scores, highest first.
func (h showHash) rankMembers(members []membership.Member, limit int, matches func(*membership.Member) bool) []*membership.Member {
	ranked := make([]*membership.Member, 0, min(limit, len(members))+1)
	var lowestScore uint64
	for index := range members {
		member := &members[index]
		score := h.getScore(member.ID)
		if score < lowestScore || !matches(member) {
			continue
		}
		ranked = slices.Insert(ranked, h.findRank(ranked, member.ID), member)
		if len(ranked) >= limit {
			ranked = ranked[:limit]
			lowestScore = h.getScore(ranked[limit-1].ID)
		}
	}
	return ranked
}

// findRank returns how many of ranked have a higher score than id.
func (h showHash) findRank(ranked []*membership.Member, id control.RelayID) int {
	rank, _ := slices.BinarySearchFunc(ranked, h.getScore(id), func(member *membership.Member, score uint64) int {
		return cmp.Compare(score, h.getScore(member.ID))
	})
	return rank
}

func isActiveRelay(member *membership.Member) bool {
	return member.Role == membership.RoleRelay && !member.Draining && !member.Isolated && len(member.MediaAddresses) > 0
}

// isServingRelay reports whether member takes viewers, and forwards shows of other origins.
func isServingRelay(member *membership.Member) bool {
	return isActiveRelay(member) && !member.OriginOnly
}

func getInternalAddress(member *membership.Member) netip.AddrPort {
	return cmp.Or(member.InternalAddress, member.MediaAddresses[0])
}

func getBackboneAddress(member *membership.Member) netip.AddrPort {
	return cmp.Or(member.BackboneAddress, member.MediaAddresses[0])
}
