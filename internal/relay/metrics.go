package relay

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

type dropReason uint8

const (
	dropMalformed dropReason = iota
	dropAuthentication
	dropReplay
	dropUnknownConnection
	dropOtherPath
	dropHandshake
)

var dropReasonNames = [...]string{"malformed", "authentication", "replay", "unknown_connection", "other_path", "handshake"}

// maxReportedFirstFrameTime limits what one viewer adds to the histogram's sum.
const maxReportedFirstFrameTime = time.Minute

type metrics struct {
	joins                            [sessionKindCount]prometheus.Counter
	responses                        [control.StatusCount]prometheus.Counter
	drops                            [len(dropReasonNames)]prometheus.Counter
	resumes, restarts, issueFailures prometheus.Counter
	watchTime, freezeTime            prometheus.Counter
	queueDelay, firstFrameTime       prometheus.Histogram
}

func newMetrics(relay *Relay) *metrics {
	factory := promauto.With(relay.options.Registerer)
	newCounter := func(name, help string, labels prometheus.Labels) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels})
	}
	addGauge := func(name, help string, labels prometheus.Labels, getValue func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 { return float64(getValue()) })
	}
	m := &metrics{
		resumes:       newCounter("liverelay_resumes_total", "Tickets redeemed at this relay.", nil),
		restarts:      newCounter("liverelay_restarts_total", "SDK connections that moved to a new address, and ICE restarts.", nil),
		issueFailures: newCounter("liverelay_ticket_issue_failures_total", "Ticket requests that found no store quorum.", nil),
		watchTime:     newCounter("liverelay_viewer_watch_seconds_total", "Watch time that SDK viewers report.", nil),
		freezeTime:    newCounter("liverelay_viewer_freeze_seconds_total", "Freeze time that SDK viewers report.", nil),
		queueDelay: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "liverelay_handshake_queue_seconds", Help: "Time that admitted handshakes waited for CPU.", Buckets: prometheus.ExponentialBuckets(0.001, 2, 10),
		}),
		firstFrameTime: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "liverelay_viewer_first_frame_seconds", Help: "Time from tap to first frame that SDK viewers report.",
			Buckets: []float64{0.05, 0.1, 0.15, 0.2, 0.3, 0.5, 0.75, 1, 1.5, 3, 10},
		}),
	}
	addGauge("liverelay_viewers", "Viewers that hold a slot. Child relays are not counted.", nil, relay.viewerCount.Load)
	addGauge("liverelay_viewer_capacity", "The configured viewer limit.", nil, func() int64 { return int64(relay.self.Capacity) })
	for kind := range sessionKindCount {
		labels := prometheus.Labels{"kind": kind.String()}
		m.joins[kind] = newCounter("liverelay_joins_total", "Sessions admitted by a full handshake.", labels)
		addGauge("liverelay_sessions", "Open sessions, including silent viewers.", labels, relay.sessionCounts[kind].Load)
	}
	for status := range m.responses {
		labels := prometheus.Labels{"status": control.Status(status).String()}
		m.responses[status] = newCounter("liverelay_responses_total", "Responses and notices to the SDK, including those to retransmissions.", labels)
	}
	for reason, name := range dropReasonNames {
		m.drops[reason] = newCounter("liverelay_dropped_datagrams_total", "Received datagrams that were ignored.", prometheus.Labels{"reason": name})
	}
	registerSocketMetrics(factory, relay.conns)
	return m
}

func registerSocketMetrics(factory promauto.Factory, conns []*udpio.Conn) {
	addCounter := func(name, help string, selectCounter func(*udpio.Counters) *atomic.Uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() (total float64) {
			for _, conn := range conns {
				total += float64(selectCounter(&conn.Counters).Load())
			}
			return total
		})
	}
	addCounter("liverelay_sent_datagrams_total", "Datagrams sent on the media port.", func(c *udpio.Counters) *atomic.Uint64 { return &c.SentDatagrams })
	addCounter("liverelay_sent_bytes_total", "Payload bytes sent on the media port.", func(c *udpio.Counters) *atomic.Uint64 { return &c.SentBytes })
	addCounter("liverelay_sends_total", "Messages sent. With GSO each has several datagrams.", func(c *udpio.Counters) *atomic.Uint64 { return &c.Sends })
	addCounter("liverelay_received_datagrams_total", "UDP datagrams received on the media port.", func(c *udpio.Counters) *atomic.Uint64 { return &c.ReceivedDatagrams })
	addCounter("liverelay_send_drops_total", "Datagrams that the kernel or a full TCP queue refused.", func(c *udpio.Counters) *atomic.Uint64 { return &c.SendDrops })
	addCounter("liverelay_receive_drops_total", "Datagrams that were too large or found a shard's inbox full.", func(c *udpio.Counters) *atomic.Uint64 { return &c.ReceiveDrops })
}

func readCounter(counter prometheus.Counter) uint64 {
	var metric dto.Metric
	_ = counter.Write(&metric) // Fails only for an unknown value type.
	return uint64(metric.GetCounter().GetValue())
}

func (s *shard) countDrop(reason dropReason) { s.relay.metrics.drops[reason].Inc() }

// playbackTotals is what a connection's reports have added to the metrics.
type playbackTotals struct {
	hasFirstFrame         bool
	watchTime, freezeTime time.Duration
}

// recordPlayback adds the new part of a viewer's totals, which it limits to the connection's age.
func (m *metrics) recordPlayback(totals *playbackTotals, update *control.Update, age time.Duration) {
	if update.FirstFrameTime > 0 && !totals.hasFirstFrame {
		totals.hasFirstFrame = true
		m.firstFrameTime.Observe(min(update.FirstFrameTime, maxReportedFirstFrameTime).Seconds())
	}
	addIncrease := func(counter prometheus.Counter, total *time.Duration, reported time.Duration) {
		if increase := min(reported, age) - *total; increase > 0 {
			*total += increase
			counter.Add(increase.Seconds())
		}
	}
	addIncrease(m.watchTime, &totals.watchTime, update.WatchTime)
	addIncrease(m.freezeTime, &totals.freezeTime, update.FreezeTime)
}
