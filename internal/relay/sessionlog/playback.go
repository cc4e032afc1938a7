package sessionlog

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/support/metric"
)

const (
	// maxReportedTime limits what one report adds to a histogram's sum.
	maxReportedTime = time.Minute
	// minFreezeTime is half of the shortest freeze that a player counts.
	minFreezeTime = 100 * time.Millisecond
)

// Playback is what a viewer reports about one connection. Its counters are totals, so a repeated report counts once.
type Playback struct {
	// FirstFrameTime is the time from tap to first frame, or 0 unless that frame came on this connection.
	FirstFrameTime        time.Duration
	WatchTime, FreezeTime time.Duration
	FreezeCount           uint32
	// Delay is the latest time from capture to the screen, or 0 if it is unknown.
	Delay time.Duration
}

type playbackMetrics struct {
	watchTime, freezeTime *timeCounter
	firstFrameTime, delay prometheus.Histogram
}

func newPlaybackMetrics(factory metric.Factory) playbackMetrics {
	return playbackMetrics{
		watchTime:  &timeCounter{counter: factory.NewCounter("liverelay_viewer_watch_seconds_total", "Watch time that viewers report.")},
		freezeTime: &timeCounter{counter: factory.NewCounter("liverelay_viewer_freeze_seconds_total", "Freeze time that viewers report.")},
		firstFrameTime: factory.NewHistogram("liverelay_viewer_first_frame_seconds",
			"Time from tap to first frame that viewers report.",
			[]float64{0.05, 0.1, 0.15, 0.2, 0.3, 0.5, 0.75, 1, 1.5, 3, 10}),
		delay: factory.NewHistogram("liverelay_viewer_delay_seconds",
			"Time from capture to the screen, in each report of a viewer.",
			[]float64{0.25, 0.35, 0.45, 0.55, 0.7, 0.85, 1, 1.25, 1.5, 2.1, 3, 5}),
	}
}

// MergeReport raises totals to an untrusted report, and adds the increase to the metrics. No total decreases, and no
// time exceeds age, which is that of the connection plus Activity.MaxEarlierTime.
func (l *Log) MergeReport(totals *Playback, report Playback, age time.Duration) {
	if report.FirstFrameTime > 0 && totals.FirstFrameTime == 0 {
		totals.FirstFrameTime = min(report.FirstFrameTime, maxReportedTime)
		l.metrics.firstFrameTime.Observe(totals.FirstFrameTime.Seconds())
	}
	if report.Delay > 0 {
		totals.Delay = min(report.Delay, maxReportedTime)
		l.metrics.delay.Observe(totals.Delay.Seconds())
	}
	addIncrease := func(counter *timeCounter, total *time.Duration, reported time.Duration) {
		if increase := min(reported, age) - *total; increase > 0 {
			*total += increase
			counter.addTime(increase)
		}
	}
	addIncrease(l.metrics.watchTime, &totals.WatchTime, report.WatchTime)
	addIncrease(l.metrics.freezeTime, &totals.FreezeTime, report.FreezeTime)
	totals.FreezeCount = max(totals.FreezeCount, min(report.FreezeCount, uint32(totals.FreezeTime/minFreezeTime)))
}
