package config

import (
	"cmp"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

const (
	defaultGatewayPort = 8443
	defaultEgressPort  = 8444
	defaultMediaPort   = 7800
	defaultStorePort   = 7830
)

var defaultPorts = map[Role]struct{ gossip, rpc, admin uint16 }{
	RoleRelay:   {7810, 7811, 7812},
	RoleGateway: {7820, 7821, 7822},
	RoleStore:   {0, 7831, 7832},
	RoleEgress:  {7850, 7851, 7852},
}

// applyDefaults fills the values that depend on the role or on other keys.
func (c *Config) applyDefaults(role Role) {
	if hostname, err := os.Hostname(); err == nil && c.Node.Name == "" {
		c.Node.Name = hostname + "-" + string(role)
	}
	ports, nodeIP, wildcard := defaultPorts[role], c.Node.IP.Addr(), netip.IPv6Unspecified()
	c.Gossip.Listen.setDefault(nodeIP, ports.gossip)
	c.Gossip.Advertise.setAdvertiseDefault(c.Gossip.Listen, nodeIP)
	c.RPC.Listen.setDefault(nodeIP, ports.rpc)
	c.RPC.Advertise.setAdvertiseDefault(c.RPC.Listen, nodeIP)
	c.Admin.Listen.setDefault(netip.MustParseAddr("127.0.0.1"), ports.admin)
	c.Gateway.Listen.setDefault(wildcard, defaultGatewayPort)
	c.Egress.Listen.setDefault(wildcard, defaultEgressPort)
	c.Store.Listen.setDefault(nodeIP, defaultStorePort)

	c.Relay.Listen.setDefault(wildcard, defaultMediaPort)
	if len(c.Relay.Advertise) == 0 {
		c.Relay.Advertise = []Address{{}}
	}
	for index := range c.Relay.Advertise {
		c.Relay.Advertise[index].setAdvertiseDefault(c.Relay.Listen, nodeIP)
	}
	c.Relay.InternalAdvertise.setAdvertiseDefault(c.Relay.Listen, nodeIP)
	c.Relay.BackboneAdvertise.setAdvertiseDefault(c.Relay.InternalAdvertise, nodeIP)

	if len(c.Store.RPCAddresses) == 0 {
		for _, address := range c.Store.Addresses {
			if host, _, err := net.SplitHostPort(address); err == nil {
				c.Store.RPCAddresses = append(c.Store.RPCAddresses, net.JoinHostPort(host, strconv.Itoa(int(defaultPorts[RoleStore].rpc))))
			}
		}
	}
}

// deriveStateDirectory returns the default of node.state_directory: the unit's StateDirectory under systemd,
// else the parent of store.directory, else the directory of the configuration file or of the key file.
func (c *Config) deriveStateDirectory(configPath string, environment []string) string {
	for _, variable := range environment {
		if directories, found := strings.CutPrefix(variable, "STATE_DIRECTORY="); found && directories != "" {
			return filepath.SplitList(directories)[0]
		}
	}
	return filepath.Dir(filepath.Clean(cmp.Or(c.Store.Directory, configPath, c.Node.KeyFile)))
}
