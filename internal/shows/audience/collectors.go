package audience

import (
	"cmp"
	"slices"
	"strings"

	"github.com/liverelay/liverelay/internal/cluster/membership"
)

// collectorCount is how many nodes of a region follow all its nodes on behalf of the others. Any two may fail.
const collectorCount = 3

// selectCollectors returns the node RPC addresses of the region's collectors, or nil if the node selfName is one. They
// are the first gateways by name, and then other nodes, in different zones if possible.
func selectCollectors(members []membership.Member, selfName string) (addresses []string) {
	rankRole := func(member *membership.Member) int {
		if member.Role == membership.RoleGateway {
			return 0
		}
		return 1
	}
	candidates := make([]*membership.Member, len(members))
	for index := range members {
		candidates[index] = &members[index]
	}
	for zoneCounts := map[string]int{}; len(addresses) < collectorCount && len(candidates) > 0; {
		next := slices.MinFunc(candidates, func(a, b *membership.Member) int {
			return cmp.Or(rankRole(a)-rankRole(b), zoneCounts[a.Zone]-zoneCounts[b.Zone], strings.Compare(a.Name, b.Name))
		})
		if next.Name == selfName {
			return nil
		}
		addresses = append(addresses, next.NodeAddress)
		zoneCounts[next.Zone]++
		candidates = slices.DeleteFunc(candidates, func(member *membership.Member) bool { return member == next })
	}
	return addresses
}

// findOwnRegion returns the counts and the nodes of this node's region. The caller must not modify them. It requires mutex.
func (c *Collector) findOwnRegion() (counts map[string]int, missing []Failure, nodes *nodeReport) {
	if c.roster == nil || c.roster.collectors == nil {
		own := c.summarizeRegion()
		return c.totals, own.missing, own.nodes
	}
	best := c.findBestPeer(c.options.Region, c.roster.collectors)
	nodes = cmp.Or(best.nodes, &nodeReport{})
	isKnown := map[string]bool{}
	for _, node := range nodes.Members {
		isKnown[node.Name] = true
	}
	for _, departure := range nodes.Down {
		isKnown[departure.Name] = true
	}
	// This node's gossip may be ahead of the collector's.
	missing = slices.Clone(best.missing)
	for _, member := range c.options.GetMembers() {
		if member.Role == membership.RoleRelay && !member.Draining && !isKnown[member.Name] {
			missing = append(missing, Failure{Node: member.Name, Message: "no collector has reported the relay's counts"})
		}
	}
	return best.counts, missing, nodes
}
