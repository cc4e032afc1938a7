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

const (
	// lostRelayCallTimeout fits both rounds of calls of addLostRelays into countTimeout.
	lostRelayCallTimeout = countTimeout / 2
	// reconnectionTimeout is how much later than a gateway or a store a relay may answer when a partition ends.
	reconnectionTimeout = 5 * time.Second
)

var errLostRelayAnswers = errors.New("a relay that gossip has lost answers")

// addLostRelays adds the relays that gossip has lost, if detectPartition is true. Beyond a partition they keep serving.
func (r *Region) addLostRelays(ctx context.Context, result partialResult) partialResult {
	if r.ListDepartures == nil {
		return result
	}
	var lostRelays []membership.Departure
	hasLostGateway := false
	for _, lost := range r.listAllDepartures(ctx) {
		hasLostGateway = hasLostGateway || lost.Role == membership.RoleGateway && !lost.HasStopped
		if lost.Role == membership.RoleRelay && !result.listsNode(lost.Name) {
			lostRelays = append(lostRelays, lost)
		}
	}
	if len(lostRelays) > 0 && r.detectPartition(ctx, lostRelays, hasLostGateway) {
		for _, lost := range lostRelays {
			result.Unreachable = append(result.Unreachable,
				nodeFailure{Node: lost.Name, Message: "the relay is down, or cut off together with a gateway or a store"})
		}
	}
	return result
}

// addJoinedRelays adds the present relays that calledRelays lacks. Call it after addLostRelays, because a relay's return
// removes its departure.
func (r *Region) addJoinedRelays(result partialResult, calledRelays []membership.Member) partialResult {
	isCalled := map[string]bool{}
	for _, relay := range calledRelays {
		isCalled[relay.Name] = true
	}
	for _, relay := range r.listRelays() {
		if !isCalled[relay.Name] && !result.listsNode(relay.Name) {
			result.Unreachable = append(result.Unreachable, nodeFailure{Node: relay.Name, Message: "the relay joined during the request"})
		}
	}
	return result
}

func (p partialResult) listsNode(name string) bool {
	return slices.ContainsFunc(p.Unreachable, func(failure nodeFailure) bool { return failure.Node == name })
}

// detectPartition reports whether a gateway or a store is missing, or one of lostRelays answers. It stays true for
// reconnectionTimeout, because the connections across a partition recover at different times.
func (r *Region) detectPartition(ctx context.Context, lostRelays []membership.Departure, hasLostGateway bool) bool {
	if hasLostGateway || r.probeNodes(ctx, lostRelays) != nil {
		if ctx.Err() == nil { // After the end of ctx, the probes of healthy stores fail too.
			r.partitionTime.Store(new(time.Now()))
		}
		return true
	}
	partitionTime := r.partitionTime.Load()
	return partitionTime != nil && time.Since(*partitionTime) < reconnectionTimeout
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

// probeNodes returns an error unless all stores answer, with any status, and none of lostRelays does.
func (r *Region) probeNodes(ctx context.Context, lostRelays []membership.Departure) error {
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
	for _, lost := range lostRelays {
		if lost.NodeAddress == "" {
			continue
		}
		probes.Go(func() error {
			// Another node may have taken the address.
			if status, err := FetchNodeStatus(ctx, r.RPCClient, lost.NodeAddress); err == nil && status.Name == lost.Name {
				return errLostRelayAnswers
			}
			return nil
		})
	}
	return probes.Wait()
}
