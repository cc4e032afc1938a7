package native

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/access/pass"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/sender"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/support/metric"
)

type metrics struct {
	delivery      metric.CounterSet[sender.Statistics]
	responses     [control.StatusCount]prometheus.Counter
	passResults   map[pass.Result]prometheus.Counter
	issueFailures prometheus.Counter
	queueDelay    prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := metric.NewFactory(registerer)
	m := &metrics{
		issueFailures: factory.NewCounter("liverelay_ticket_issue_failures_total",
			"Ticket requests that found no store quorum."),
		queueDelay: factory.NewHistogram("liverelay_handshake_queue_seconds",
			"Time that admitted handshakes waited for CPU.", prometheus.ExponentialBuckets(0.001, 2, 10)),
	}
	for status := range m.responses {
		labeled := factory.WithLabel("status", control.Status(status).String())
		m.responses[status] = labeled.NewCounter("liverelay_responses_total",
			"Responses and notices to the SDK, including those to retransmissions, but not to probes.")
	}
	m.passResults = map[pass.Result]prometheus.Counter{}
	for _, result := range []pass.Result{
		pass.ResultAccepted, pass.ResultInvalid, pass.ResultExpired, pass.ResultRevoked, pass.ResultNoCapacity,
		pass.ResultLimited,
	} {
		m.passResults[result] = factory.WithLabel("result", string(result)).NewCounter(
			"liverelay_passes_total", "SDK joins with a pass, by its result.")
	}
	m.delivery = metric.NewCounterSet(factory.WithLabel("kind", shard.KindSDK.String()), deliveryCounters)
	return m
}

// RegisterLinkDelivery adds the series of child relays to the delivery counters. Their links send no parity, and
// repair without a timeout.
func RegisterLinkDelivery(registerer prometheus.Registerer, getPacketCounts func() (sent, lost, repair uint64)) {
	factory := metric.NewFactory(registerer).WithLabel("kind", shard.KindChildRelay.String())
	metric.AddCounterFuncs(factory, deliveryCounters, func() (totals sender.Statistics) {
		totals.PacketCount, totals.LostPacketCount, totals.RepairPacketCount = getPacketCounts()
		return totals
	})
}
