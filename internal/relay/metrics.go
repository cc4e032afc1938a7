package relay

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/support/metric"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

func (r *Relay) registerMetrics() {
	factory := metric.NewFactory(r.group.Registerer)
	factory.AddGaugeFunc("liverelay_viewers", "Viewers that hold a slot. Child relays are not counted.",
		func() float64 { return float64(r.viewerCount()) })
	capacity := factory.NewGauge("liverelay_viewer_capacity", "The configured viewer limit.")
	capacity.Set(float64(r.members.GetSelf().Capacity))

	addSocketCounter := func(name, help string, selectCounter func(*udpio.Counters) *atomic.Uint64) {
		factory.AddCounterFunc(name, help, func() (total float64) {
			for _, conn := range r.conns {
				total += float64(selectCounter(&conn.Counters).Load())
			}
			return total
		})
	}
	addSocketCounter("liverelay_sent_datagrams_total", "Datagrams sent on the media port.",
		func(c *udpio.Counters) *atomic.Uint64 { return &c.SentDatagrams })
	addSocketCounter("liverelay_sent_bytes_total", "Payload bytes sent on the media port.",
		func(c *udpio.Counters) *atomic.Uint64 { return &c.SentBytes })
	addSocketCounter("liverelay_sends_total", "Messages sent. With GSO each has several datagrams.",
		func(c *udpio.Counters) *atomic.Uint64 { return &c.Sends })
	addSocketCounter("liverelay_received_datagrams_total", "UDP datagrams received on the media port.",
		func(c *udpio.Counters) *atomic.Uint64 { return &c.ReceivedDatagrams })
	addSocketCounter("liverelay_send_drops_total", "Datagrams that the kernel or a full TCP queue refused.",
		func(c *udpio.Counters) *atomic.Uint64 { return &c.SendDrops })
	addSocketCounter("liverelay_receive_drops_total", "Datagrams that were too large or found a shard's inbox full.",
		func(c *udpio.Counters) *atomic.Uint64 { return &c.ReceiveDrops })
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
