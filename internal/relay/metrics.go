package relay

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/support/metric"
	"github.com/liverelay/liverelay/internal/transport/qdisc"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

func (r *Relay) registerMetrics() {
	factory := metric.NewFactory(r.group.Registerer)
	factory.AddGaugeFunc("liverelay_viewers", "Viewers that hold a slot. Child relays are not counted.",
		func() float64 { return float64(r.viewerCount()) })
	factory.AddGaugeFunc("liverelay_prepared_connections", "SDK connections that hold a keyframe and do not play.",
		func() float64 { return float64(r.group.Admission.Slots(admission.RolePrepared).UsedCount()) })
	r.registerAvailabilityMetrics(factory)
	capacity := factory.NewGauge("liverelay_viewer_capacity", "The configured viewer limit, or 0 with relay.origin_only.")
	if self := r.members.GetSelf(); !self.OriginOnly {
		capacity.Set(float64(self.Capacity))
	}
	registerSocketMetrics(factory, r.conns, r.group.Logger)
}

func registerSocketMetrics(factory metric.Factory, conns []*udpio.Conn, logger *slog.Logger) {
	sumSockets := func(readCount func(*udpio.Conn) uint64) func() float64 {
		return func() (total float64) {
			for _, conn := range conns {
				total += float64(readCount(conn))
			}
			return total
		}
	}
	factory.AddCounterFunc("liverelay_sent_datagrams_total", "Datagrams sent on the media port.",
		sumSockets(func(c *udpio.Conn) uint64 { return c.Counters.SentDatagrams.Load() }))
	factory.AddCounterFunc("liverelay_sent_bytes_total", "Payload bytes sent on the media port.",
		sumSockets(func(c *udpio.Conn) uint64 { return c.Counters.SentBytes.Load() }))
	factory.AddCounterFunc("liverelay_sends_total", "Messages sent. With GSO each has several datagrams.",
		sumSockets(func(c *udpio.Conn) uint64 { return c.Counters.Sends.Load() }))
	factory.AddCounterFunc("liverelay_received_datagrams_total", "UDP datagrams received on the media port.",
		sumSockets(func(c *udpio.Conn) uint64 { return c.Counters.ReceivedDatagrams.Load() }))
	factory.AddCounterFunc("liverelay_receive_drops_total",
		"Datagrams that were too large, or found a socket's buffer or a shard's inbox full.",
		sumSockets(func(c *udpio.Conn) uint64 { return c.Counters.ReceiveDrops.Load() + c.ReadKernelDrops() }))

	var queueDrops qdisc.DropCounter
	if _, err := queueDrops.Read(); err != nil {
		logger.Warn("liverelay_send_drops_total omits the interface queues, which cannot be read", "error", err)
	}
	sumRefusals := sumSockets(func(c *udpio.Conn) uint64 { return c.Counters.SendDrops.Load() })
	factory.AddCounterFunc("liverelay_send_drops_total",
		"Datagrams that a socket or a TCP queue refused, and packets that the interfaces' transmit queues dropped.",
		func() float64 {
			queueDropCount, _ := queueDrops.Read() // The next successful read includes what this one misses.
			return sumRefusals() + float64(queueDropCount)
		})
}

// GetAdmissionCounts returns how many viewers have joined and resumed since the start.
func (r *Relay) GetAdmissionCounts() (joinCount, resumeCount uint64) {
	metrics := r.group.Metrics
	joinCount = readCounter(metrics.Joins[shard.KindSDK]) + readCounter(metrics.Joins[shard.KindWHEP])
	return joinCount, readCounter(metrics.Resumes)
}

func readCounter(counter prometheus.Counter) uint64 {
	var sample dto.Metric
	_ = counter.Write(&sample) // Fails only for an unknown value type.
	return uint64(sample.GetCounter().GetValue())
}
