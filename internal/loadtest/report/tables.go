package report

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/liverelay/liverelay/internal/loadtest/metrics"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// table is the form in which the text summary and the page share figures.
type table struct {
	Title  string     `json:"title"`
	Header []string   `json:"header"`
	Rows   [][]string `json:"rows"`
}

func newStatisticsTable(title string, names []string, getStatistics func(name string) metrics.Statistics) table {
	result := table{Title: title, Header: append([]string{""}, scenario.Stats...)}
	for _, name := range names {
		statistics, row := getStatistics(name), []string{name}
		if statistics["count"] == 0 {
			continue
		}
		for _, stat := range scenario.Stats {
			row = append(row, statistics[stat].String())
		}
		result.Rows = append(result.Rows, row)
	}
	return result
}

func (r *Report) tabulateMetrics() table {
	return newStatisticsTable("Metrics", scenario.Metrics, func(metric string) metrics.Statistics { return r.Metrics[metric] })
}

func (r *Report) tabulateByLink(metric string) table {
	return newStatisticsTable(metric+" by link", r.linkNames, func(link string) metrics.Statistics { return r.MetricsByLink[link][metric] })
}

func (r *Report) tabulateRecovery() table {
	causes := slices.Sorted(maps.Keys(r.RecoveryByCause))
	return newStatisticsTable("recovery_ms by cause", causes, func(cause string) metrics.Statistics { return r.RecoveryByCause[cause] })
}

func (r *Report) tabulateSmallShows() table {
	names := []string{"first_frame_ms", "recovery_ms", "resume_without_media_pct", "region_copies"}
	return newStatisticsTable("Small shows", names, func(metric string) metrics.Statistics { return r.MetricsOfSmallShows[metric] })
}

func (r *Report) tabulateBackend() table {
	names := scenario.Metrics[slices.Index(scenario.Metrics, "host_recovery_ms"):]
	return newStatisticsTable("Hosts and backend", names, func(metric string) metrics.Statistics { return r.Metrics[metric] })
}

func (r *Report) tabulateTail() table {
	result := table{Title: "Slowest 1% of first frames, mean ms by phase", Header: append([]string{"", "taps", "never served"}, metrics.JoinPhases[:]...)}
	for _, group := range r.SlowestFirstFrames {
		row := []string{group.Link, strconv.Itoa(group.Count), strconv.Itoa(group.NeverServedCount)}
		for _, phase := range metrics.JoinPhases {
			row = append(row, group.MeanPhaseMs[phase].String())
		}
		result.Rows = append(result.Rows, row)
	}
	return result
}

func (r *Report) tabulateExclusions() table {
	counts := maps.Clone(r.Excluded)
	for _, run := range r.Runs {
		for message, count := range run.ClientErrors {
			counts["client error: "+message] += count
		}
	}
	result := table{Title: "Reported separately", Header: []string{"", "count"}}
	for _, reason := range slices.Sorted(maps.Keys(counts)) {
		result.Rows = append(result.Rows, []string{reason, strconv.Itoa(counts[reason])})
	}
	return result
}

func (r *Report) tabulateRuns() table {
	result := table{Title: "Runs", Header: []string{"", "viewers", "verified frames", "lag p99 ms", "dropped packets", "relay cores", "gateway cores", "store cores", "generator cores"}}
	for _, run := range r.Runs {
		cores := run.Resources.CoresByRole
		result.Rows = append(result.Rows, strings.Split(fmt.Sprintf("seed %d\t%d\t%d\t%v\t%d\t%.2f\t%.2f\t%.2f\t%.2f", run.Seed, run.ViewerCount,
			run.VerifiedFrameCount, run.Generator.LagP99Ms, run.Generator.DropCount, cores[roleRelay], cores["gateway"], cores["store"], cores[roleGenerator]), "\t"))
	}
	return result
}
