package nodenet

import (
	"math/rand/v2"
	"net"

	"github.com/liverelay/liverelay/internal/loadtest/proxy"
	"github.com/liverelay/liverelay/internal/node/config"
)

// proxyVoterAddresses puts the backbone between client and each voter of another region. It must follow
// proxyStoreAddresses, whose proxies lead to the voters of client's own region.
func (n *Network) proxyVoterAddresses(client *endpoint) error {
	for index, voter := range client.Config.Shows.Voters {
		stores := n.cluster.ListNodes(config.RoleStore, voter.Region)
		if client.IsRemote || voter.Index >= len(stores) {
			continue
		}
		if voter.Region == client.Region {
			client.Config.Shows.Voters[index].Address = client.Config.Store.RPCAddresses[voter.Index]
			continue
		}
		store := n.endpoints[stores[voter.Index]]
		path := func(*rand.Rand) proxy.Conditions {
			conditions := n.Backbone.Conditions(client.region, store.region)
			conditions.Blocked = conditions.Blocked || client.isCutFromStore() || store.isCutFromStore()
			return conditions
		}
		address, err := n.tcp.Listen(n.ctx, store.Config.RPC.Listen.AddrPort, n.seeds.Uint64(), func(net.Conn) proxy.TCPPath { return path })
		if err != nil {
			return err
		}
		client.Config.Shows.Voters[index].Address = address.String()
	}
	return nil
}
