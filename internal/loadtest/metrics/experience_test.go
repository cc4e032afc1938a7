package metrics

import (
	"math"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/record/recordtest"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// step is what a player and its relay do in 100 ms.
type step struct {
	speed                float64
	isMuted              bool
	frameSize, sentBytes int
}

// playDefect records a viewer in a cell who taps at 1 s, and whose relay is killed at 10 s. It applies defect to
// each step in periodS. No gap between frames exceeds 100 ms.
func playDefect(f *fixture, periodS scenario.Range, defect func(*step)) {
	const interval = 100 * time.Millisecond
	tap := f.addViewer(1).addDisruption(scenario.RelayKill, 10, 10).tap
	scorer := experience.NewScorer(experience.Config{TapTime: tap.Time, FrameInterval: interval, HasAudio: true})
	cell, position := link.NewBottleneck(f.StartTime, 2000, 0), tap.Frames[0].CaptureTime
	for _, frame := range tap.Frames {
		now, current := frame.RenderTime, step{speed: 1, frameSize: 25_000, sentBytes: 25_000}
		if periodS.Contains(now.Seconds()) {
			defect(&current)
		}
		played := time.Duration(current.speed * float64(interval))
		cell.SchedulePacket(f.StartTime.Add(now), current.sentBytes)
		scorer.ShowFrame(now, experience.Frame{CaptureTime: position, Size: current.frameSize})
		if !current.isMuted {
			scorer.PlayAudio(now, experience.AudioSpan{SampleCount: 4800, CaptureTime: position, MediaDuration: played})
		}
		position += played
	}
	tap.Experience = scorer.Finish(tap.EndTime)
	f.Bottlenecks = []record.Bottleneck{
		{Kind: scenario.BottleneckCell, Interval: record.Interval{End: record.Never}, LoadRatios: cell.LoadRatios()},
	}
}

func TestEachMetricFailsOnADefectThatFreezeTimeMisses(t *testing.T) {
	mute, slowDown := func(s *step) { s.isMuted = true }, func(s *step) { s.speed = 0.67 }
	drift, sendTwice := func(s *step) { s.speed = 0.95 }, func(s *step) { s.sentBytes *= 2 }
	for _, test := range []struct {
		criterion string
		periodS   scenario.Range
		defect    func(*step)
	}{
		{`metric = "settled_ms", stat = "p50", max = 700`, scenario.Range{1, 2}, mute},
		{`metric = "resettled_ms", stat = "max", max = 4000`, scenario.Range{11, 15}, slowDown},
		{`metric = "glitched_pct", stat = "value", max = 10`, scenario.Range{14, 14}, mute},
		{`metric = "impaired_seconds_pct", stat = "value", max = 2.5`, scenario.Range{20, 22}, slowDown},
		{`metric = "stall_ms_per_min", stat = "value", max = 300`, scenario.Range{20, 25}, drift},
		{`metric = "audio_damage_ms_per_min", stat = "value", max = 10`, scenario.Range{30, 30}, mute},
		{`metric = "video_kbps", stat = "value", min = 1400`, scenario.Range{20, 40}, func(s *step) { s.frameSize /= 8 }},
		{`metric = "bottleneck_load_ratio", stat = "p50", max = 1.1`, scenario.Range{9, 40}, sendTwice},
		{`metric = "live_delay_ms", stat = "p50", max = 1200`, scenario.Range{5, 10}, slowDown},
	} {
		for expected, periodS := range map[string]scenario.Range{ResultPass: {}, ResultFail: test.periodS} {
			f := &fixture{Run: recordtest.NewRun(t, "{"+test.criterion+`, basis = "derived"}`), t: t}
			playDefect(f, periodS, test.defect)
			samples := NewSet()
			samples.AddRun(0, f.Run)
			if result := samples.EvaluateCriterion(f.Scenario.Pass[0], record.ClientSDK); result.Result != expected {
				t.Errorf("%s, expected %s", result.FormatRow(), expected)
			}
			if freezePercent := samples.GetStatistics("freeze_pct", scenario.Filter{})["value"]; freezePercent != 0 {
				t.Errorf("%s: freeze_pct = %v, expected 0", test.criterion, freezePercent)
			}
		}
	}
}

func TestSettlingLeavesOutOnlyUnobservedTaps(t *testing.T) {
	f := newFixture(t)
	f.addViewer(1)
	f.addViewer(1).removeFrames(8, 12).addDisruption(scenario.Outage, 8, 12)
	f.addViewer(1).Probe = true
	f.addViewer(1).removeFrames(2, 4).addDisruption(scenario.Outage, 2, 3)
	f.addViewer(39)
	left := f.addViewer(1).removeFrames(2, 99)
	left.tap.EndTime, left.tap.EndReason = 9*time.Second, record.EndSwiped
	f.checkStat("settled_ms", "count", 2)
	f.checkStat("settled_ms", "max", 100)
	for _, reason := range []string{"probes", "offline", "end_of_run", "left"} {
		if count := f.collectSamples().Excluded["settled_ms_"+reason]; count != 1 {
			t.Errorf("%s = %d, expected 1", reason, count)
		}
	}
	left.tap.EndReason = record.EndGaveUp
	f.addViewer(1).removeFrames(2, 11.5)
	f.addViewer(1).removeFrames(0, 99)
	f.checkStat("settled_ms", "count", 5)
	f.checkStat("settled_ms", "p50", math.Inf(1))
}

func TestViewerWhoNeverRecoversStaysImpaired(t *testing.T) {
	f := newFixture(t)
	f.addViewer(-5).removeFrames(10, 99).addDisruption(scenario.Outage, 10, 20)
	f.checkStat("freeze_pct", "value", 0)
	f.checkStat("impaired_seconds_pct", "value", 100*20.0/30)
	f.checkStat("resettled_ms", "max", math.Inf(1))
	f.checkStat("video_kbps", "value", 8*10.0/30)
}

func TestGlitchCountsUntilFiveSecondsAfterTheFaultEnds(t *testing.T) {
	f := newFixture(t)
	viewer := f.addViewer(-5).removeFrames(24, 25).addDisruption(scenario.RelayPartition, 10, 10)
	viewer.Disruptions[0].End = 19 * time.Second
	f.checkStat("glitched_pct", "value", 0)
	viewer.Disruptions[0].End = 20 * time.Second
	f.checkStat("glitched_pct", "value", 100)
	f.checkStat("resettled_ms", "max", 0)
}

func TestWindowSelectsTheTimeWatched(t *testing.T) {
	f := newFixture(t)
	f.addViewer(-5).removeFrames(20, 25).tap.AddDownlinkBytes(22*time.Second, 5000)
	f.filter = scenario.Filter{WindowS: scenario.Range{20, 30}, Cohort: scenario.CohortBystander}
	f.checkStat("freeze_pct", "value", 50)
	f.checkStat("impaired_seconds_pct", "value", 60)
	f.checkStat("live_delay_ms", "count", 10)
	f.checkStat("live_delay_ms", "max", 4300)
	f.checkStat("egress_ratio", "value", 0.5)
	f.filter.WindowS = scenario.Range{0, 20}
	f.checkStat("freeze_pct", "value", 0)
	f.checkStat("impaired_seconds_pct", "value", 0)
	f.checkStat("egress_ratio", "value", 0)
}

func TestWorstKindOfBottleneckCounts(t *testing.T) {
	f := newFixture(t)
	f.Bottlenecks = []record.Bottleneck{
		{Kind: scenario.BottleneckCell, Interval: record.Interval{End: record.Never}, LoadRatios: []float64{0, 1, 1, 1}},
		{Kind: scenario.RelayEgressLimit, Interval: record.Interval{End: fromSeconds(1.5)}, LoadRatios: []float64{2, 9}},
	}
	f.checkStat("bottleneck_load_ratio", "count", 4)
	f.checkStat("bottleneck_load_ratio", "p50", 2)
}

func TestPeakViewersCountsOnlySimultaneousPlayback(t *testing.T) {
	f := newFixture(t)
	f.addViewer(-5)
	f.addViewer(1).tap.EndTime = 2 * time.Second
	f.addViewer(2)
	f.addViewer(3).removeFrames(0, 99)
	if count := CountPeakViewers(f.Run); count != 2 {
		t.Errorf("peak = %d, expected 2", count)
	}
}
