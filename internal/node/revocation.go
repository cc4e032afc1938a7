package node

import (
	"path/filepath"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/support/processors"
)

// makeLogOptions returns the options of the replicated log that is kept in a directory called name.
func (n *node) makeLogOptions(name string) replicated.Options {
	options := replicated.Options{
		StoreAddresses: n.config.Store.RPCAddresses, PeerRegions: n.config.GetPeerRegions(),
		RPCClient: n.rpcClient, Logger: n.logger, GetWallTime: n.getWallTime,
	}
	if n.role == config.RoleStore {
		options.IsStore = true
		// The peers of its own region restore the entries after a loss of several stores' disks.
		for _, region := range n.config.Regions {
			options.PeerRegions[region.Name] = region.Peers
		}
		options.Directory = filepath.Join(n.config.Store.Directory, name)
	} else {
		options.Directory = filepath.Join(n.config.Node.StateDirectory, name+"-"+n.config.Node.Name)
		options.ListMemberAddresses = n.listMemberAddresses
		options.ListRelayAddresses = n.listRelayAddresses
		options.IsIsolated = func() bool { return n.members.GetSelf().Isolated }
	}
	return options
}

// openRevocations sets n.revocations. Its Run must start after the role has set n.members.
func (n *node) openRevocations() (err error) {
	if n.role == config.RoleStore {
		if err := n.checkStoreDirectory(); err != nil {
			return err
		}
	}
	options := n.makeLogOptions("revocations")
	if n.revocations, err = revocation.Open(options); err != nil {
		return err
	}
	n.revocations.RegisterHandlers(n.rpcMux)
	processors.ExcludeFromHeapGoal(n.revocations.GetArchiveSize)
	n.addGauge("liverelay_revocations", "Revocations that this node holds.",
		func() float64 { return float64(n.revocations.GetKeyCount()) })
	n.addGauge("liverelay_revocations_saved", "1 if this node keeps its revocations on disk.",
		func() float64 { return countTrue(n.revocations.IsSaved()) })
	n.addGauge("liverelay_clock_offset_seconds",
		"How far this node's clock is ahead of the median of the stores' clocks.",
		func() float64 { return n.revocations.ClockOffset().Seconds() })
	return nil
}

func (n *node) listMemberAddresses() (addresses []string) {
	for _, member := range n.members.GetMembers() {
		if member.Name != n.config.Node.Name {
			addresses = append(addresses, member.NodeAddress)
		}
	}
	return addresses
}

func (n *node) listRelayAddresses() (addresses []string) {
	for _, member := range n.members.GetMembers() {
		if member.Role == membership.RoleRelay {
			addresses = append(addresses, member.NodeAddress)
		}
	}
	return addresses
}
