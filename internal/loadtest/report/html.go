package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"

	"github.com/liverelay/liverelay/internal/loadtest/metrics"
)

//go:embed report.html.tmpl
var pageSource string

var pageTemplate = template.Must(template.New("report").Parse(pageSource))

type section struct {
	Title  string
	Charts []*chart
	Tables []table
}

func (r *Report) writeHTML(output io.Writer) error {
	distributions := section{Title: "By link class"}
	for _, metric := range []string{
		"first_frame_ms", "settled_ms", "recovery_ms", "resettled_ms", "smooth_start_ms", "live_delay_ms",
	} {
		distributions.Charts = append(distributions.Charts, r.newDistributionChart(metric))
		distributions.Tables = append(distributions.Tables, r.tabulateByLink(metric))
	}
	distributions.Tables = append(distributions.Tables, r.tabulateByLink("freeze_pct"), r.tabulateTail())
	sections := []section{{Title: "What viewers saw and heard", Tables: r.tabulateExperience()}, distributions}
	for _, run := range r.Runs {
		sections = append(sections, section{Title: fmt.Sprintf("Timeline of seed %d", run.Seed), Charts: []*chart{
			newTimelineChart(run, "Viewers with moving video", []string{"playing"}, func(s metrics.Second) []float64 { return []float64{s.Playing} }),
			newTimelineChart(run, "Viewers with frozen video", []string{"frozen or offline"}, func(s metrics.Second) []float64 { return []float64{s.Frozen} }),
			newTimelineChart(run, "Viewers with an impaired second", []string{"impaired"},
				func(s metrics.Second) []float64 { return []float64{s.Impaired} }),
			newTimelineChart(run, "Joins per second", []string{"taps", "admitted", "refused"}, func(s metrics.Second) []float64 { return []float64{s.Taps, s.Joins, s.Refusals} }),
			newTimelineChart(run, "Recoveries per second", []string{"resumes", "restarts"}, func(s metrics.Second) []float64 { return []float64{s.Resumes, s.Restarts} }),
		}})
		sections = append(sections, section{Title: fmt.Sprintf("Where the time of seed %d went", run.Seed), Tables: run.TimeTables})
	}
	sections = append(sections, section{Title: "Details", Tables: []table{
		r.tabulateMetrics(), r.tabulateRecovery(), r.tabulateSmallShows(), r.tabulateExclusions(), r.tabulateRuns(), r.tabulateHosts(), r.tabulateQuietHosts(),
	}})
	return pageTemplate.Execute(output, struct {
		*Report
		Sections []section
	}{r, sections})
}
