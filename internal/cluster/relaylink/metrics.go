package relaylink

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/support/metric"
)

// Metrics describes a relay's links to its children. The Servers of all shards share it.
type Metrics struct {
	connections, suspendedSubscriptions prometheus.Gauge
	sentPackets, lostPackets            prometheus.Counter
}

// NewMetrics registers the metrics with registerer, which may be nil.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := metric.NewFactory(registerer)
	return &Metrics{
		connections: factory.NewGauge("liverelay_child_links", "Connections from child relays."),
		suspendedSubscriptions: factory.NewGauge("liverelay_child_link_suspended_shows",
			"Shows whose video this relay withholds from a child, because the link is congested."),
		sentPackets: factory.NewCounter("liverelay_child_link_packets_total", "Packets sent to child relays."),
		lostPackets: factory.NewCounter("liverelay_child_link_lost_packets_total",
			"Packets that a child relay did not acknowledge."),
	}
}
