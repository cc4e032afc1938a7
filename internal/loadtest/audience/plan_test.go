package audience

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/emulator"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

func planJoinStorm(t *testing.T, seed uint64, workerCount int) *Audience {
	t.Helper()
	definition, err := scenario.Load("../../../scenarios/join-storm.toml")
	if err != nil {
		t.Fatal(err)
	}
	scale := definition.Scales["cores8"]
	scale.RegionShares, scale.Shows, scale.ProbeShare = []float64{0.75, 0.25}, 5, 0.6
	planned, err := New(Options{
		Scenario: definition, Scale: scale, Seed: seed, Workers: make([]*emulator.Worker, workerCount), ShowNames: make([]string, scale.Shows),
		Service: Service{SignViewerToken: func(string) (string, error) { return "", nil }},
	})
	if err != nil {
		t.Fatal(err)
	}
	return planned
}

func TestPlanFollowsTheScenario(t *testing.T) {
	viewers := planJoinStorm(t, 1, 3).viewers
	const arrivalCount = 12500 + 25000 + 250
	for name, test := range map[string]struct {
		expected float64
		matches  func(*viewer) bool
	}{
		"first window":  {12500, func(v *viewer) bool { return !v.record.Initial && v.firstTapTime < 10*time.Second }},
		"second window": {25000, func(v *viewer) bool { return v.firstTapTime/(10*time.Second) == 1 }},
		"one relay":     {37500, func(v *viewer) bool { return v.contactsOneRelay }},
		"probes":        {0.6 * arrivalCount, func(v *viewer) bool { return v.record.Probe }},
		"abandoning":    {0.05 * arrivalCount, func(v *viewer) bool { return v.record.Abandons }},
		"region 2":      {0.25 * arrivalCount, func(v *viewer) bool { return v.record.Region == 2 }},
		"show 1":        {0.8 * (arrivalCount + 300), func(v *viewer) bool { return v.show == 1 }},
		"wrong initial": {0, func(v *viewer) bool {
			return v.record.Initial && (v.record.Probe || v.record.Abandons || !v.record.Pinned || v.record.Region != 1)
		}},
	} {
		count := len(viewers) - len(slices.DeleteFunc(slices.Clone(viewers), test.matches))
		if math.Abs(float64(count)-test.expected) > 4*math.Sqrt(test.expected) {
			t.Errorf("%s: %d viewers, expected %v within 4 standard deviations", name, count, test.expected)
		}
	}
}

func TestPlanDependsOnTheSeedAndNotOnTheWorkerCount(t *testing.T) {
	isSame := func(a, b *viewer) bool {
		return a.firstTapTime == b.firstTapTime && a.show == b.show && a.record.Probe == b.record.Probe
	}
	expected := planJoinStorm(t, 1, 1).viewers
	if !slices.EqualFunc(planJoinStorm(t, 1, 7).viewers, expected, isSame) || slices.EqualFunc(planJoinStorm(t, 2, 1).viewers, expected, isSame) {
		t.Error("expected the same plan for the same seed only")
	}
}

func TestClumpsKeepTheRateAndFillTheFirstFifth(t *testing.T) {
	arrival := scenario.Arrival{WindowS: scenario.Range{3, 13}, Rate: 2}
	expectedCount := len(drawTapTimes(arrival, 100, scenario.NewRandom(1, 1)))
	arrival.ClumpMs = 500
	times := drawTapTimes(arrival, 100, scenario.NewRandom(1, 1))
	if len(times) != expectedCount || slices.ContainsFunc(times, func(seconds float64) bool { return seconds < 3 || math.Mod(seconds, 0.5) > 0.1 }) {
		t.Errorf("%d taps at %v, expected %d in the first 100 ms of each 500 ms", len(times), times, expectedCount)
	}
}
