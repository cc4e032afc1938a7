package mediasim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/receiver"
	"github.com/liverelay/liverelay/internal/native/sender"
)

const sharingEndTime = 60 * second

var simulcastShow = NewShow(newGeneration(func(g *Generation) {
	g.End = sharingEndTime
	g.Renditions = []Rendition{
		{Kbps: 2000, KeyframeBytes: 110_000}, {Kbps: 800, KeyframeBytes: 37_000}, {Kbps: 250, KeyframeBytes: 11_000},
	}
}))

func sumExperience(start time.Duration, results ...*Result) (totals experience.Totals) {
	for _, result := range results {
		totals.AddResult(&result.Experience, experience.Interval{Start: start, End: result.EndTime}, nil)
	}
	return totals
}

// newCellTrials returns viewers who join 1 s apart, each with a longer RTT, behind cell.
func newCellTrials(show *Show, cell *link.Bottleneck, viewerCount int) (trials []Trial) {
	for index := range viewerCount {
		trials = append(trials, Trial{
			Seed: uint64(index), Show: show, JoinTime: time.Duration(index+2) * 1030 * millisecond, EndTime: sharingEndTime,
			Link: link.Parameters{RTT: time.Duration(30+5*index) * millisecond, Jitter: 10 * millisecond, Cell: cell},
		})
	}
	return trials
}

// computeFairness returns Jain's index of the viewers' steady byte rates.
func computeFairness(results []*Result) float64 {
	var sum, squareSum float64
	for _, r := range results {
		rate := float64(r.SteadyCost.ByteCount) / (r.EndTime - r.JoinTime - SettleTime).Seconds()
		sum += rate
		squareSum += rate * rate
	}
	return sum * sum / squareSum / float64(len(results))
}

func TestViewersShareABottleneck(t *testing.T) {
	t.Parallel()
	const viewerCount = 10
	for _, shareKbps := range []float64{600, 1200, 2100} {
		for _, queueMs := range []float64{50, 400} {
			t.Run(fmt.Sprintf("%v kbps each, %v ms queue", shareKbps, queueMs), func(t *testing.T) {
				cell := link.NewBottleneck(WallTime(20*second), viewerCount*shareKbps, int(viewerCount*shareKbps*queueMs/8))
				results := RunGroup(newCellTrials(simulcastShow, cell, viewerCount))
				totals := sumExperience(20*second, results...)
				loads := slices.Sorted(slices.Values(cell.LoadRatios()))
				t.Logf("load p95 %.2f, fairness %.2f, impaired %.1f%%, video %.0f kbit/s, audio damage %.0f ms/min",
					loads[len(loads)*95/100], computeFairness(results), totals.ImpairedPercent(), totals.VideoKbps(),
					totals.AudioDamageMsPerMinute())
				checkAtMost(t, "load p95", loads[len(loads)*95/100], 1.2)
				checkAtMost(t, "unfairness", 1-computeFairness(results), 0.25)
				checkAtMost(t, "impaired percent", totals.ImpairedPercent(), 3)
				checkAtMost(t, "share of the bottleneck without video", 1-totals.VideoKbps()/shareKbps, 0.55)
			})
		}
	}
}

func TestAudioSurvivesABottleneckBelowTheOnlyRendition(t *testing.T) {
	t.Parallel()
	show := NewShow(newGeneration(func(g *Generation) { g.End = sharingEndTime }))
	for _, kbps := range []float64{4000, 21_500} {
		t.Run(fmt.Sprint(kbps, " kbps"), func(t *testing.T) {
			cell := link.NewBottleneck(WallTime(20*second), kbps, int(kbps*60/8))
			totals := sumExperience(20*second, RunGroup(newCellTrials(show, cell, 10))...)
			t.Logf("highest load %.2f, impaired %.1f%%, video %.0f kbit/s, audio damage %.0f ms/min",
				slices.Max(cell.LoadRatios()), totals.ImpairedPercent(), totals.VideoKbps(), totals.AudioDamageMsPerMinute())
			checkAtMost(t, "highest load", slices.Max(cell.LoadRatios()), 1.25)
			checkAtMost(t, "share of audio damaged", totals.AudioDamage.Seconds()/totals.Watched.Seconds(), 0.02)
		})
	}
}

func TestViewerSharesABottleneckWithTCP(t *testing.T) {
	t.Parallel()
	for _, kbps := range []float64{2500, 6000} {
		for _, queueMs := range []float64{50, 150, 400} {
			t.Run(fmt.Sprintf("%v kbps, %v ms queue", kbps, queueMs), func(t *testing.T) {
				trials := newCellTrials(simulcastShow, link.NewBottleneck(origin, kbps, int(kbps*queueMs/8)), 1)
				download := Download{Link: trials[0].Link, StartTime: 10 * second, EndTime: sharingEndTime}
				totals := sumExperience(download.StartTime, RunGroup(trials, &download)...)
				t.Logf("TCP %.0f kbit/s, video %.0f kbit/s, impaired %.1f%%, audio damage %.0f ms/min",
					download.Kbps(), totals.VideoKbps(), totals.ImpairedPercent(), totals.AudioDamageMsPerMinute())
				// Renditions are up to 3 times apart, so the viewer may have to stay well below its half.
				checkAtMost(t, "capacity over TCP's rate", kbps/download.Kbps(), 2)
				checkAtMost(t, "capacity over the video's rate", kbps/totals.VideoKbps(), 4)
				checkAtMost(t, "impaired percent", totals.ImpairedPercent(), 6)
			})
		}
	}
}

func TestRandomLossIsNotTakenForCongestion(t *testing.T) {
	t.Parallel()
	for name, parameters := range map[string]link.Parameters{
		"10% independent": {RTT: 60 * millisecond, Jitter: 20 * millisecond, DownKbps: 8000, LossPercent: 10},
		"3% in runs of 8": {RTT: 60 * millisecond, DownKbps: 8000, LossPercent: 3, LossBurstPackets: 8},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, Trial{Show: simulcastShow, Link: parameters}, func(t *testing.T, r *Result) {
				totals := sumExperience(10*second, r)
				checkAtMost(t, "kbit/s below the top rendition", 2000-totals.VideoKbps(), 100)
			})
		})
	}
}

func TestConstrainedPathsPlay(t *testing.T) {
	t.Parallel()
	largeKeyframes := NewShow(newGeneration(func(g *Generation) {
		g.GOPs = []time.Duration{10 * second}
		g.Renditions[0] = Rendition{Kbps: 600, KeyframeBytes: 500_000}
	}))
	for name, trial := range map[string]Trial{
		"MTU of 1,240":     {Show: standardShow, Link: link.Parameters{RTT: 60 * millisecond, LossPercent: 1, ReorderPercent: 2, MTU: 1240}},
		"500 kB keyframes": {Show: largeKeyframes, Link: link.Parameters{RTT: 2 * millisecond}},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, trial, func(t *testing.T, r *Result) {
				checkAtMost(t, "first frame", r.GetFirstFrameTime(), second)
				totals := sumExperience(9*second, r)
				checkAtMost(t, "impaired time", totals.Impaired, 0)
			})
		})
	}
}

func TestMaxBitrateCapsTheRendition(t *testing.T) {
	t.Parallel()
	const phaseDuration = 12 * second
	maxBitrates := []int{1_000_000, 1, 0}
	result := RunTrial(Trial{
		Show: simulcastShow, Link: goodLink, JoinTime: 2 * second, EndTime: 3 * phaseDuration,
		OnPoll: func(now time.Duration, _ *sender.Sender, r *receiver.Receiver) {
			r.SetMaxBitrate(maxBitrates[now/phaseDuration])
		},
	})
	for index, expected := range []media.Track{2, 3, 1} {
		if render := listRendersFrom(t, result.Video, time.Duration(index)*phaseDuration+7*second)[0]; render.Track != expected {
			t.Errorf("cap %d: track = %d, expected %d", maxBitrates[index], render.Track, expected)
		}
	}
	checkAtMost(t, "impaired time", sumExperience(0, result).Impaired, 0)
}
