package main

import (
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/loadtest/mediasim"
	"github.com/liverelay/liverelay/internal/media"
)

type result = mediasim.Result

// column is a quantile of a metric, or its mean if quantile is 0. Times are in milliseconds.
type column struct {
	name     string
	quantile float64
	measure  func(*result) []float64
}

func measureTime(get func(*result) time.Duration) func(*result) []float64 {
	return func(r *result) []float64 { return []float64{float64(get(r).Milliseconds())} }
}

func newMeanColumn[Number int | uint64 | float64](name string, get func(*result) Number) column {
	return column{name, 0, func(r *result) []float64 { return []float64{float64(get(r))} }}
}

func getSteadyRate(r *result, count int) float64 {
	return float64(count) / (r.EndTime - r.JoinTime - mediasim.SettleTime).Seconds()
}

func getReturnTime(r *result) time.Duration { return max(r.JoinTime, r.Fault.Time+r.Fault.Gap) }

func listColumns(experiment string) []column {
	firstFrame := measureTime((*result).GetFirstFrameTime)
	overflows := newMeanColumn("overflows", func(r *result) int { return r.OverflowCount })
	liveDelay := column{"delay_p95", 0.95, func(r *result) (values []float64) {
		for _, delay := range r.ListLiveDelays(getReturnTime(r) + mediasim.SettleTime) {
			values = append(values, float64(delay.Milliseconds()))
		}
		return values
	}}
	medianDelay := column{"delay_p50", 0.5, liveDelay.measure}
	impaired := newMeanColumn("impaired_pct", func(r *result) float64 {
		var totals experience.Totals
		totals.AddResult(&r.Experience, r.Experience.Interval, nil)
		return totals.ImpairedPercent()
	})
	// Gaps of over 2 frame intervals show what slower playout costs when it avoids a freeze.
	stutter := newMeanColumn("stutter_pct", func(r *result) float64 { return r.GetGapPercent(r.Video, 70*time.Millisecond) })
	switch experiment {
	case "join":
		keyframe := measureTime(func(r *result) time.Duration { return r.GetFirstFrameTime() - (r.AdmissionTime - r.JoinTime) })
		return []column{
			{"first_p50", 0.5, firstFrame}, {"first_p80", 0.8, firstFrame}, {"first_p99", 0.99, firstFrame}, {"first_p99.9", 0.999, firstFrame},
			{"handshake_p99", 0.99, measureTime(func(r *result) time.Duration { return r.AdmissionTime - r.JoinTime })},
			{"keyframe_p50", 0.5, keyframe}, {"keyframe_p99", 0.99, keyframe},
			newMeanColumn("repaired_pct", func(r *result) uint64 { return 100 * min(r.Sender.RepairPacketCount, 1) }),
			newMeanColumn("packets", func(r *result) int { return r.StartCost.PacketCount }),
			newMeanColumn("sends", func(r *result) int { return r.StartCost.SendCount }),
			newMeanColumn("reports", func(r *result) int { return r.StartCost.FeedbackCount }),
			overflows,
		}
	case "watch":
		return []column{
			{"smooth_p95", 0.95, measureTime((*result).GetSmoothStartTime)},
			newMeanColumn("freeze_pct", func(r *result) float64 { return r.GetFreezePercent(r.Video) }),
			impaired, stutter, medianDelay, liveDelay,
			newMeanColumn("egress", func(r *result) float64 {
				return float64(r.SteadyCost.ByteCount) / float64(r.Show.CountBytes(r.JoinTime+mediasim.SettleTime, r.EndTime))
			}),
			newMeanColumn("sends/s", func(r *result) float64 { return getSteadyRate(r, r.SteadyCost.SendCount) }),
			newMeanColumn("wakes/s", func(r *result) float64 { return getSteadyRate(r, r.SteadyCost.WakeCount) }),
			newMeanColumn("reports/s", func(r *result) float64 { return getSteadyRate(r, r.SteadyCost.FeedbackCount) }),
			overflows,
			newMeanColumn("silences", func(r *result) int { return r.SilenceCount }),
			newMeanColumn("skips", func(r *result) uint64 { return r.Receiver.SkipCount }),
			newMeanColumn("mbit/s", func(r *result) float64 { return float64(r.Sender.Bitrate) / 1e6 }),
			newMeanColumn("video/s", func(r *result) float64 { return float64(len(r.Video)) / (r.EndTime - r.JoinTime).Seconds() }),
			newMeanColumn("audio/s", func(r *result) float64 { return float64(len(r.Audio)) / (r.EndTime - r.JoinTime).Seconds() }),
			newMeanColumn("top_pct", func(r *result) (percent float64) {
				for _, render := range r.Video {
					if render.Track == media.FirstVideoTrack {
						percent += 100 / float64(len(r.Video))
					}
				}
				return percent
			}),
		}
	default:
		getRecovery := func(r *result) time.Duration { return r.GetRecoveryTime(getReturnTime(r)) }
		recovery := measureTime(getRecovery)
		return []column{
			{"recovery_p50", 0.5, recovery}, {"recovery_p95", 0.95, recovery}, {"recovery_p99", 0.99, recovery},
			newMeanColumn("froze_pct", func(r *result) int { return 100 * int(min(getRecovery(r), 1)) }),
			newMeanColumn("noticed_pct", func(r *result) float64 {
				if r.Experience.FindImpairedInstant(experience.Interval{Start: r.Fault.Time, End: getReturnTime(r) + experience.EventWindow}) == experience.Never {
					return 0
				}
				return 100
			}),
			impaired, stutter, liveDelay, overflows,
			newMeanColumn("sends", func(r *result) int { return r.SteadyCost.SendCount }),
			newMeanColumn("skips", func(r *result) uint64 { return r.Receiver.SkipCount }),
		}
	}
}
