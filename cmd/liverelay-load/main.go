// Command liverelay-load runs load and fault scenarios against liverelay, and audits their records.
package main

import (
	"context"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

type commandLine struct {
	Run            runCommand            `cmd:"" help:"Run a scenario, and write report.json and report.html. Exits 0 only on a pass."`
	Merge          mergeCommand          `cmd:"" help:"Merge the results of a run across hosts into one report. Exits 0 only on a pass."`
	Audit          auditCommand          `cmd:"" help:"Check the records of a run against the promises P1 to P7."`
	Browser        browserCommand        `cmd:"" help:"Measure the player's first frame and recovery in Chromium, on a scenario's links."`
	BrowserAuction browserAuctionCommand `cmd:"" help:"Measure when Chromium and the SDK present the same cues of a camera's show."`
	Roofline       rooflineCommand       `cmd:"" help:"Measure the most viewers that one core of this machine could serve."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	command := kong.Parse(&commandLine{},
		kong.Name("liverelay-load"),
		kong.Description("A load and fault generator for liverelay and other WHIP and WHEP servers."),
		kong.ShortUsageOnError(),
		kong.BindFor(ctx))
	command.FatalIfErrorf(command.Run())
}
