package runner

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/audience"
	"github.com/liverelay/liverelay/internal/loadtest/emulator"
	"github.com/liverelay/liverelay/internal/loadtest/multihost"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// This file has the parts of a run across several hosts. Each host plans the whole run, and executes its share.

// planHosts gives each host a gateway. Without scale.origins, the hosts of a region with publishers also get an origin
// each: one host could not send every show to every region.
func (e *execution) planHosts(options *localcluster.Options) error {
	plan := e.HostPlan
	if !plan.StartTime.After(time.Now()) {
		return fmt.Errorf("start time = %s, expected a time in the future", plan.StartTime.Format(time.RFC3339))
	}
	regions, err := plan.AssignRegions(e.scale, e.predictRandomTargets)
	if err != nil {
		return err
	}
	regionIndexes := map[string]int{}
	for index, region := range regions {
		options.Regions[index].GatewayCount = max(len(region.Hosts), e.scale.Zones)
		options.Regions[index].OriginCount = e.countOrigins(index+1, len(region.Hosts))
		regionIndexes[options.Regions[index].Name] = index
	}
	pickHost := func(node *localcluster.Node, index int) int {
		region := regions[regionIndexes[node.Region]]
		switch {
		case node.Role == config.RoleStore:
			return plan.GetStoreHost(regionIndexes[node.Region], index)
		case node.Role == config.RoleGateway || node.Config.Relay.OriginOnly:
			return region.Hosts[index%len(region.Hosts)]
		default:
			return region.RelayHosts[index%len(region.RelayHosts)]
		}
	}
	addresses := plan.ListAddresses()
	options.Hosts = &localcluster.Hosts{Addresses: addresses, OwnIndex: plan.OwnIndex, Keys: plan.Keys, PickHost: pickHost}
	e.reachableHosts = emulator.Hosts{Own: addresses[plan.OwnIndex], All: addresses}
	e.result.HostIndex = plan.OwnIndex
	e.result.RemoteShare = plan.RemoteShare
	for _, host := range plan.Hosts {
		e.result.Hosts = append(e.result.Hosts, record.Host{Address: host.Address, Weight: host.Weight})
	}
	if e.clocks, err = multihost.StartClockMonitor(plan); err != nil {
		return err
	}
	e.clock.ReadReference = e.clocks.ReadReference
	return nil
}

// predictRandomTargets returns the indexes among a region's relays of those that its random faults hit, unless an
// earlier fault keeps a relay down.
func (e *execution) predictRandomTargets(region int) (targets []int) {
	for index, fault := range e.Scenario.Faults {
		if fault.Target != scenario.TargetRandom || max(fault.Region, 1) != region {
			continue
		}
		relays := make([]int, e.scale.Relays[region-1])
		for relayIndex := range relays {
			relays[relayIndex] = relayIndex
		}
		targets = append(targets, drawShare(relays, fault.RelayShare, e.newRandom(streamFault, index))...)
	}
	return targets
}

func (e *execution) describeHostShare() *audience.HostShare {
	if e.HostPlan == nil {
		return nil
	}
	share := &audience.HostShare{OwnIndex: e.HostPlan.OwnIndex, RemoteShare: e.HostPlan.RemoteShare}
	for _, host := range e.HostPlan.Hosts {
		share.Weights = append(share.Weights, host.Weight)
	}
	return share
}

// startSharedCluster returns at the plan's start time. If the nodes are not ready by then, the host still takes
// part, because the others depend on its relays, and makes the run invalid.
func (e *execution) startSharedCluster() {
	// The monotonic reading keeps a step of the wall clock from moving the schedule.
	now := time.Now()
	e.connectTime = now.Add(e.HostPlan.StartTime.Sub(now))
	ctx, cancel := context.WithDeadline(e.ctx, e.connectTime)
	defer cancel()
	if err := e.cluster.Start(ctx); err != nil {
		e.result.Hosts[e.HostPlan.OwnIndex].AddProblem("was not ready at the start time: %v", err)
		e.printProgress("Not ready at the start time: %v", err)
	} else {
		e.printProgress("Ready after %.1f s, %.1f s before the start time",
			time.Since(now).Seconds(), time.Until(e.connectTime).Seconds())
	}
	<-ctx.Done()
}

// findSharedLingerTime returns how long after duration_s the other hosts may still need this one's nodes: for the
// final queries, and until their last taps give up.
func (e *execution) findSharedLingerTime() time.Duration {
	definition := e.Scenario
	lastTapS := 0.0
	for _, arrival := range definition.Arrivals {
		lastTapS = max(lastTapS, min(arrival.WindowS[1], definition.DurationS))
	}
	hasRaid := slices.ContainsFunc(definition.Faults, func(fault scenario.Fault) bool { return fault.Kind == scenario.Raid })
	if hasRaid || definition.HasBackend() || definition.Audience.SwiperShare > 0 || len(definition.BadInputs) > 0 {
		lastTapS = definition.DurationS
	}
	return max(finalQueryTimeout, scenario.FromSeconds(lastTapS-definition.DurationS)+e.audience.OutcomeTimeout())
}

// checkSharedFault requires that all hosts resolve the fault alike, from the seed alone.
func checkSharedFault(fault *scenario.Fault) error {
	seededTargets := []string{"", scenario.TargetRandom, scenario.TargetPinned, scenario.TargetPrevious}
	coordinatedKinds := []string{
		scenario.HostReconnect, scenario.RelayEgressLimit, scenario.RelayAdd, scenario.RollingRestart, scenario.KeyRotation,
	}
	switch {
	case !slices.Contains(seededTargets, fault.Target):
		return fmt.Errorf("target = %q needs the state of all hosts", fault.Target)
	case slices.Contains(coordinatedKinds, fault.Kind), fault.Drops == scenario.DropsNodes,
		fault.Kind == scenario.BackboneDegrade && fault.Factor != 0:
		return errors.New("it runs only on a single host")
	}
	return nil
}
