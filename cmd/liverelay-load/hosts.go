package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/multihost"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/report"
	"github.com/liverelay/liverelay/internal/loadtest/runner"
	"github.com/liverelay/liverelay/internal/loadtest/system"
)

// hostFlags are the flags of a run across several hosts.
type hostFlags struct {
	Hosts       string    `and:"hosts" xor:"server" placeholder:"FILE" help:"One IPv4 address per line, with an optional weight."`
	HostIndex   uint      `and:"hosts" placeholder:"N" help:"This host's position in the list, from 0."`
	StartTime   time.Time `and:"hosts" placeholder:"TIME" help:"When the shows start, in RFC 3339 format."`
	KeyDir      string    `and:"hosts" type:"existingdir" placeholder:"DIR" help:"Keys for region1, region2 and so on."`
	RemoteShare float64   `default:"0.01" help:"Share of the viewers that may join at a relay of another host."`
	// SetClock keeps a drifting clock from making a run invalid. It is off because it changes the machine's time. Turn
	// it on where nothing else synchronizes the machines. See journal/full-size.md.
	SetClock bool `help:"Keep this machine's clock near the first host's throughout the run. Needs root."`
}

// buildPlan returns nil without --hosts.
func (f *hostFlags) buildPlan() (*multihost.Plan, error) {
	if f.Hosts == "" {
		return nil, nil
	}
	text, err := os.ReadFile(f.Hosts)
	if err != nil {
		return nil, err
	}
	hosts, err := multihost.ParseHosts(string(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.Hosts, err)
	}
	if f.HostIndex >= uint(len(hosts)) {
		return nil, fmt.Errorf("--host-index = %d, expected less than the %d hosts in %s", f.HostIndex, len(hosts), f.Hosts)
	}
	if isShare := f.RemoteShare >= 0 && f.RemoteShare <= 1; !isShare {
		return nil, fmt.Errorf("--remote-share = %v, expected 0 to 1", f.RemoteShare)
	}
	plan := &multihost.Plan{
		Hosts: hosts, OwnIndex: int(f.HostIndex), StartTime: f.StartTime,
		Keys: auth.KeyDirectory(f.KeyDir), RemoteShare: f.RemoteShare,
	}
	if f.SetClock {
		plan.StepWallClock = system.StepWallClock
	}
	return plan, nil
}

// runOwnShare runs this host's part of the scenario. Only the merge can give it a status.
func runOwnShare(ctx context.Context, options runner.Options, outputDirectory string) error {
	options.Directory = record.GetRunDirectory(outputDirectory, 0)
	if err := runner.Run(ctx, options); err != nil {
		return err
	}
	run, err := record.Read(options.Directory)
	if err != nil {
		return err
	}
	path, err := multihost.Reduce(run, options.Directory, outputDirectory)
	if err == nil {
		fmt.Printf("Collect %s with the other hosts' results, and run liverelay-load merge.\n", path)
	}
	return err
}

type mergeCommand struct {
	Directory string `arg:"" type:"existingdir" help:"Holds each host's host-N.result, and receives the reports."`
}

func (c *mergeCommand) Run() error {
	result, err := report.Generate(c.Directory)
	if err != nil {
		return err
	}
	return showResult(result, c.Directory)
}
