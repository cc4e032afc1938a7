package metrics

import (
	"math"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/record/recordtest"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

func TestOnDeadlineAllowsFiftyMillisecondsEitherWay(t *testing.T) {
	run := recordtest.NewRun(t, "")
	run.Scenario.Encoders[0].PresentationDelayMs = 400
	for _, delayMs := range []int{349, 350, 450, 451, 400} {
		frames := recordtest.AddViewer(run, -10*time.Second+90*time.Millisecond).Taps[0].Frames
		for index := range frames {
			frames[index].CaptureTime = frames[index].RenderTime - time.Duration(delayMs)*time.Millisecond
		}
	}
	recordtest.ScoreFrames(run)
	set := NewSet()
	set.AddRun(0, run)
	statistics, delays := set.GetStatistics("on_deadline_pct", scenario.Filter{}), set.GetStatistics("live_delay_ms", scenario.Filter{})
	if statistics["value"] != 60 || statistics["count"] != delays["count"] {
		t.Errorf("on_deadline_pct = %v, expected 60%% of %v samples", statistics, delays["count"])
	}
}

func TestTopRenditionThatNeverAppearsIsInfinite(t *testing.T) {
	run := recordtest.NewRun(t, "")
	recordtest.AddViewer(run, time.Second).Taps[0].TopRenditionTime = 2500 * time.Millisecond
	recordtest.AddViewer(run, time.Second).Taps[0].TopRenditionTime = record.Never
	set := NewSet()
	set.AddRun(0, run)
	if statistics := set.GetStatistics("top_rendition_ms", scenario.Filter{}); statistics["p50"] != 1500 || statistics["max"] != Number(math.Inf(1)) {
		t.Errorf("top_rendition_ms = %v, expected 1500 and infinity", statistics)
	}
}
