package native

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/access/pass"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/sender"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/support/metric"
)

// maxReportedFirstFrameTime limits what one viewer adds to the histogram's sum.
const maxReportedFirstFrameTime = time.Minute

type metrics struct {
	delivery                   metric.CounterSet[sender.Statistics]
	responses                  [control.StatusCount]prometheus.Counter
	passResults                map[pass.Result]prometheus.Counter
	issueFailures              prometheus.Counter
	watchTime, freezeTime      prometheus.Counter
	queueDelay, firstFrameTime prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := metric.NewFactory(registerer)
	m := &metrics{
		issueFailures: factory.NewCounter("liverelay_ticket_issue_failures_total",
			"Ticket requests that found no store quorum."),
		watchTime:  factory.NewCounter("liverelay_viewer_watch_seconds_total", "Watch time that SDK viewers report."),
		freezeTime: factory.NewCounter("liverelay_viewer_freeze_seconds_total", "Freeze time that SDK viewers report."),
		queueDelay: factory.NewHistogram("liverelay_handshake_queue_seconds",
			"Time that admitted handshakes waited for CPU.", prometheus.ExponentialBuckets(0.001, 2, 10)),
		firstFrameTime: factory.NewHistogram("liverelay_viewer_first_frame_seconds",
			"Time from tap to first frame that SDK viewers report.",
			[]float64{0.05, 0.1, 0.15, 0.2, 0.3, 0.5, 0.75, 1, 1.5, 3, 10}),
	}
	for status := range m.responses {
		labeled := factory.WithLabel("status", control.Status(status).String())
		m.responses[status] = labeled.NewCounter("liverelay_responses_total",
			"Responses and notices to the SDK, including those to retransmissions.")
	}
	m.passResults = map[pass.Result]prometheus.Counter{}
	for _, result := range []pass.Result{
		pass.ResultAccepted, pass.ResultInvalid, pass.ResultExpired, pass.ResultRevoked, pass.ResultNoRoom,
		pass.ResultLimited,
	} {
		m.passResults[result] = factory.WithLabel("result", string(result)).NewCounter(
			"liverelay_passes_total", "SDK joins with a pass, by its result.")
	}
	m.delivery = metric.NewCounterSet(factory.WithLabel("kind", shard.KindSDK.String()), deliveryCounters)
	return m
}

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
