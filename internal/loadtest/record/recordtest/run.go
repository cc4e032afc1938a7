// Package recordtest builds small records with known results, for tests of the code that reads them.
package recordtest

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

const scenarioText = `
schema = 1
name = "example"
summary = "<script>alert(1)</script>"
duration_s = 40
scale.tiny = { region_shares = [1.0], relays = [2], relay_capacity = 3, shows = 1 }
audience = { head_shares = [1.0], watch_median_s = 600, give_up_s = 10 }
encoder = [{ name = "standard", show_ranks = [1, 1], kbps = 2000, fps = 10, packet_bytes = 1200, gop_s = 2.0, keyframe_kb = [50, 70] }]
link = [
  { name = "wifi", share = 0.5, access = "wifi", rtt_ms = 20, down_kbps = 30000 },
  { name = "satellite", share = 0.5, access = "cell", rtt_ms = 600, down_kbps = 3000, gated = false },
]
`

// NewRun returns a 40 s run without viewers: two relays of capacity 3, and one show of 1,000 bytes a
// second with a GOP of 2 s. criteria is the content of the scenario's pass list.
func NewRun(tb testing.TB, criteria string) *record.Run {
	text := scenarioText + "pass = [" + criteria + "]\n"
	definition, err := scenario.Parse([]byte(text))
	if err != nil {
		tb.Fatal(err)
	}
	return &record.Run{
		ScenarioText: text, Scenario: definition, ScaleName: "tiny", Scale: definition.Scales["tiny"], ShrinkFactor: 1,
		Client: record.ClientSDK, EndTime: 40 * time.Second,
		Nodes: []record.Node{{Name: "relay-1", Role: "relay", Region: 1}, {Name: "relay-2", Role: "relay", Region: 1}},
		Shows: []record.Show{{Encoder: "standard", GOP: 2 * time.Second, FrameBytes: 40_000}},
	}
}

// AddViewer adds a viewer on the link "wifi" who is admitted at relay 0 after 40 ms. From 100 ms after
// tapTime to the end of the run, it renders a frame every 100 ms, 300 ms after its capture.
func AddViewer(run *record.Run, tapTime time.Duration) *record.Viewer {
	tap := &record.Tap{Time: tapTime, Show: 1, EndTime: run.EndTime, Attempts: []record.Attempt{NewAttempt(record.AttemptJoin, tapTime, record.Admitted)}}
	for moment := tapTime + 100*time.Millisecond; moment <= run.EndTime; moment += 100 * time.Millisecond {
		tap.Frames = append(tap.Frames, record.Frame{RenderTime: moment, CaptureTime: moment - 300*time.Millisecond})
	}
	tap.TopRenditionTime = tapTime + 100*time.Millisecond
	scoreTap(tap)
	viewer := &record.Viewer{ID: len(run.Viewers), Region: 1, Initial: tapTime < 0, Links: []record.LinkUse{{Start: tapTime}}, Taps: []*record.Tap{tap}}
	run.Viewers = append(run.Viewers, viewer)
	return viewer
}

// NewAttempt returns an attempt that is answered after 40 ms, unless outcome is record.Unanswered.
func NewAttempt(kind record.AttemptKind, start time.Duration, outcome record.Outcome) record.Attempt {
	attempt := record.Attempt{Kind: kind, StartTime: start, LastSendTime: start, FirstReplyTime: record.Never, AnswerTime: record.Never, Outcome: outcome}
	if outcome != record.Unanswered {
		attempt.FirstReplyTime, attempt.AnswerTime = start+20*time.Millisecond, start+40*time.Millisecond
	}
	return attempt
}

// ScoreFrames derives each tap's experience again, after a test has edited its frames.
func ScoreFrames(run *record.Run) {
	for _, viewer := range run.Viewers {
		for _, tap := range viewer.Taps {
			scoreTap(tap)
		}
	}
}

// scoreTap scores a show without audio, whose frames have 100 bytes.
func scoreTap(tap *record.Tap) {
	const frameInterval = 100 * time.Millisecond
	scorer := experience.NewScorer(experience.Config{TapTime: tap.Time, FrameInterval: frameInterval})
	for index, frame := range tap.Frames {
		afterSkip := index > 0 && frame.CaptureTime-tap.Frames[index-1].CaptureTime > frameInterval
		scorer.ShowFrame(frame.RenderTime, experience.Frame{CaptureTime: frame.CaptureTime, Size: 100, AfterSkip: afterSkip})
	}
	tap.Experience = scorer.Finish(tap.EndTime)
}
