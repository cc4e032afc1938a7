package main

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/liverelay/liverelay/internal/loadtest/audit"
	"github.com/liverelay/liverelay/internal/loadtest/metrics"
	"github.com/liverelay/liverelay/internal/loadtest/report"
)

type auditCommand struct {
	Directory  string `arg:"" type:"existingdir" help:"Output directory of a run."`
	SafetyOnly bool   `help:"Let only P1 to P5 decide the exit status. P6 and P7 depend on the machine's speed."`
}

func (c *auditCommand) Run() error {
	result, err := report.Build(c.Directory)
	if err != nil {
		return err
	}
	var violated []string
	audit.WriteChecks(os.Stdout, result.Audit)
	for _, check := range result.Audit {
		if check.ViolationCount > 0 {
			violated = append(violated, cmp.Or(strings.Trim(check.Promise, "-"), check.Name))
		}
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	defer table.Flush()
	for _, check := range result.Service {
		fmt.Fprintf(table, "%s\t%s\n", check.Promise, check.FormatRow())
		if !c.SafetyOnly && check.IsRequired() && check.Result == metrics.ResultFail {
			violated = append(violated, check.Promise)
		}
	}
	if len(violated) > 0 {
		return fmt.Errorf("the run violates %s", strings.Join(slices.Compact(violated), ", "))
	}
	for _, host := range result.Runs[0].Hosts {
		if len(host.Problems) > 0 {
			return fmt.Errorf("the audit is incomplete: host %d %s", host.Index, host.Problems[0])
		}
	}
	return nil
}
