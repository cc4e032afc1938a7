package admin

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

// lostRelayCallTimeout fits both calls of addLostRelays into countTimeout.
const lostRelayCallTimeout = countTimeout / 2

// addLostRelays adds the relays that gossip has lost while a gateway or a store is missing too. Beyond a partition they
// keep serving.
func (r *Region) addLostRelays(ctx context.Context, result partialResult) partialResult {
	if r.ListDepartures == nil {
		return result
	}
	var lostRelays []nodeFailure
	hasLostGateway := false
	for _, lost := range r.listAllDepartures(ctx) {
		hasLostGateway = hasLostGateway || lost.Role == membership.RoleGateway && !lost.HasStopped
		isListed := slices.ContainsFunc(result.Unreachable, func(failure nodeFailure) bool { return failure.Node == lost.Name })
		if lost.Role == membership.RoleRelay && !isListed {
			lostRelays = append(lostRelays,
				nodeFailure{Node: lost.Name, Message: "the relay is down, or cut off together with a gateway or a store"})
		}
	}
	if len(lostRelays) > 0 && (hasLostGateway || r.probeStores(ctx) != nil) {
		result.Unreachable = append(result.Unreachable, lostRelays...)
	}
	return result
}

// listAllDepartures asks the other members only while they may have departures from before StartTime.
func (r *Region) listAllDepartures(ctx context.Context) []membership.Departure {
	if time.Since(r.StartTime) > membership.DepartureRetention+maxDetectionDelay {
		return r.ListDepartures()
	}
	ctx, cancel := context.WithTimeout(ctx, lostRelayCallTimeout)
	defer cancel()
	return r.fetchDepartures(ctx)
}

// probeStores returns an error unless all stores answer, with any status.
func (r *Region) probeStores(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, lostRelayCallTimeout)
	defer cancel()
	var probes errgroup.Group
	for _, address := range r.StoreAddresses {
		probes.Go(func() error {
			_, err := FetchNodeStatus(ctx, r.RPCClient, address)
			if _, isRefusal := errors.AsType[*rpc.Error](err); isRefusal {
				return nil
			}
			return err
		})
	}
	return probes.Wait()
}
