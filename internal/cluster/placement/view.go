package placement

import (
	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
)

// regionView is an immutable index over one membership snapshot.
type regionView struct {
	snapshot *membership.Snapshot
	// relays holds the serving relays, sorted by ID.
	relays []*membership.Member
	// cumulativeSpare[i] is the spare capacity of relays[0] to relays[i].
	cumulativeSpare       []int
	viewerCount, capacity int
	gateways              []ids.RelayID
	// zoneCount is that of membership.CountZones.
	zoneCount int

	originOnlyPublishers, servingPublishers publisherTotals
}

func newRegionView(snapshot *membership.Snapshot) *regionView {
	memberCount := len(snapshot.Members)
	view := &regionView{
		snapshot:        snapshot,
		relays:          make([]*membership.Member, 0, memberCount),
		cumulativeSpare: make([]int, 0, memberCount),
		zoneCount:       membership.CountZones(snapshot.Members),
	}
	spare := 0
	for index := range snapshot.Members {
		if member := &snapshot.Members[index]; member.IsServingRelay() {
			view.servingPublishers.add(member)
			spare += member.Availability.SpareCapacity(member.Capacity, member.ViewerCount)
			view.relays = append(view.relays, member)
			view.cumulativeSpare = append(view.cumulativeSpare, spare)
			if isInRegionTotals(member) {
				view.viewerCount += member.ViewerCount
				view.capacity += usableCapacity(member)
			}
		} else if member.IsActiveRelay() {
			view.originOnlyPublishers.add(member)
		} else if member.Role == membership.RoleGateway {
			view.gateways = append(view.gateways, member.ID)
		}
	}
	return view
}

// isInRegionTotals reports whether regionView.viewerCount and capacity include relay. One that gets no viewers although
// it has free slots would lower the share of all others.
func isInRegionTotals(relay *membership.Member) bool {
	return relay.Availability.State == availability.Open && !relay.IsSlow || relay.ViewerCount >= relay.Capacity
}

// findRelay returns nil unless id is a serving relay.
func (v *regionView) findRelay(id ids.RelayID) *membership.Member {
	if member := v.snapshot.FindMember(id); member != nil && member.IsServingRelay() {
		return member
	}
	return nil
}

// usableCapacity returns how many viewers relay serves without degrading any.
func usableCapacity(relay *membership.Member) int {
	return relay.Availability.LimitCapacity(relay.Capacity)
}
