package node

import (
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
)

// joinGossip sets n.members and n.routes. It fills self's name, role, region and node address.
func (n *node) joinGossip(self membership.Member) (err error) {
	self.Name, self.Role, self.Region = n.config.Node.Name, membership.Role(n.role), n.config.Node.Region
	self.Zone = n.config.Node.Zone
	self.NodeAddress = n.config.RPC.Advertise.String()
	n.members, err = membership.Join(membership.Options{
		Self:             self,
		BindAddress:      n.config.Gossip.Listen.AddrPort,
		AdvertiseAddress: n.config.Gossip.Advertise.AddrPort,
		Seeds:            n.config.Gossip.Seeds,
		GetKeys:          n.Keyring.GetGossipKeys,
		Delay:            &n.delay,
		Logger:           n.logger,
	})
	if err != nil {
		return err
	}
	n.startRoutes()
	n.addGauge("liverelay_members", "Live relays and gateways of the region, including this node.",
		func() float64 { return float64(len(n.members.GetMembers())) })
	n.addGauge("liverelay_network_delay_seconds", "Round trip to most members, or 0 below 25 ms. Timeouts between nodes grow with it.",
		func() float64 { return n.delay.GetDelay(time.Now()).Seconds() })
	n.addCounter("liverelay_member_departures_total", "Members that left or were declared dead.",
		func() uint64 { return n.members.GetStatistics().DepartureCount })
	n.addCounter("liverelay_gossip_sent_packets_total", "Gossip datagrams sent.",
		func() uint64 { return n.members.GetStatistics().SentPacketCount })
	n.addCounter("liverelay_gossip_sent_bytes_total", "Gossip UDP payload bytes sent.",
		func() uint64 { return n.members.GetStatistics().SentByteCount })
	n.addCounter("liverelay_gossip_dropped_messages_total", "Node messages that were too large, found the queue full or had no recipient.",
		func() uint64 { return n.members.GetStatistics().DroppedMessageCount })
	return nil
}
