package localcluster

import (
	"fmt"
	"path/filepath"

	"github.com/liverelay/liverelay/internal/node/config"
)

const (
	maxEntryCount = 4
	maxSeedCount  = 3 // Also the number of peers per region.
)

func (c *Cluster) planNodes() error {
	for _, region := range c.options.Regions {
		if err := c.addRegion(region); err != nil {
			return err
		}
	}
	for _, node := range c.Nodes {
		store := &node.Config.Store
		for _, replica := range c.ListNodes(config.RoleStore, node.Region) {
			store.Addresses = append(store.Addresses, replica.Config.Store.Listen.String())
			store.RPCAddresses = append(store.RPCAddresses, replica.Config.RPC.Listen.String())
		}
		node.Config.Shows.Voters = c.planVoters()
		if c.options.Configure != nil {
			c.options.Configure(node)
		}
	}
	for _, node := range c.Nodes {
		c.deriveContacts(node.Config)
	}
	return nil
}

// addRegion names its nodes store-1, relay-1, origin-1, gateway-1 and so on. With several regions,
// the names start with the region's name and a hyphen.
func (c *Cluster) addRegion(region Region) error {
	for _, group := range []struct {
		name  string
		role  config.Role
		count int
	}{
		{"store", config.RoleStore, config.StoreReplicaCount},
		{"relay", config.RoleRelay, region.RelayCount},
		{"origin", config.RoleRelay, region.OriginCount},
		{"gateway", config.RoleGateway, region.GatewayCount},
		{"egress", config.RoleEgress, region.EgressCount},
	} {
		for index := range group.count {
			name := fmt.Sprintf("%s-%d", group.name, index+1)
			if len(c.options.Regions) > 1 {
				name = region.Name + "-" + name
			}
			node := &Node{Name: name, Role: group.role, Region: region.Name, Directory: filepath.Join(c.options.Directory, name), cluster: c}
			if region.ZoneCount > 0 {
				node.Zone = index%region.ZoneCount + 1
			}
			node.Config = config.New()
			node.Config.Relay.OriginOnly = group.name == "origin"
			if err := c.addNode(node, index); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Cluster) assignPorts(node *Node, index int) (portBlock, error) {
	if c.options.Hosts != nil {
		return c.placeNode(node, index)
	}
	ports, err := reservePortBlock()
	if err == nil {
		c.locks = append(c.locks, ports.lock)
	}
	return ports, err
}

func (c *Cluster) addNode(node *Node, index int) error {
	ports, err := c.assignPorts(node, index)
	if err != nil {
		return err
	}
	c.Nodes = append(c.Nodes, node)
	node.Config.Node = config.Node{Name: node.Name, Region: node.Region, KeyFile: c.Keys.GetRegionPath(node.Region)}
	if node.Zone > 0 {
		node.Config.Node.Zone = fmt.Sprintf("zone-%d", node.Zone)
	}
	node.Config.Tokens.PublicKeyFile = c.Keys.GetTokenPublicKeyPath()
	node.Config.Gossip = config.Gossip{Listen: ports.gossip, Advertise: ports.gossip}
	node.Config.RPC = config.RPC{Listen: ports.rpc, Advertise: ports.rpc}
	node.Config.Admin = config.Admin{Listen: ports.admin, TokenFile: c.Keys.GetAdminTokenPath(), Pprof: true}
	switch node.Role {
	case config.RoleGateway:
		node.Config.Gateway.Listen, node.Config.Gateway.PlainHTTP = ports.service, true
	case config.RoleRelay:
		relay := &node.Config.Relay
		relay.Listen, relay.Advertise, relay.BackboneAdvertise = ports.service, []config.Address{ports.service}, ports.service
	case config.RoleEgress:
		egress := &node.Config.Egress
		egress.Listen, egress.PlainHTTP, egress.Directory = ports.service, true, filepath.Join(c.options.Directory, "recordings")
	case config.RoleStore:
		store := &node.Config.Store
		store.Index, store.Listen, store.Directory = index, ports.service, filepath.Join(node.Directory, "data")
	}
	for _, region := range c.options.Regions {
		node.Config.Regions = append(node.Config.Regions, config.Region{Name: region.Name})
	}
	return node.Config.Node.IP.UnmarshalText(ports.service.Addr().AppendTo(nil))
}

// deriveContacts fills each empty list of entries, peers and seeds with the first relays of its region.
func (c *Cluster) deriveContacts(target *config.Config) {
	fillList := func(list *[]string, region string, limit int, getAddress func(*config.Config) config.Address) {
		if len(*list) > 0 {
			return
		}
		for _, relay := range c.ListNodes(config.RoleRelay, region) {
			if len(*list) < limit && !relay.Config.Relay.OriginOnly {
				*list = append(*list, getAddress(relay.Config).String())
			}
		}
	}
	fillList(&target.Gossip.Seeds, target.Node.Region, maxSeedCount, func(relay *config.Config) config.Address { return relay.Gossip.Advertise })
	for index := range target.Regions {
		region := &target.Regions[index]
		fillList(&region.Entries, region.Name, maxEntryCount, func(relay *config.Config) config.Address { return relay.Relay.Advertise[0] })
		fillList(&region.Peers, region.Name, maxSeedCount, func(relay *config.Config) config.Address { return relay.RPC.Advertise })
	}
}
