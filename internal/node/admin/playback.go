package admin

import "github.com/prometheus/client_golang/prometheus"

// Playback holds what viewers have reported to a relay since its start.
type Playback struct {
	WatchSeconds    float64 `json:"watch_seconds"`
	FreezeSeconds   float64 `json:"freeze_seconds"`
	FirstFrameCount uint64  `json:"first_frame_count"`
	// FirstFrameBuckets is a cumulative histogram.
	FirstFrameBuckets []Bucket `json:"first_frame_buckets"`
	// DelaySeconds is the sum of DelayCount reported times from capture to the screen.
	DelaySeconds float64 `json:"delay_seconds"`
	DelayCount   uint64  `json:"delay_count"`
}

// Bucket counts the samples of at most MaxSeconds.
type Bucket struct {
	MaxSeconds float64 `json:"max_seconds"`
	Count      uint64  `json:"count"`
}

// ReadPlayback returns the totals in a relay's metrics.
func ReadPlayback(metrics prometheus.Gatherer) *Playback {
	var playback Playback
	families, _ := metrics.Gather() // An error concerns other metrics, and /metrics reports it.
	for _, family := range families {
		series := family.GetMetric()[0]
		switch family.GetName() {
		case "liverelay_viewer_watch_seconds_total":
			playback.WatchSeconds = series.GetCounter().GetValue()
		case "liverelay_viewer_freeze_seconds_total":
			playback.FreezeSeconds = series.GetCounter().GetValue()
		case "liverelay_viewer_delay_seconds":
			playback.DelaySeconds, playback.DelayCount = series.GetHistogram().GetSampleSum(), series.GetHistogram().GetSampleCount()
		case "liverelay_viewer_first_frame_seconds":
			playback.FirstFrameCount = series.GetHistogram().GetSampleCount()
			for _, bucket := range series.GetHistogram().GetBucket() {
				playback.FirstFrameBuckets = append(playback.FirstFrameBuckets,
					Bucket{bucket.GetUpperBound(), bucket.GetCumulativeCount()})
			}
		}
	}
	return &playback
}
