package audience

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/liverelay/liverelay/internal/cluster/membership"
)

// summary is what a node that follows all nodes of its region knows of them. It is immutable.
type summary struct {
	missing []Failure
	// nodes keeps its address from one summary to the next while its content is the same.
	nodes *nodeReport
}

// nodeReport lists a region's relays and gateways by name.
type nodeReport struct {
	// Members are those of gossip, and the others that answer.
	Members []reportedMember `json:"members"`
	// Down are those that gossip or the registry has lost. One may be listed twice, or also in Members.
	Down []membership.Departure `json:"down"`
}

type reportedMember struct {
	Name    string          `json:"name"`
	Role    membership.Role `json:"role"`
	Address string          `json:"rpc"`
}

// summarizeRegion computes one summary for all followers and queries, after a source's state has changed and in each
// rosterInterval. It requires mutex.
func (c *Collector) summarizeRegion() summary {
	if c.isSummaryCurrent {
		return c.summary
	}
	nodes := &nodeReport{}
	for id, node := range cmp.Or(c.roster, &roster{}).nodes {
		switch {
		case node.role == membership.RoleStore:
		case node.isMember || c.sources[id].err == nil:
			nodes.Members = append(nodes.Members, reportedMember{id.name, node.role, id.address})
		case !node.lossTime.IsZero():
			nodes.Down = append(nodes.Down, membership.Departure{Name: id.name, Role: node.role, Time: node.lossTime})
		}
	}
	slices.SortFunc(nodes.Members, func(a, b reportedMember) int { return cmp.Compare(a.Name, b.Name) })
	slices.SortFunc(nodes.Down, func(a, b membership.Departure) int { return cmp.Compare(a.Name, b.Name) })
	nodes.Down = append(nodes.Down, c.options.ListDepartures()...)
	if !reflect.DeepEqual(nodes, c.summary.nodes) {
		c.summary.nodes = nodes
	}
	c.summary.missing, c.isSummaryCurrent = c.listMissingRelays(), true
	return c.summary
}
