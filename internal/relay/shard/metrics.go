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
	DropStale
)

var dropReasonNames = [...]string{
	"malformed", "authentication", "replay", "unknown_connection", "other_path", "handshake", "stale",
}

// HandshakeFailure is why a handshake that the relay had admitted did not finish.
type HandshakeFailure uint8

// The values of HandshakeFailure.
const (
	FailureDTLS HandshakeFailure = iota
	FailureTimeout
)

var handshakeFailureNames = [...]string{"dtls", "timeout"}

// Metrics holds the metrics that all protocols share.
type Metrics struct {
	Joins             [kindCount]prometheus.Counter
	Resumes, Restarts prometheus.Counter
	sessions          [kindCount]prometheus.Gauge
	handshakeFailures [kindCount][len(handshakeFailureNames)]prometheus.Counter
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
		for reason, name := range handshakeFailureNames {
			m.handshakeFailures[kind][reason] = labeled.WithLabel("reason", name).NewCounter(
				"liverelay_handshake_failures_total", "Admitted handshakes that failed or timed out.")
		}
	}
	for reason, name := range dropReasonNames {
		m.drops[reason] = factory.WithLabel("reason", name).NewCounter("liverelay_dropped_datagrams_total",
			"Received datagrams that were ignored.")
	}
	return m
}

// CountDrop counts one ignored datagram.
func (s *Shard) CountDrop(reason DropReason) { s.group.Metrics.drops[reason].Inc() }

// CountHandshakeFailure counts the session's handshake as failed.
func (s *Session) CountHandshakeFailure(reason HandshakeFailure) {
	s.shard.group.Metrics.handshakeFailures[s.Kind][reason].Inc()
}
