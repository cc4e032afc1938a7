// Package report turns the records of load runs into report.json, report.html and a text summary.
package report

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"

	"github.com/liverelay/liverelay/internal/loadtest/audit"
	"github.com/liverelay/liverelay/internal/loadtest/metrics"
	"github.com/liverelay/liverelay/internal/loadtest/multihost"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// Report is the content of report.json. It pools all runs of an output directory.
type Report struct {
	Status string `json:"status"`
	// Reasons lists everything that prevents a pass.
	Reasons []string `json:"reasons"`
	// NeedsMoreSamples is true if a run at the next seed could decide a required criterion.
	NeedsMoreSamples bool `json:"needs_more_samples"`

	Scenario     string         `json:"scenario"`
	Summary      string         `json:"summary"`
	ScaleName    string         `json:"scale_name"`
	Scale        scenario.Scale `json:"scale"`
	ShrinkFactor float64        `json:"shrink_factor"`
	Client       string         `json:"client"`
	// PeakViewers is the most viewers who played at one time in any run.
	PeakViewers int `json:"peak_viewers"`
	// ProbeShare of the arrivals left at their first frame.
	ProbeShare float64 `json:"probe_share"`
	// BackgroundShare of the viewers were not scored after their join. It is that of the run with the most.
	BackgroundShare float64 `json:"background_share"`

	Criteria   []metrics.CriterionResult `json:"criteria"`
	Violations map[string]uint64         `json:"violations"`
	Audit      []audit.Check             `json:"audit"`
	Service    []audit.ServiceCheck      `json:"-"`
	// ViewersPerCore is the viewer-seconds played over the CPU seconds of all relays, the ingest included.
	ViewersPerCore      metrics.Number                           `json:"viewers_per_core"`
	Metrics             map[string]metrics.Statistics            `json:"metrics"`
	MetricsByLink       map[string]map[string]metrics.Statistics `json:"metrics_by_link"`
	MetricsByCause      map[string]map[string]metrics.Statistics `json:"metrics_by_cause"`
	MetricsOfSmallShows map[string]metrics.Statistics            `json:"metrics_of_small_shows"`
	RecoveryByCause     map[string]metrics.Statistics            `json:"recovery_ms_by_cause"`
	SlowestFirstFrames  []TailGroup                              `json:"slowest_first_frames"`
	NeverServedCount    int                                      `json:"never_served_count"`
	Excluded            map[string]int                           `json:"excluded"`
	Runs                []RunSummary                             `json:"runs"`
	// QuietHosts is set for a run across several machines.
	QuietHosts *QuietHosts `json:"quiet_hosts,omitempty"`

	samples   *metrics.Set
	linkNames []string
}

// Generate builds the report, and writes report.json, report.html, TimeTableFileName and CountersFileName to outputDirectory.
func Generate(outputDirectory string) (*Report, error) {
	report, err := Build(outputDirectory)
	if err != nil {
		return nil, err
	}
	document, err := json.MarshalIndent(report, "", "  ")
	var page bytes.Buffer
	if err := errors.Join(err, report.writeHTML(&page)); err != nil {
		return nil, err
	}
	return report, errors.Join(
		os.WriteFile(filepath.Join(outputDirectory, "report.json"), append(document, '\n'), 0o644),
		os.WriteFile(filepath.Join(outputDirectory, "report.html"), page.Bytes(), 0o644),
		os.WriteFile(filepath.Join(outputDirectory, TimeTableFileName), report.formatTimeTables(), 0o644),
		os.WriteFile(filepath.Join(outputDirectory, CountersFileName), report.formatCounters(), 0o644),
	)
}

// Build measures and audits the runs, or the hosts' results, in outputDirectory. It writes nothing there.
func Build(outputDirectory string) (*Report, error) {
	resultPaths, err := multihost.ListResults(outputDirectory)
	if err != nil {
		return nil, err
	}
	report, safety := &Report{}, audit.NewSafety()
	var definition *scenario.Scenario
	if len(resultPaths) > 0 {
		definition, err = report.addHostResults(resultPaths, safety)
	} else {
		definition, err = report.addRuns(outputDirectory, safety)
	}
	if err != nil {
		return nil, err
	}
	report.Scenario, report.Summary = definition.Name, definition.Summary
	report.Audit, report.Violations = safety.ListChecks(), map[string]uint64{}
	for _, check := range report.Audit {
		report.Violations[check.Name] = check.ViolationCount
	}
	report.Service = audit.CheckService(report.samples, definition.Pass, report.Client)
	report.addStatistics(definition)
	report.decideStatus()
	return report, nil
}

func (r *Report) addRuns(outputDirectory string, safety *audit.Safety) (definition *scenario.Scenario, err error) {
	runDirectories, err := record.ListRunDirectories(outputDirectory)
	if err != nil {
		return nil, err
	}
	r.samples = metrics.NewSet()
	for runIndex, runDirectory := range runDirectories {
		run, err := record.Read(runDirectory)
		if err != nil {
			return nil, err
		}
		if len(run.Hosts) > 0 {
			return nil, fmt.Errorf("%s has the records of one host, expected %s of each", runDirectory, multihost.ResultPattern)
		}
		if err := safety.AddRun(runDirectory, run); err != nil {
			return nil, err
		}
		r.addSummary(run, summarizeLocalRun(run, r.samples.AddRun(runIndex, run)))
		definition = run.Scenario
	}
	return definition, nil
}

func (r *Report) addSummary(run *record.Run, summary RunSummary) {
	r.Runs = append(r.Runs, summary)
	r.ScaleName, r.Scale, r.ShrinkFactor = run.ScaleName, run.Scale, run.ShrinkFactor
	r.Client = run.Client
	r.PeakViewers = max(r.PeakViewers, summary.PeakViewers)
	r.ProbeShare = run.Scale.ProbeShare
	r.BackgroundShare = max(r.BackgroundShare, float64(summary.BackgroundViewerCount)/float64(max(summary.ViewerCount, 1)))
}

func (r *Report) addStatistics(definition *scenario.Scenario) {
	r.Criteria = evaluateCriteria(r.samples, definition, r.Client)
	r.Metrics, r.MetricsByLink = summarizeMetrics(r.samples, scenario.Filter{}), map[string]map[string]metrics.Statistics{}
	for _, link := range definition.Links {
		r.linkNames = append(r.linkNames, link.Name)
		r.MetricsByLink[link.Name] = summarizeMetrics(r.samples, scenario.Filter{Link: link.Name})
	}
	r.MetricsOfSmallShows = summarizeMetrics(r.samples, scenario.Filter{Cohort: scenario.CohortSmallShow})
	r.RecoveryByCause = map[string]metrics.Statistics{}
	r.MetricsByCause = map[string]metricSummary{}
	for _, cause := range metrics.ListCauses(definition) {
		summary := summarizeMetrics(r.samples, scenario.Filter{Cause: cause})
		if summary["glitched_pct"]["count"] > 0 {
			r.MetricsByCause[cause] = summary
		}
		if statistics := summary["recovery_ms"]; statistics["count"] > 0 {
			r.RecoveryByCause[cause] = statistics
		}
	}
	r.SlowestFirstFrames, r.Excluded = groupSlowestJoins(r.samples, r.linkNames), r.samples.Excluded
	firstFrames := r.samples.Distribution("first_frame_ms", scenario.Filter{})
	r.NeverServedCount = firstFrames.CountFrom(math.Inf(1))
	var cpuSeconds float64
	for _, run := range r.Runs {
		for _, process := range run.Processes {
			if process.Role == roleRelay {
				cpuSeconds += process.CPUSeconds
			}
		}
	}
	if cpuSeconds > 0 {
		r.ViewersPerCore = metrics.Number(r.samples.PlayedTime.Seconds() / cpuSeconds)
	}
}

func evaluateCriteria(samples *metrics.Set, definition *scenario.Scenario, client string) []metrics.CriterionResult {
	return mapValues(definition.Pass, func(criterion scenario.Criterion) metrics.CriterionResult {
		return samples.EvaluateCriterion(criterion, client)
	})
}

func summarizeMetrics(samples *metrics.Set, filter scenario.Filter) map[string]metrics.Statistics {
	summary := map[string]metrics.Statistics{}
	for _, metric := range metrics.ListMetrics() {
		summary[metric] = samples.GetStatistics(metric, filter)
	}
	return summary
}
