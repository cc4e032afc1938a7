package metrics

import (
	"slices"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// Digest is what one host's viewers add to the metrics of a run across several hosts.
type Digest struct {
	// Distributions has those of ListMetrics and listFilters that have samples.
	Distributions []FilteredDistribution
	// Requests has whole milliseconds.
	Requests
	Totals
	Timeline                []Second
	ViewerCount, FrameCount int
}

// FilteredDistribution is the samples of one metric that pass one filter.
type FilteredDistribution struct {
	Query
	Distribution
}

// Query selects samples.
type Query struct {
	Metric string
	Filter scenario.Filter
}

// ListMetrics returns scenario.Metrics, and impaired_seconds_pct under each rule.
func ListMetrics() []string {
	names := slices.Clone(scenario.Metrics)
	for cause := range experience.CauseCount {
		names = append(names, FormatImpairmentMetric(cause))
	}
	return names
}

// ListCauses returns the causes that a scenario's samples can have.
func ListCauses(definition *scenario.Scenario) []string {
	causes := []string{scenario.HostStart, scenario.ShowEnd}
	for _, churn := range definition.Churn {
		causes = append(causes, churn.Kind)
	}
	for _, fault := range definition.Faults {
		causes = append(causes, fault.Kind)
	}
	return causes
}

// listFilters returns the filters that a report uses.
func listFilters(definition *scenario.Scenario) []scenario.Filter {
	filters := []scenario.Filter{{}, {Cohort: scenario.CohortSmallShow}}
	addFilter := func(filter scenario.Filter) {
		if !slices.Contains(filters, filter) {
			filters = append(filters, filter)
		}
	}
	for _, link := range definition.Links {
		addFilter(scenario.Filter{Link: link.Name})
	}
	for _, cause := range ListCauses(definition) {
		addFilter(scenario.Filter{Cause: cause})
	}
	for _, criterion := range definition.Pass {
		addFilter(criterion.Where)
	}
	return filters
}

// NewDigest reduces the viewers of one host's run.
func NewDigest(run *record.Run) *Digest {
	set := NewSet()
	set.newCollector(0, run).addViewerSamples()
	digest := &Digest{
		Requests: set.Requests, Totals: set.Totals, Timeline: ComputeTimeline(run),
		ViewerCount: len(run.Viewers), FrameCount: CountFrames(run),
	}
	digest.roundTimes()
	for _, metric := range ListMetrics() {
		for _, filter := range listFilters(run.Scenario) {
			if distribution := set.digestSamples(metric, filter); distribution.Count() > 0 || distribution.AmountSum != 0 {
				digest.Distributions = append(digest.Distributions, FilteredDistribution{Query{metric, filter}, distribution})
			}
		}
	}
	return digest
}

func (s *Set) digestSamples(metric string, filter scenario.Filter) Distribution {
	distribution := s.Distribution(metric, filter)
	// The peak of the retries is that of all hosts together, so the merge needs their exact times.
	if metric != retryMetric {
		distribution.roundUp()
	}
	return distribution
}

// NewMergedSet returns the samples of a run across several hosts. It answers only the filters that a report uses.
// The viewers of run need only their admissions. A digest may be nil.
func NewMergedSet(run *record.Run, digests []*Digest) *Set {
	s := NewSet()
	s.newCollector(0, run).addSystemSamples()
	for _, digest := range digests {
		if digest == nil {
			continue
		}
		s.Joins = append(s.Joins, digest.Joins...)
		s.PlayedTime += digest.PlayedTime
		for reason, count := range digest.Excluded {
			s.Excluded[reason] += count
		}
		for _, part := range digest.Distributions {
			s.digested[part.Query] = append(s.digested[part.Query], part.Distribution)
		}
	}
	return s
}

// Statistics returns the host's own statistics of a metric, without a filter.
func (d *Digest) Statistics(metric string) Statistics {
	for _, part := range d.Distributions {
		if part.Query == (Query{Metric: metric}) {
			return part.summarize()
		}
	}
	return Statistics{"count": 0}
}

// listDigestedRetries returns the retries of all digests as samples.
func (s *Set) listDigestedRetries(filter scenario.Filter) (retries []sample) {
	for _, part := range s.digested[Query{retryMetric, filter}] {
		for index, timeMs := range part.Values {
			retries = append(retries, slices.Repeat([]sample{{&labels{}, timeMs, 1}}, part.Counts[index])...)
		}
	}
	return retries
}
