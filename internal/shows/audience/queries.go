package audience

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/liverelay/liverelay/internal/cluster/membership"
)

// RegionCount is the part of one region in a count.
type RegionCount struct {
	ViewerCount int `json:"viewer_count"`
	// IsComplete is false if a relay or a region did not answer.
	IsComplete bool `json:"is_complete"`
	// Unreachable names the relays that did not answer, or a region's peers if none did.
	Unreachable []Failure `json:"unreachable,omitempty"`
}

// findBestPeer returns that of region's peers or collectors at addresses which misses the fewest relays, or one without
// counts. It requires mutex.
func (c *Collector) findBestPeer(region string, addresses []string) *source {
	var best *source
	var errs []error
	for _, address := range addresses {
		switch s := cmp.Or(c.sources[sourceID{region: region, address: address}], &source{err: errNoAnswer}); {
		case s.err != nil:
			errs = append(errs, s.err)
		case best == nil || rankPeer(s) < rankPeer(best):
			best = s
		}
	}
	if best == nil {
		err := errors.Join(errors.New("no node that collects the region's counts answers"), errors.Join(errs...))
		failure := Failure{Node: strings.Join(addresses, ", "), Message: err.Error(), IsReporterCutOff: region == c.options.Region}
		return &source{missing: []Failure{failure}}
	}
	return best
}

// rankPeer puts a peer that is cut off last, because it may not know how many relays it misses.
func rankPeer(s *source) int {
	if len(s.missing) > 0 && s.missing[0].IsReporterCutOff {
		return 1<<20 + len(s.missing)
	}
	return len(s.missing)
}

// CountViewers returns the count of show in each region.
func (c *Collector) CountViewers(ctx context.Context, show string) map[string]RegionCount {
	c.waitForSources(ctx, demandGlobal)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	ownCounts, missing, _ := c.findOwnRegion()
	counts := map[string]RegionCount{c.options.Region: {ownCounts[show], len(missing) == 0, missing}}
	for region, addresses := range c.options.PeerRegions {
		peer := c.findBestPeer(region, addresses)
		counts[region] = RegionCount{peer.counts[show], len(peer.missing) == 0, peer.missing}
	}
	return counts
}

// ListCounts returns the count of each show with viewers: in this region, or if isGlobal in all.
func (c *Collector) ListCounts(ctx context.Context, isGlobal bool) (counts map[string]int, missing []Failure) {
	kind := demandRegion
	if isGlobal {
		kind = demandGlobal
	}
	c.waitForSources(ctx, kind)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	ownCounts, ownMissing, _ := c.findOwnRegion()
	counts, missing = make(map[string]int, len(ownCounts)), slices.Clone(ownMissing)
	maps.Copy(counts, ownCounts)
	for region, addresses := range c.options.PeerRegions {
		if !isGlobal {
			break
		}
		peer := c.findBestPeer(region, addresses)
		for show, count := range peer.counts {
			counts[show] += count
		}
		missing = append(missing, peer.missing...)
	}
	return counts, missing
}

// Roster is what a query of the region's nodes needs.
type Roster struct {
	// Members are those of gossip, and the other relays and gateways that answer.
	Members []membership.Member
	// Missing are the relays outside Members that may have viewers.
	Missing []Failure
	// Down are the relays and gateways outside Members that gossip or the registry has lost.
	Down []membership.Departure
}

// FindMember returns the member of gossip with name. Unlike GetRoster, it opens no stream.
func (c *Collector) FindMember(name string) (member membership.Member, found bool) {
	members := c.options.GetMembers()
	if index := slices.IndexFunc(members, func(member membership.Member) bool { return member.Name == name }); index >= 0 {
		return members[index], true
	}
	return member, false
}

// GetRoster returns the nodes of this region.
func (c *Collector) GetRoster(ctx context.Context) (result Roster) {
	c.waitForSources(ctx, demandRegion)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, missing, nodes := c.findOwnRegion()
	isMember := map[string]bool{}
	result.Members = slices.Clone(c.options.GetMembers())
	for _, member := range result.Members {
		isMember[member.Name] = true
	}
	for _, node := range nodes.Members {
		if !isMember[node.Name] {
			result.Members = append(result.Members, membership.Member{Name: node.Name, Role: node.Role, NodeAddress: node.Address})
			isMember[node.Name] = true
		}
	}
	for _, departure := range slices.Concat(c.options.ListDepartures(), nodes.Down) {
		if !isMember[departure.Name] && !slices.ContainsFunc(result.Down, func(other membership.Departure) bool { return other.Name == departure.Name }) {
			result.Down = append(result.Down, departure)
		}
	}
	result.Missing = slices.DeleteFunc(slices.Clone(missing), func(failure Failure) bool { return isMember[failure.Node] })
	return result
}
