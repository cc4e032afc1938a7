package report

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/liverelay/liverelay/internal/loadtest/audit"
)

// WriteSummary prints the main figures. The status comes last.
func (r *Report) WriteSummary(output io.Writer) {
	aligned := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	tables := []table{
		r.tabulateRuns(), r.tabulateHosts(), r.tabulateByLink("first_frame_ms"), r.tabulateTail(), r.tabulateRecovery(),
		r.tabulateSmallShows(), r.tabulateBackend(),
	}
	tables = append(tables, r.tabulateExperience()...)
	tables = append(tables, r.Runs[len(r.Runs)-1].TimeTables...)
	tables = append(tables, r.Runs[len(r.Runs)-1].counters.tabulate())
	for _, figures := range append(tables, r.tabulateExclusions(), r.tabulateQuietHosts()) {
		if len(figures.Rows) == 0 {
			continue
		}
		fmt.Fprintf(aligned, "%s%s\n", figures.Title, strings.Join(figures.Header, "\t"))
		for _, row := range figures.Rows {
			fmt.Fprintf(aligned, "  %s\n", strings.Join(row, "\t"))
		}
		fmt.Fprintln(aligned)
	}
	for _, criterion := range r.Criteria {
		fmt.Fprintln(aligned, criterion.FormatRow())
	}
	fmt.Fprintln(aligned)
	aligned.Flush()
	audit.WriteChecks(output, r.Audit)
	fmt.Fprintf(output, "\n%d viewers at the peak, probe share %g\n", r.PeakViewers, r.ProbeShare)
	for _, run := range r.Runs {
		fmt.Fprintf(output, "seed %d: valid generator %t, steal time %v%% of the busy time, %v CPU-seconds of all nodes, refusals %v\n",
			run.Seed, run.Generator.IsValid, run.Generator.StealPct, run.Resources.NodeCPUSeconds, run.RefusalsByReason)
	}
	fmt.Fprintf(output, "%s at %s with client %s: %s, %v viewers per core\n",
		r.Scenario, r.ScaleName, r.Client, r.Status, r.ViewersPerCore)
	for _, reason := range r.Reasons {
		fmt.Fprintf(output, "  %s\n", reason)
	}
}
