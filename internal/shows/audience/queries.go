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

// findBestPeer returns the peer of region that misses the fewest relays, or one without counts. It requires mutex.
func (c *Collector) findBestPeer(region string) *source {
	var best *source
	var errs []error
	for _, address := range c.options.PeerRegions[region] {
		switch s := cmp.Or(c.sources[sourceID{region: region, address: address}], &source{err: errNoAnswer}); {
		case s.err != nil:
			errs = append(errs, s.err)
		case best == nil || rankPeer(s) < rankPeer(best):
			best = s
		}
	}
	if best == nil {
		err := errors.Join(errors.New("no peer of the region answers"), errors.Join(errs...))
		return &source{missing: []Failure{{Node: strings.Join(c.options.PeerRegions[region], ", "), Message: err.Error()}}}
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

func (c *Collector) hasCompletePeer(region string) bool {
	return len(c.findBestPeer(region).missing) == 0
}

// CountViewers returns the count of show in each region.
func (c *Collector) CountViewers(ctx context.Context, show string) map[string]RegionCount {
	c.waitForSources(ctx, true)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	missing := c.listMissingRelays()
	counts := map[string]RegionCount{c.options.Region: {c.totals[show], len(missing) == 0, missing}}
	for region := range c.options.PeerRegions {
		peer := c.findBestPeer(region)
		counts[region] = RegionCount{peer.counts[show], len(peer.missing) == 0, peer.missing}
	}
	return counts
}

// ListCounts returns the count of each show with viewers: in this region, or if isGlobal in all.
func (c *Collector) ListCounts(ctx context.Context, isGlobal bool) (counts map[string]int, missing []Failure) {
	c.waitForSources(ctx, isGlobal)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	counts, missing = maps.Clone(c.totals), c.listMissingRelays()
	for region := range c.options.PeerRegions {
		if !isGlobal {
			break
		}
		peer := c.findBestPeer(region)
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

// GetRoster returns the nodes of this region.
func (c *Collector) GetRoster(ctx context.Context) (result Roster) {
	c.waitForSources(ctx, false)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isMember, departures := map[string]bool{}, c.options.ListDepartures()
	for id, node := range cmp.Or(c.roster, &roster{}).nodes {
		switch {
		case node.role == membership.RoleStore:
		case node.isMember || c.sources[id].err == nil:
			result.Members = append(result.Members, membership.Member{Name: id.name, Role: node.role, NodeAddress: id.address})
			isMember[id.name] = true
		case !node.lossTime.IsZero():
			departures = append(departures, membership.Departure{Name: id.name, Role: node.role, Time: node.lossTime})
		}
	}
	for _, departure := range departures {
		if !isMember[departure.Name] && !slices.ContainsFunc(result.Down, func(other membership.Departure) bool { return other.Name == departure.Name }) {
			result.Down = append(result.Down, departure)
		}
	}
	result.Missing = slices.DeleteFunc(c.listMissingRelays(), func(failure Failure) bool { return isMember[failure.Node] })
	return result
}
