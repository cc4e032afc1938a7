package node

import (
	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/quorum"
)

func (n *node) startStoreClient() store.TicketStore {
	client := quorum.NewClient(quorum.ClientOptions{
		Addresses: [store.ReplicaCount]string(n.config.Store.Addresses), TLSConfig: n.Keyring.GetClientTLSConfig(), Logger: n.logger,
		Delay: &n.delay,
	})
	n.startTask("store client", client.Run)
	n.addGauge("liverelay_store_client_connected_replicas", "Store replicas to which this relay is connected. A quorum is 2.", func() float64 {
		status := client.GetStatus()
		return countTrue(status.Connected[:]...)
	})
	n.addResultCounters("liverelay_store_client_calls_total", "Completed quorum calls.", map[string]func() uint64{
		"issued":    func() uint64 { return client.GetStatus().IssueCount },
		"redeemed":  func() uint64 { return client.GetStatus().RedemptionCount },
		"spent":     func() uint64 { return client.GetStatus().SpentCount },
		"no_quorum": func() uint64 { return client.GetStatus().NoQuorumCount },
	})
	n.addCounter("liverelay_store_client_dropped_messages_total", "Batches not sent because a replica's queue was full.",
		func() uint64 { return client.GetStatus().DroppedMessageCount })
	return client
}
