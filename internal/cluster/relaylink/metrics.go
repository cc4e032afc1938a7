package relaylink

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/support/metric"
)

// Metrics describes a relay's links to its children. The Servers of all shards share it.
type Metrics struct {
	connections, suspendedSubscriptions     prometheus.Gauge
	sentPackets, lostPackets, repairPackets atomic.Uint64
}

// NewMetrics registers the metrics with registerer, which may be nil.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := metric.NewFactory(registerer)
	m := &Metrics{
		connections: factory.NewGauge("liverelay_child_links", "Connections from child relays."),
		suspendedSubscriptions: factory.NewGauge("liverelay_child_link_suspended_shows",
			"Shows whose video this relay withholds from a child, because the link is congested."),
	}
	factory.AddCounterFunc("liverelay_child_link_packets_total", "Packets sent to child relays.",
		func() float64 { return float64(m.sentPackets.Load()) })
	factory.AddCounterFunc("liverelay_child_link_lost_packets_total", "Packets that a child relay did not acknowledge.",
		func() float64 { return float64(m.lostPackets.Load()) })
	return m
}

// GetPacketCounts returns the totals of all links. A repair packet has at least one retransmitted fragment.
func (m *Metrics) GetPacketCounts() (sentCount, lostCount, repairCount uint64) {
	return m.sentPackets.Load(), m.lostPackets.Load(), m.repairPackets.Load()
}
