package state

import (
	"cmp"
	"net"
	"slices"
)

// The registry cannot tell a dead relay from one that is cut off, and on which the show plays on. It assumes a crash if the
// relay was lost alone, and a partition if its whole region is silent, or a gateway of its failure domain.

const (
	// unreachableTimeout replaces absenceTimeout while a publisher may be on air beyond a partition.
	unreachableTimeout = 10 * minute
	// maxReturnSpread is how long the relays beyond a partition may need to report after the first of its nodes.
	maxReturnSpread = 10 * second
	// gatewayRole is the Node.Role of a gateway.
	gatewayRole = "gateway"
)

// gatewayOutage is the time for which a gateway had no session after an expiry.
type gatewayOutage struct {
	Name   string `cbor:"1,keyasint"`
	Domain string `cbor:"2,keyasint"`
	// StartTime is that of the last heartbeat. EndTime is never while the outage lasts.
	StartTime int64 `cbor:"3,keyasint"`
	EndTime   int64 `cbor:"4,keyasint"`
}

// getFailureDomain names the node's zone, or else its machine.
func (n *Node) getFailureDomain() string {
	machine, _, _ := net.SplitHostPort(n.Address)
	return n.Region + "/" + cmp.Or(n.Zone, machine, n.Name)
}

// recordContact follows the opening of node's session.
func (s *State) recordContact(node Node) {
	if _, isReachable := s.RegionTimes[node.Region]; !isReachable {
		s.RegionTimes[node.Region] = s.Time
	}
	for index, outage := range s.GatewayOutages {
		if outage.Name == node.Name && outage.Domain == node.getFailureDomain() {
			s.GatewayOutages[index].EndTime = min(outage.EndTime, s.Time)
		}
	}
}

// recordLoss follows the expiry of node's session, whose last heartbeat was at heartbeatTime.
func (s *State) recordLoss(node Node, heartbeatTime int64) {
	s.GatewayOutages = slices.DeleteFunc(s.GatewayOutages, func(outage gatewayOutage) bool {
		return s.Time > outage.StartTime+2*unreachableTimeout
	})
	if node.Role == gatewayRole {
		s.GatewayOutages = append(s.GatewayOutages, gatewayOutage{node.Name, node.getFailureDomain(), heartbeatTime, never})
	}
}

// findLostRegion returns the region of a publisher whose session has expired within unreachableTimeout before now, or
// "". It ignores one whose partition has been over since limit, if there was any.
func (s *State) findLostRegion(sh *show, now, limit int64) string {
	for _, p := range slices.Backward(sh.Publishers) {
		if p.LostRegion == "" || now >= p.ExitTime+unreachableTimeout {
			continue
		}
		returnTime, isReachable := s.RegionTimes[p.LostRegion]
		if !isReachable || returnTime > limit || slices.ContainsFunc(s.GatewayOutages, func(outage gatewayOutage) bool {
			return outage.Domain == p.LostDomain && outage.EndTime > limit && outage.StartTime > p.ExitTime-unreachableTimeout
		}) {
			return p.LostRegion
		}
	}
	return ""
}
