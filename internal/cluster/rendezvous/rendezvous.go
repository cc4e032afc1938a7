// Package rendezvous ranks a region's relays for a show, identically on every node.
package rendezvous

import (
	"cmp"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
)

// ShowHash is the rendezvous hashing key of a show.
type ShowHash uint64

func HashShow(show string) ShowHash { return ShowHash(xxhash.Sum64String(show)) }

// Score is the SplitMix64 finalizer. It is a bijection, so two relays never have equal scores.
func (h ShowHash) Score(id ids.RelayID) uint64 {
	score := uint64(h) ^ uint64(id)
	score = (score ^ score>>30) * 0xbf58476d1ce4e5b9
	score = (score ^ score>>27) * 0x94d049bb133111eb
	return score ^ score>>31
}

// AllRanks is the limit for which RankMembers returns every match.
const AllRanks = math.MaxInt

// RankMembers returns the matching members with the highest scores, highest first.
func (h ShowHash) RankMembers(
	members []membership.Member, limit int, matches func(*membership.Member) bool,
) []*membership.Member {
	ranked := make([]*membership.Member, 0, min(limit, len(members))+1)
	var lowestScore uint64
	for index := range members {
		member := &members[index]
		score := h.Score(member.ID)
		if score < lowestScore || !matches(member) {
			continue
		}
		ranked = slices.Insert(ranked, h.FindRank(ranked, member.ID), member)
		if len(ranked) >= limit {
			ranked = ranked[:limit]
			lowestScore = h.Score(ranked[limit-1].ID)
		}
	}
	return ranked
}

// FindRank returns how many of ranked have a higher score than id.
func (h ShowHash) FindRank(ranked []*membership.Member, id ids.RelayID) int {
	rank, _ := slices.BinarySearchFunc(ranked, h.Score(id), func(member *membership.Member, score uint64) int {
		return cmp.Compare(score, h.Score(member.ID))
	})
	return rank
}

// RankAcrossZones is RankMembers with the highest member of each zone before all others. zoneCount is that of
// membership.CountZones, and 1 ignores the zones.
func (h ShowHash) RankAcrossZones(
	members []membership.Member, limit, zoneCount int, matches func(*membership.Member) bool,
) []*membership.Member {
	ranked := h.RankMembers(members, limit, matches)
	if zoneCount == 1 {
		return ranked
	}
	for membership.SpreadZones(ranked) < min(limit, zoneCount) {
		next := h.RankMembers(members, 1, func(member *membership.Member) bool {
			return !membership.ContainsZone(ranked, member.Zone) && matches(member)
		})
		if len(next) == 0 {
			break
		}
		ranked = append(ranked, next[0])
	}
	return ranked[:min(limit, len(ranked))]
}
