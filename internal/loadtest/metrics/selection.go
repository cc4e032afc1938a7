package metrics

import (
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// reducers derive a metric's samples from the observations that passed the filter.
var reducers = map[string]func([]sample) []sample{
	"full_handshake_pct":       keepWorstPerViewer,
	"reconnect_pct":            keepWorstPerViewer,
	"undeclined_reconnect_pct": keepWorstPerViewer,
	"stranded_pct":             keepWorstPerViewer,
	"owner_disrupted":          keepWorstPerViewer,
}

// sampler measures one tap's watch time within any window.
type sampler struct {
	*labels
	measure func(window record.Interval, addRatio func(amount, weight float64))
}

func (s *Set) addSampler(metric string, tapLabels *labels, measure func(record.Interval, func(amount, weight float64))) {
	s.samplers[metric] = append(s.samplers[metric], sampler{tapLabels, measure})
}

func (s *Set) selectSamples(metric string, filter scenario.Filter) []sample {
	selected := s.measureWatchTime(metric, filter)
	for _, candidate := range s.samples[metric] {
		if candidate.matchesFilter(filter) {
			selected = append(selected, candidate)
		}
	}
	if reduce := reducers[metric]; reduce != nil {
		return reduce(selected)
	}
	return selected
}

// measureWatchTime returns the samples of a metric over watch time, and nil for any other metric. The filter's
// window selects the time watched, whenever the tap began.
func (s *Set) measureWatchTime(metric string, filter scenario.Filter) (selected []sample) {
	window, hasWindow := record.Interval{End: record.Never}, !filter.WindowS.IsZero()
	if hasWindow {
		window.Start = scenario.FromSeconds(filter.WindowS[0])
		window.End = scenario.FromSeconds(filter.WindowS[1])
	}
	filter.WindowS = scenario.Range{}
	for _, candidate := range s.samplers[metric] {
		if candidate.matchesFilter(filter) {
			candidate.measure(window, func(amount, weight float64) {
				selected = append(selected, sample{candidate.labels, amount, weight})
			})
		}
	}
	computeRatio := watchMetrics[metric]
	if computeRatio == nil {
		return selected
	}
	for _, candidate := range s.watches {
		if !candidate.matchesFilter(filter) {
			continue
		}
		totals := candidate.scoredTotals
		if hasWindow {
			totals = candidate.sumWindow(window)
		}
		if totals.Watched > 0 {
			amount, weight := computeRatio(&totals)
			selected = append(selected, sample{candidate.labels, amount, weight})
		}
	}
	return selected
}
