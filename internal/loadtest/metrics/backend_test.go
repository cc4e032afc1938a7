package metrics

import (
	"math"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/record/recordtest"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

func TestBackendMetrics(t *testing.T) {
	const second = time.Second
	run := recordtest.NewRun(t, "")
	run.Scenario.Backend.CueIntervalS = 4
	run.Faults = []record.Fault{
		{Kind: scenario.ZoneKill, SharedStart: 5 * second, Nodes: []record.NodeIndex{0}},
		{Kind: scenario.RelayKill, SharedStart: 6 * second, Nodes: []record.NodeIndex{2}},
		{Kind: scenario.RegionKill, SharedStart: 10 * second, Nodes: []record.NodeIndex{1}},
	}
	run.Shows[0].Sessions = []record.PublisherSession{
		{Origin: 0, StartTime: second}, {Origin: 1, StartTime: 6400 * time.Millisecond, FirstAcknowledgement: 6500 * time.Millisecond},
	}
	run.Shows[0].Cues = []record.Call{
		{Start: -1000, HasGivenUp: true}, {Start: 1000, Elapsed: 20}, {Start: 2000, Elapsed: 30}, {Start: 3000, Elapsed: 700, FailureCount: 2},
		{Start: 4000, Elapsed: 10000, FailureCount: 5, HasGivenUp: true},
	}
	run.Backend.Readings = []record.Call{{Start: 0, Elapsed: 250}}
	live := record.Delivery{Time: 1900, Timestamp: 1000, ID: 1, Type: record.EventLive, Show: 1}
	run.Backend.Deliveries = []record.Delivery{live, live}
	run.Backend.Deliveries[1].Time = 1300
	set := NewSet()
	set.AddRun(0, run)
	infinity := Number(math.Inf(1))
	for _, test := range []struct {
		metric, stat, cause string
		expected            Number
	}{
		{"host_recovery_ms", "max", scenario.ZoneKill, 1500}, {"host_recovery_ms", "max", scenario.RegionKill, infinity},
		{"host_recovery_ms", "count", "", 2}, {"cue_post_ms", "p50", "", 30}, {"cue_post_ms", "max", "", infinity},
		{"cue_failed_pct", "value", "", 50}, {"audience_ms", "max", "", 250}, {"webhook_lag_ms", "max", "", 300},
		{"webhook_duplicate_pct", "value", "", 50},
	} {
		if value := set.GetStatistics(test.metric, scenario.Filter{Cause: test.cause})[test.stat]; value != test.expected {
			t.Errorf("%s %s with cause %q = %v, expected %v", test.metric, test.stat, test.cause, value, test.expected)
		}
	}
}
