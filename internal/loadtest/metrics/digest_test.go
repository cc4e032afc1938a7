package metrics

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/record/recordtest"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// newUnevenRun has late first frames, freezes, retries and a viewer that is never served.
func newUnevenRun(t *testing.T) *record.Run {
	run := recordtest.NewRun(t,
		`{ metric = "freeze_pct", stat = "value", max = 1, basis = "derived", where = { window_s = [5, 9] } }`)
	random := scenario.NewRandom(1, 0)
	for range 90 {
		tap := recordtest.AddViewer(run, time.Duration(random.Int64N(int64(3*time.Second)))).Taps[0]
		tap.Frames = slices.Delete(tap.Frames[random.IntN(20):], 40, 40+random.IntN(30))
		refusal := recordtest.NewAttempt(record.AttemptJoin, tap.Time, record.Refused)
		retry := recordtest.NewAttempt(record.AttemptJoin, refusal.AnswerTime, record.Admitted)
		retry.Relay = record.NodeIndex(random.IntN(2))
		tap.Attempts = []record.Attempt{refusal, retry}
	}
	run.Viewers[50].Taps[0].Frames = nil
	recordtest.ScoreFrames(run)
	return run
}

func TestMergedDigestsMatchTheWholeRun(t *testing.T) {
	run := newUnevenRun(t)
	whole := NewSet()
	whole.AddRun(0, run)
	var digests []*Digest
	for _, viewers := range [][]*record.Viewer{run.Viewers[:7], run.Viewers[7:], nil} {
		part := *run
		part.Viewers = viewers
		digests = append(digests, NewDigest(&part))
	}
	merged := NewMergedSet(run, digests)
	if merged.PlayedTime != whole.PlayedTime {
		t.Errorf("PlayedTime = %v, expected %v", merged.PlayedTime, whole.PlayedTime)
	}
	for _, metric := range ListMetrics() {
		for _, filter := range listFilters(run.Scenario) {
			statistics := merged.GetStatistics(metric, filter)
			for stat, expected := range whole.GetStatistics(metric, filter) {
				maxRatio := Number(1 + roundingError)
				if quantiles[stat] > 0 {
					maxRatio = 1.01
				}
				actual := statistics[stat]
				if isClose := actual >= expected*(1-roundingError) && actual <= expected*maxRatio; !isClose {
					t.Errorf("%s %s with %+v = %g, expected %g", metric, stat, filter, actual, expected)
				}
			}
		}
	}
}

func TestRoundingKeepsEachValueOnItsSideOfALimit(t *testing.T) {
	distribution := Distribution{
		Values: []float64{0, 0.07, 1, 1499.9, 1500, 1500.001, math.Inf(1)}, Counts: []int{1, 1, 1, 1, 1, 1, 1},
	}
	distribution.roundUp()
	expected := []float64{0, 0.07, 1, 1500, 1510, math.Inf(1)}
	if !slices.Equal(distribution.Values, expected) || distribution.Count() != 7 {
		t.Errorf("distribution = %+v, expected the values %v", distribution, expected)
	}
}
