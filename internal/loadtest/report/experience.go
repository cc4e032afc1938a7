package report

import (
	"maps"
	"slices"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/loadtest/metrics"
)

// column is one stat of one metric.
type column struct{ title, metric, stat string }

var experienceColumns = []column{
	{"settled p50 ms", "settled_ms", "p50"},
	{"p95", "settled_ms", "p95"},
	{"impaired %", "impaired_seconds_pct", "value"},
	{"stall ms/min", "stall_ms_per_min", "value"},
	{"audio damage ms/min", "audio_damage_ms_per_min", "value"},
	{"video kbps", "video_kbps", "value"},
	{"delay p50 ms", "live_delay_ms", "p50"},
	{"p95", "live_delay_ms", "p95"},
	{"egress", "egress_ratio", "value"},
	{"bottleneck load p95", "bottleneck_load_ratio", "p95"},
}

var eventColumns = []column{
	{"events", "glitched_pct", "count"},
	{"glitched %", "glitched_pct", "value"},
	{"resettled p50 ms", "resettled_ms", "p50"},
	{"p95", "resettled_ms", "p95"},
	{"reconnected %", "reconnect_pct", "value"},
	{"undeclined %", "undeclined_reconnect_pct", "value"},
	{"bottleneck load p95", "bottleneck_load_ratio", "p95"},
}

// metricSummary holds the statistics of each metric under one filter.
type metricSummary = map[string]metrics.Statistics

func newColumnTable(title string, columns []column) table {
	result := table{Title: title, Header: []string{""}}
	for _, current := range columns {
		result.Header = append(result.Header, current.title)
	}
	return result
}

func formatColumns(name string, columns []column, summary metricSummary) []string {
	row := []string{name}
	for _, current := range columns {
		text := "-"
		if value, hasValue := summary[current.metric][current.stat]; hasValue {
			text = value.String()
		}
		row = append(row, text)
	}
	return row
}

func (r *Report) tabulateLinkColumns(title string, columns []column) table {
	result := newColumnTable(title, columns)
	result.Rows = [][]string{formatColumns(allLinks, columns, r.Metrics)}
	for _, link := range r.linkNames {
		result.Rows = append(result.Rows, formatColumns(link, columns, r.MetricsByLink[link]))
	}
	return result
}

func (r *Report) tabulateEvents() table {
	result := newColumnTable("Experience by cause", eventColumns)
	for _, cause := range slices.Sorted(maps.Keys(r.MetricsByCause)) {
		result.Rows = append(result.Rows, formatColumns(cause, eventColumns, r.MetricsByCause[cause]))
	}
	return result
}

// tabulateExperience returns the tables of what viewers saw and heard.
func (r *Report) tabulateExperience() []table {
	var ruleColumns []column
	for cause := range experience.CauseCount {
		ruleColumns = append(ruleColumns, column{cause.String(), metrics.FormatImpairmentMetric(cause), "value"})
	}
	return []table{
		r.tabulateLinkColumns("Experience by link", experienceColumns),
		r.tabulateLinkColumns("Impaired seconds by rule, %", ruleColumns),
		r.tabulateEvents(),
	}
}
