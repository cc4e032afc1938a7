package audience

import (
	"cmp"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/shows/state"
)

// reconnectionTimeout is how much later than a gateway or a store a relay may answer when a partition ends.
const reconnectionTimeout = 5 * time.Second

// roster lists the nodes that the region has, or has lost within an hour. The registry's list outlasts every restart,
// and gossip adds the nodes that have come or gone without a quorum.
type roster struct {
	// collectors holds the addresses of the nodes whose sums this node follows. If it is nil, it follows all nodes.
	// A roster stays of one kind, and only the second uses the other fields.
	collectors []string
	// startDeadline is zero once the first call to the registry has a result.
	startDeadline time.Time
	hasRegistered bool
	registered    []state.Node
	memberCount   int
	nodes         map[sourceID]rosterNode
	// partitionTime is when listMissingRelays last saw the signs of a partition.
	partitionTime time.Time
}

type rosterNode struct {
	role     membership.Role
	isMember bool
	// lossTime is zero while gossip or the registry takes the node to be running.
	lossTime time.Time
}

func (r *roster) isOutdated(members []membership.Member) bool {
	return r.collectors == nil && (len(members) != r.memberCount || slices.ContainsFunc(members, func(member membership.Member) bool {
		return !r.nodes[sourceID{name: member.Name, address: member.NodeAddress}].isMember
	}))
}

func (r *roster) updateNodes(members []membership.Member, departures []membership.Departure, storeAddresses []string) {
	r.nodes, r.memberCount = map[sourceID]rosterNode{}, len(members)
	isListed := map[string]bool{} // The first address of a name counts.
	addNode := func(name, address string, node rosterNode) {
		if !isListed[name] {
			r.nodes[sourceID{name: name, address: address}], isListed[name] = node, name != ""
		}
	}
	for _, address := range storeAddresses {
		addNode("", address, rosterNode{role: membership.RoleStore, isMember: true})
	}
	for _, member := range members {
		addNode(member.Name, member.NodeAddress, rosterNode{role: member.Role, isMember: true})
	}
	for _, departure := range departures {
		isListed[departure.Name] = isListed[departure.Name] || departure.HasStopped
	}
	for _, node := range r.registered {
		if node.LossTime == 0 {
			addNode(node.Name, node.Address, rosterNode{role: membership.Role(node.Role)})
		}
	}
	for _, node := range r.registered {
		addNode(node.Name, node.Address, rosterNode{role: membership.Role(node.Role), lossTime: time.UnixMicro(node.LossTime)})
	}
	for _, departure := range departures {
		addNode(departure.Name, departure.NodeAddress, rosterNode{role: departure.Role, lossTime: departure.Time})
	}
}

// listMissingRelays returns the relays that do not answer, but may have viewers. A lost relay counts as dead, unless a
// gateway or a store is silent too, or a node outside the gossip answers. It requires mutex.
func (c *Collector) listMissingRelays() (missing []Failure) {
	r, answerCount, isStarting := c.roster, 0, false
	if r == nil || r.collectors != nil {
		return []Failure{{Node: c.options.Region, Message: "the node has stopped collecting counts"}}
	}
	for id, node := range r.nodes {
		s := c.sources[id]
		if s.err == nil {
			answerCount++
		}
		isSilent := s.err != nil && node.role != membership.RoleRelay
		if isSilent && time.Now().Before(s.startDeadline) {
			isStarting = true
		} else if isSilent || s.err == nil && !node.lossTime.IsZero() {
			r.partitionTime = time.Now()
		}
	}
	for id, node := range r.nodes {
		switch err := c.sources[id].err; {
		case err == nil || node.role != membership.RoleRelay:
		case node.lossTime.IsZero():
			missing = append(missing, Failure{Node: id.name, Message: err.Error()})
		case isStarting || time.Since(r.partitionTime) < reconnectionTimeout:
			missing = append(missing, Failure{Node: id.name, Message: "the relay is down, or cut off together with a gateway or a store"})
		}
	}
	if !r.hasRegistered {
		missing = append(missing, Failure{Node: "shows.voters", Message: "no voter has listed the region's relays"})
	}
	for index := range missing {
		missing[index].IsReporterCutOff = 2*answerCount <= len(r.nodes)
	}
	slices.SortFunc(missing, func(a, b Failure) int { return cmp.Compare(a.Node, b.Node) })
	return missing
}
