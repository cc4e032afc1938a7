package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

const (
	// faultPhaseDuration covers the resumes after a crash.
	faultPhaseDuration = 3 * time.Second
	// settleTime after the joins or a fault is not steady yet.
	settleTime = 5 * time.Second
)

// phase is a part of a run.
type phase struct {
	name string
	record.Interval
}

// listPhases returns the fastest arrival, the longest time without it or a fault, and the seconds after each fault.
func listPhases(run *record.Run) (phases []phase) {
	scoredTime := getScoredTime(run)
	var unsteady []record.Interval
	addPhase := func(name string, period record.Interval) {
		if period = period.Intersect(scoredTime); period.Duration() >= time.Second {
			phases = append(phases, phase{name, period})
			unsteady = append(unsteady, record.Interval{Start: period.Start, End: period.End + settleTime})
		}
	}
	if arrivals := run.Scenario.Arrivals; len(arrivals) > 0 {
		window := slices.MaxFunc(arrivals, func(a, b scenario.Arrival) int { return cmp.Compare(a.Rate, b.Rate) }).WindowS
		addPhase("Joins", record.Interval{Start: scenario.FromSeconds(window[0]), End: scenario.FromSeconds(window[1])})
	}
	previousS := -1.0
	for _, fault := range run.Scenario.Faults {
		if start := scenario.FromSeconds(fault.AtS); fault.AtS != previousS {
			addPhase(fault.Kind, record.Interval{Start: start, End: start + faultPhaseDuration})
		}
		previousS = fault.AtS
	}
	if steady := scoredTime.Subtract(unsteady); len(steady) > 0 {
		addPhase("Steady", slices.MaxFunc(steady, func(a, b record.Interval) int { return cmp.Compare(a.Duration(), b.Duration()) }))
	}
	return phases
}
