package report

import (
	"fmt"

	"github.com/liverelay/liverelay/internal/loadtest/metrics"
	"github.com/liverelay/liverelay/internal/loadtest/multihost"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// QuietHosts repeats a report's figures for the viewers and nodes of the machines with under maxQuietStealPct of steal
// time. The samples of relays, publishers and the backend remain those of all machines.
type QuietHosts struct {
	HostCount int `json:"host_count"`
	// ValidHostCount counts those whose generator kept up.
	ValidHostCount int                           `json:"valid_host_count"`
	Criteria       []metrics.CriterionResult     `json:"criteria"`
	Metrics        map[string]metrics.Statistics `json:"metrics"`
	// MetricsOfSmallShows is Metrics for scenario.CohortSmallShow.
	MetricsOfSmallShows map[string]metrics.Statistics `json:"metrics_of_small_shows"`
	Resources           Resources                     `json:"resources"`
}

func summarizeQuietHosts(merged *multihost.Merged, machines []machine) *QuietHosts {
	run, quiet := merged.Run, selectQuietMachines(machines)
	samples := metrics.NewMergedSet(run, mapValues(quiet, func(m machine) *metrics.Digest { return merged.Digests[m.index] }))
	return &QuietHosts{
		HostCount: len(quiet), ValidHostCount: countMatches(quiet, func(m machine) bool { return m.generator.IsValid() }),
		Criteria: evaluateCriteria(samples, run.Scenario, run.Client), Metrics: summarizeMetrics(samples, scenario.Filter{}),
		MetricsOfSmallShows: summarizeMetrics(samples, scenario.Filter{Cohort: scenario.CohortSmallShow}),
		Resources:           measureResources(quiet, getScoredTime(run)),
	}
}

func (r *Report) tabulateQuietHosts() table {
	quiet := r.QuietHosts
	if quiet == nil {
		return table{}
	}
	result := table{
		Title:  fmt.Sprintf("On the %d hosts under %d%% steal, of which %d were valid", quiet.HostCount, maxQuietStealPct, quiet.ValidHostCount),
		Header: []string{"", "value", "limit", "basis", "result", "value on all hosts"},
	}
	for index, criterion := range quiet.Criteria {
		result.Rows = append(result.Rows, []string{
			criterion.FormatName(), criterion.FormatValue(), criterion.FormatLimit(), criterion.Basis, criterion.Result, r.Criteria[index].FormatValue(),
		})
	}
	return result
}
