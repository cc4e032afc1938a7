package mediasim

import (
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
