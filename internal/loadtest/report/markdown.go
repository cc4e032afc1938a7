package report

import (
	"bytes"
	"fmt"
	"strings"
)

// TimeTableFileName is the Markdown form of each run's tables of where the time goes.
const TimeTableFileName = "time-table.md"

func (r *Report) formatTimeTables() []byte {
	var text bytes.Buffer
	escaper := strings.NewReplacer("|", `\|`, "<", `\<`, "\n", " ")
	writeRow := func(cells []string) {
		fmt.Fprintf(&text, "| %s |\n", strings.Join(mapValues(cells, escaper.Replace), " | "))
	}
	for _, run := range r.Runs {
		fmt.Fprintf(&text, "%s at `%s`, shrink factor %g, seed %d, %d viewers at the peak: %s.\n\n",
			escaper.Replace(r.Scenario), escaper.Replace(r.ScaleName), r.ShrinkFactor, run.Seed, run.PeakViewers, r.Status)
		for _, figures := range run.TimeTables {
			if len(figures.Rows) == 0 {
				continue
			}
			writeRow(append([]string{figures.Title}, figures.Header[1:]...))
			fmt.Fprintf(&text, "|%s\n", strings.Repeat("---|", len(figures.Header)))
			for _, row := range figures.Rows {
				writeRow(row)
			}
			text.WriteByte('\n')
		}
	}
	return text.Bytes()
}
