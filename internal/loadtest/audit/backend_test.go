package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/record/recordtest"
)

// newBackendRun returns a run without violations. Its show starts at 1 s, gets cues at 2 s and 8 s, is ended at 20 s and
// starts again at 25 s. Its viewer fires both cues.
func newBackendRun(t *testing.T) *record.Run {
	const second = time.Second
	run := recordtest.NewRun(t, "")
	run.Scenario.Backend.CueIntervalS = 4
	show := &run.Shows[0]
	show.Sessions = []record.PublisherSession{
		{StartTime: second, LatestAcknowledgement: 20 * second},
		{EndCount: 1, StartTime: 25 * second, LatestAcknowledgement: 40 * second},
	}
	show.Cues, show.Ends = []record.Call{{Start: 2000, Elapsed: 100}, {Start: 8000, Elapsed: 100}}, []record.Call{{Start: 20000, Elapsed: 100}}
	run.Backend.Deliveries = []record.Delivery{
		{Time: 1200, Timestamp: 1000, ID: 1, Type: record.EventLive, Show: 1},
		{Time: 20200, Timestamp: 20000, ID: 2, Type: record.EventEnded, Reason: record.ReasonOperator, Show: 1},
		{Time: 25200, Timestamp: 25000, ID: 3, Type: record.EventLive, Show: 1},
	}
	tap := recordtest.AddViewer(run, 0).Taps[0]
	tap.Cues = []record.FiredCue{{Index: 0, Time: 3000}, {Index: 1, Time: 10500}}
	tap.CueCheckpoints = []record.CueCheckpoint{
		{CaptureTime: 1500, ShowTime: 2000}, {CaptureTime: 10099, ShowTime: 10400, FiredCount: 1}, {CaptureTime: 15000, ShowTime: 15400, FiredCount: 2},
	}
	return run
}

func TestEachBackendCheckCanFail(t *testing.T) {
	addFalseEnd := func(run *record.Run, timestamp record.Millis) {
		delivery := record.Delivery{Time: timestamp, Timestamp: timestamp, ID: 4, Type: record.EventEnded, Reason: "host_absent", Show: 1}
		run.Backend.Deliveries = append(run.Backend.Deliveries, delivery)
	}
	// The first end takes until 23.9 s, and the second follows the restart at once.
	addQuickEnd := func(run *record.Run, lostID uint64) {
		run.Shows[0].Ends = []record.Call{{Start: 20000, Elapsed: 3900}, {Start: 25100, Elapsed: 100}}
		run.Backend.Deliveries[1].Time, run.Backend.Deliveries[1].Timestamp = 24000, 23850
		second := record.Delivery{Time: 25300, Timestamp: 25150, ID: 4, Type: record.EventEnded, Reason: record.ReasonOperator, Show: 1}
		run.Backend.Deliveries = slices.DeleteFunc(append(run.Backend.Deliveries, second), func(d record.Delivery) bool { return d.ID == lostID })
	}
	for name, test := range map[string]struct {
		expected string
		edit     func(run *record.Run, tap *record.Tap)
	}{
		"unchanged": {"", func(*record.Run, *record.Tap) {}},
		"a frame 2 s after the 204 has only the earlier cue": {"confirmed_cue_lost", func(_ *record.Run, tap *record.Tap) {
			tap.CueCheckpoints[1].CaptureTime++
		}},
		"no cue fires": {"confirmed_cue_lost", func(_ *record.Run, tap *record.Tap) {
			tap.Cues, tap.CueCheckpoints = nil, []record.CueCheckpoint{{CaptureTime: 30000, ShowTime: 37000}}
		}},
		"a cached frame appears within 1 s of the expiry": {"", func(_ *record.Run, tap *record.Tap) {
			tap.Cues, tap.CueCheckpoints = nil, []record.CueCheckpoint{{CaptureTime: 30000, ShowTime: 37001}}
		}},
		"only the later cue fires": {"", func(_ *record.Run, tap *record.Tap) { tap.Cues[0].Index = 1 }},
		"a cue with a 202 does not fire": {"", func(run *record.Run, tap *record.Tap) {
			run.Shows[0].Cues[1].IsPending, tap.CueCheckpoints[2].FiredCount = true, 1
		}},
		"an unanswered cue fired before the confirmed one": {"confirmed_cue_lost", func(run *record.Run, tap *record.Tap) {
			run.Shows[0].Cues[0].HasGivenUp, tap.CueCheckpoints[2].FiredCount = true, 1
		}},
		"other data":               {"cue_content_differs", func(_ *record.Run, tap *record.Tap) { tap.Cues[1].IsAltered = true }},
		"the start has no event":   {"event_lost", func(run *record.Run, _ *record.Tap) { run.Backend.Deliveries = run.Backend.Deliveries[1:] }},
		"the restart has no event": {"event_lost", func(run *record.Run, _ *record.Tap) { run.Backend.Deliveries[2] = run.Backend.Deliveries[0] }},
		"the end's event is late":  {"event_lost", func(run *record.Run, _ *record.Tap) { run.Backend.Deliveries[1].Time = 50101 }},
		"two close ends":           {"", func(run *record.Run, _ *record.Tap) { addQuickEnd(run, 0) }},
		"the first has no event":   {"event_lost", func(run *record.Run, _ *record.Tap) { addQuickEnd(run, 2) }},
		"the second has no event":  {"event_lost", func(run *record.Run, _ *record.Tap) { addQuickEnd(run, 4) }},
		"a fault excuses the delay": {"", func(run *record.Run, _ *record.Tap) {
			run.Backend.Deliveries[1].Time = 50101
			run.Faults = []record.Fault{{SharedStart: 21 * time.Second, Interval: record.Interval{Start: 21 * time.Second, End: record.Never}}}
		}},
		"an end before the /end":          {"live_show_reported_ended", func(run *record.Run, _ *record.Tap) { addFalseEnd(run, 10000) }},
		"an end after the restart":        {"live_show_reported_ended", func(run *record.Run, _ *record.Tap) { addFalseEnd(run, 95000) }},
		"an end after 60 s without media": {"", func(run *record.Run, _ *record.Tap) { addFalseEnd(run, 100000) }},
	} {
		run, safety := newBackendRun(t), NewSafety()
		test.edit(run, run.Viewers[0].Taps[0])
		safety.checkRun(run, nil)
		for _, check := range safety.ListChecks() {
			if (check.ViolationCount > 0) != (check.Name == test.expected) {
				t.Errorf("%s: %s = %d: %q", name, check.Name, check.ViolationCount, check.Examples)
			}
		}
	}
}
