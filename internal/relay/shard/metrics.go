package shard

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/support/metric"
)

// DropReason is why a received datagram was ignored.
type DropReason uint8

// The values of DropReason.
const (
	DropMalformed DropReason = iota
	DropAuthentication
	DropReplay
	DropUnknownConnection
	DropOtherPath
	DropHandshake
)

var dropReasonNames = [...]string{
	"malformed", "authentication", "replay", "unknown_connection", "other_path", "handshake",
}

// Metrics holds the metrics that all protocols share.
type Metrics struct {
	Joins             [kindCount]prometheus.Counter
	Resumes, Restarts prometheus.Counter
	sessions          [kindCount]prometheus.Gauge
	drops             [len(dropReasonNames)]prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *Metrics {
	factory := metric.NewFactory(registerer)
	m := &Metrics{
		Resumes: factory.NewCounter("liverelay_resumes_total", "Tickets redeemed at this relay."),
		Restarts: factory.NewCounter("liverelay_restarts_total",
			"SDK connections that moved to a new address, and ICE restarts."),
	}
	for kind := range kindCount {
		labeled := factory.WithLabel("kind", kind.String())
		m.Joins[kind] = labeled.NewCounter("liverelay_joins_total", "Sessions admitted by a full handshake.")
		m.sessions[kind] = labeled.NewGauge("liverelay_sessions", "Open sessions, including silent viewers.")
	}
	for reason, name := range dropReasonNames {
		m.drops[reason] = factory.WithLabel("reason", name).NewCounter("liverelay_dropped_datagrams_total",
			"Received datagrams that were ignored.")
	}
	return m
}

// CountDrop counts one ignored datagram.
func (s *Shard) CountDrop(reason DropReason) { s.group.Metrics.drops[reason].Inc() }
