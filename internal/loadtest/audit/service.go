package audit

import (
	"slices"

	"github.com/liverelay/liverelay/internal/loadtest/metrics"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// ServiceCheck is one limit of P6 or P7.
type ServiceCheck struct {
	Promise string
	metrics.CriterionResult
}

// serviceLimits apply unless the scenario has its own "brief" criteria for the metric. The limits
// that depend on the offered load and the links are advisory here: only a scenario can say for which
// of its taps they are promised.
var serviceLimits = []struct {
	promise string
	scenario.Criterion
}{
	{"P6", scenario.Criterion{Metric: "first_frame_ms", Stat: "p99", Max: new(1500.0), Basis: scenario.BasisAdvisory}},
	{"P6", scenario.Criterion{Metric: "resume_round_trips", Stat: "max", Max: new(1.0), Basis: scenario.BasisBrief}},
	{"P7", scenario.Criterion{Metric: "refusal_without_retry_after", Stat: "count", Max: new(0.0), Basis: scenario.BasisBrief}},
	{"P7", scenario.Criterion{Metric: "unanswered_pct", Stat: "value", Max: new(0.1), Basis: scenario.BasisAdvisory}},
}

// CheckService evaluates P6 and P7 on the pooled samples of a scenario with the given criteria.
func CheckService(samples *metrics.Set, scenarioCriteria []scenario.Criterion, client string) (checks []ServiceCheck) {
	for _, limit := range serviceLimits {
		criteria := slices.DeleteFunc(slices.Clone(scenarioCriteria), func(criterion scenario.Criterion) bool {
			return criterion.Metric != limit.Metric || criterion.Basis != scenario.BasisBrief
		})
		if len(criteria) == 0 {
			criteria = append(criteria, limit.Criterion)
		}
		for _, criterion := range criteria {
			checks = append(checks, ServiceCheck{limit.promise, samples.EvaluateCriterion(criterion, client)})
		}
	}
	return checks
}
