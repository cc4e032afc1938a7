package admin

import (
	"slices"

	"github.com/liverelay/liverelay/internal/cluster/membership"
)

// addLostRelays adds the relays that gossip has lost together with a gateway. Beyond a partition they keep serving.
func (r *Region) addLostRelays(result partialResult) partialResult {
	if r.ListDepartures == nil {
		return result
	}
	departures := r.ListDepartures()
	if !slices.ContainsFunc(departures, func(lost membership.Departure) bool {
		return lost.Role == membership.RoleGateway && !lost.HasStopped
	}) {
		return result
	}
	for _, lost := range departures {
		isListed := slices.ContainsFunc(result.Unreachable, func(failure nodeFailure) bool { return failure.Node == lost.Name })
		if lost.Role == membership.RoleRelay && !isListed {
			result.Unreachable = append(result.Unreachable, nodeFailure{Node: lost.Name, Message: "the relay is down, or cut off together with a gateway"})
		}
	}
	return result
}
