package localcluster

import (
	"fmt"
	"net/netip"

	"github.com/liverelay/liverelay/internal/access/auth"
)

// firstFixedPort starts the port blocks of a cluster with Hosts. They end below the random blocks at firstPort.
const firstFixedPort = 9000

// Hosts spreads a cluster over several machines. Each plans all nodes, and starts only its own.
type Hosts struct {
	Addresses []netip.Addr
	OwnIndex  int
	// Keys must be the same on every host.
	Keys auth.KeyDirectory
	// PickHost returns an index into Addresses. index counts a region's nodes of the same kind from 0.
	PickHost func(node *Node, index int) int
}

// placeNode assigns node its host, and the next port block there.
func (c *Cluster) placeNode(node *Node, index int) (portBlock, error) {
	hosts := c.options.Hosts
	node.Host = hosts.PickHost(node, index)
	node.IsRemote = node.Host != hosts.OwnIndex
	port := uint16(firstFixedPort)
	for _, earlier := range c.Nodes {
		if earlier.Host == node.Host {
			port += portBlockSize
		}
	}
	node.ProxyAddress = netip.AddrPortFrom(hosts.Addresses[node.Host], port)
	if port >= firstPort {
		return portBlock{}, fmt.Errorf("host %v would have more than %d nodes",
			node.ProxyAddress.Addr(), (firstPort-firstFixedPort)/portBlockSize)
	}
	return newPortBlock(node.ProxyAddress), nil
}
