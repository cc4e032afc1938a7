package metrics

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// The values of CriterionResult.Result.
const (
	ResultPass          = "pass"
	ResultFail          = "fail"
	ResultTooFewSamples = "too_few_samples"
	// ResultNoResumes is for a limit on resumes in a run that needed none. It does not affect the status.
	ResultNoResumes = "no_resumes"
)

var minSampleCounts = map[string]int{"p95": 60, "p99": 300}

// CriterionResult is a criterion with what was measured. Its Basis is the one that applied.
type CriterionResult struct {
	scenario.Criterion
	Value       *Number `json:"value"` // Nil without samples.
	SampleCount int     `json:"sample_count"`
	Result      string  `json:"result"`
}

// EvaluateCriterion checks one limit. client is the record.Run.Client of the pooled runs.
func (s *Set) EvaluateCriterion(criterion scenario.Criterion, client string) CriterionResult {
	isLatency := strings.HasSuffix(criterion.Metric, "_ms") || criterion.Metric == "resume_round_trips"
	if client != record.ClientSDK && (isLatency || criterion.Metric == "full_handshake_pct") {
		criterion.Basis = scenario.BasisAdvisory
	}
	statistics := s.GetStatistics(criterion.Metric, criterion.Where)
	result := CriterionResult{Criterion: criterion, SampleCount: int(statistics["count"]), Result: ResultPass}
	value, hasValue := statistics[criterion.Stat]
	if hasValue {
		result.Value = &value
	}
	switch {
	case !hasValue && criterion.Metric == "resume_round_trips" && criterion.Stat == "max" && s.hasRecoveredWithoutResumes(criterion.Where):
		result.Result = ResultNoResumes
	case !hasValue || result.SampleCount < minSampleCounts[criterion.Stat]:
		result.Result = ResultTooFewSamples
	case criterion.Max != nil && float64(value) > *criterion.Max, criterion.Min != nil && float64(value) < *criterion.Min:
		result.Result = ResultFail
	}
	return result
}

// hasRecoveredWithoutResumes reports whether filter selects affected viewers, none of whom reconnected
// or was stranded, and no admitted resume was excluded from resume_round_trips.
func (s *Set) hasRecoveredWithoutResumes(filter scenario.Filter) bool {
	for _, metric := range []string{"undeclined_reconnect_pct", "stranded_pct"} {
		if value, hasValue := s.GetStatistics(metric, filter)["value"]; !hasValue || value != 0 {
			return false
		}
	}
	return s.Excluded[excludedResumesWithoutMedia]+s.Excluded[excludedIdleResumes]+
		s.Excluded[ExcludedUncapturedResumes] == 0
}

// IsRequired reports whether the result decides the run's status.
func (r CriterionResult) IsRequired() bool { return r.Basis != scenario.BasisAdvisory }

// FormatName returns the metric, the stat and the filter.
func (r CriterionResult) FormatName() string {
	name := r.Metric + " " + r.Stat
	if r.Where != (scenario.Filter{}) {
		filter, _ := json.Marshal(r.Where) // A validated filter has only finite numbers.
		name += " " + strings.NewReplacer(`"`, "", ":", "=").Replace(string(filter))
	}
	return name
}

// FormatValue returns "-" without samples.
func (r CriterionResult) FormatValue() string {
	if r.Value == nil {
		return "-"
	}
	return r.Value.String()
}

// FormatLimit returns the bounds, such as "<= 1500".
func (r CriterionResult) FormatLimit() string {
	var bounds []string
	if r.Min != nil {
		bounds = append(bounds, fmt.Sprintf(">= %g", *r.Min))
	}
	if r.Max != nil {
		bounds = append(bounds, fmt.Sprintf("<= %g", *r.Max))
	}
	return strings.Join(bounds, ", ")
}

// FormatRow returns the result as tab-separated cells.
func (r CriterionResult) FormatRow() string {
	return fmt.Sprintf("%s\t%s\t%s\t%s\t%s\t%d samples", r.Result, r.FormatName(), r.FormatValue(), r.FormatLimit(), r.Basis, r.SampleCount)
}
