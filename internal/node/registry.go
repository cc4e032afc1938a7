package node

import (
	"context"
	"time"

	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/shows/registry"
	"github.com/liverelay/liverelay/internal/shows/state"
)

// sessionCloseTimeout exceeds a commit between distant regions. A session that is not closed expires.
const sessionCloseTimeout = 700 * time.Millisecond

// openRegistry sets n.registry. Its Run must start after the role's start function.
func (n *node) openRegistry() {
	options := registry.ClientOptions{
		Voters: n.config.ListVoterAddresses(), RPCClient: n.rpcClient, GetRegionTime: n.revocations.RegionTime, Logger: n.logger,
	}
	for _, voter := range n.config.ListVoters() {
		if voter.Region == n.config.Node.Region {
			options.NearVoters = append(options.NearVoters, voter.Address)
		}
	}
	if n.role != config.RoleStore {
		options.Node = state.Node{
			Name: n.config.Node.Name, Region: n.config.Node.Region, Zone: n.config.Node.Zone, Role: string(n.role),
			Address: n.config.RPC.Advertise.String(),
		}
	}
	n.registry = registry.NewClient(options)
	n.addGauge("liverelay_registry_connected", "1 if this node has a stream to the registry's leader.",
		func() float64 { return countTrue(n.registry.IsConnected()) })
}

// startRegistryService does nothing on a store that is no voter.
func (n *node) startRegistryService(getRegionTime func() time.Time) error {
	service := registry.NewService(registry.ServiceOptions{
		RPCClient: n.rpcClient, GetRegionTime: getRegionTime, IsImporting: n.isImportingShows.Load, Logger: n.logger,
	})
	if err := n.startVoter(service, state.Version, service.GetTime); err != nil || n.voter == nil {
		return err
	}
	service.RegisterHandlers(n.rpcMux, n.voter)
	n.startLoop(service.Run)
	n.addGauge("liverelay_registry_shows", "Shows that this voter holds.", func() float64 { return float64(service.GetStatistics().ShowCount) })
	n.addGauge("liverelay_registry_cue_bytes", "Memory of the unexpired cues.", func() float64 { return float64(service.GetStatistics().CueSize) })
	n.addCounter("liverelay_registry_dropped_events_total", "Events that no gateway has delivered in time.",
		func() uint64 { return service.GetStatistics().DroppedEventCount })
	return nil
}

func (n *node) closeRegistrySession() {
	if n.registry == nil { // A witness has no client.
		return
	}
	ctx, cancel := context.WithTimeout(n.taskContext, sessionCloseTimeout)
	defer cancel()
	if err := n.registry.CloseSession(ctx); err != nil {
		n.logger.Warn("the registry has not confirmed this node's exit", "error", err)
	}
}
