package node

import (
	"errors"
	"maps"
	"slices"

	"github.com/liverelay/liverelay/internal/cluster/isolation"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/node/config"
)

var errIsolated = errors.New("isolated: the relay cannot reach the other nodes of its region")

// registerIndirectProbe makes a node of any role answer the relays that suspect their isolation.
func (n *node) registerIndirectProbe() {
	isolation.RegisterIndirectProbe(n.rpcMux, isolation.RPCCaller{Client: n.rpcClient})
	if n.role == config.RoleStore {
		isolation.RegisterRegistry(n.rpcMux)
	}
}

// startIsolationDetector makes a relay maintain its Member.Isolated.
func (n *node) startIsolationDetector() {
	detector := isolation.NewDetector(isolation.Options{
		Members:         n.members,
		StoreAddresses:  n.config.Store.RPCAddresses,
		RemoteAddresses: slices.Concat(slices.Collect(maps.Values(n.config.GetPeerRegions()))...),
		Caller:          isolation.RPCCaller{Client: n.rpcClient},
		Registry:        isolation.RegistryClient{RPCClient: n.rpcClient, StoreAddresses: n.config.Store.RPCAddresses},
		Delay:           &n.delay,
		Logger:          n.logger,
		OnChange: func(isIsolated bool) {
			n.members.UpdateSelf(func(self *membership.Member) { self.Isolated = isIsolated })
		},
	})
	detector.RegisterHandlers(n.rpcMux)
	n.startLoop(detector.Run)
	n.addGauge("liverelay_isolated", "1 while the relay is cut off from the other nodes of its region.",
		func() float64 { return countTrue(n.members.GetSelf().Isolated) })
}
