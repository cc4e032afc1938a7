package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"strings"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/multihost"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/report"
	"github.com/liverelay/liverelay/internal/loadtest/runner"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// gcPercent trades memory for fewer collections, each of which delays the workers.
const gcPercent = 300

type runCommand struct {
	Scenario  string  `arg:"" help:"Scenario file (TOML)."`
	Scale     string  `required:"" placeholder:"NAME" help:"One of the scenario's scales, such as cores8."`
	OutputDir string  `required:"" placeholder:"DIR" help:"Receives the reports and records, replacing those of an earlier run."`
	Seed      *uint64 `placeholder:"N" help:"Replaces the scenario's seed."`
	Shrink    float64 `default:"1" placeholder:"FACTOR" help:"Shrinks viewers, rates and capacity: both 4 and 0.25 leave a quarter. The status is then at best partial."`
	Client    string  `default:"sdk" enum:"sdk,sdk-cold,whep" help:"One of ${enum}."`
	HTTP3     bool    `name:"http3" help:"Viewers reach the gateway over HTTP/3."`

	MaxRuns    int            `default:"10" help:"Most runs to pool when a percentile has too few samples."`
	Workers    uint           `placeholder:"N" help:"Generator threads. The default is one per core."`
	GRO        bool           `name:"gro" help:"Receive with UDP_GRO, to fit more viewers on a host. The viewers per core are then not comparable."`
	WarmUp     *time.Duration `help:"Replaces the scale's warm-up. The status is then at best partial."`
	CPUProfile bool           `name:"cpu-profile" help:"Save cpu.pprof of the generator in DIR/run-N, and of each node in DIR/run-N/cluster/NODE."`
	Counters   bool           `help:"Sample the nodes' counters every second, for DIR/counters.csv. A run across hosts always does."`
	Liverelay  string         `placeholder:"FILE" help:"The liverelay binary. The default is the one beside this program."`
	NodeEnv    []string       `sep:"none" placeholder:"NAME=VALUE" help:"Environment variable for every node, such as LIVERELAY_RELAY_GSO=false."`

	BackgroundViewers bool `help:"Most viewers whom no event hits only acknowledge their media after their join."`

	SeveralHosts hostFlags `embed:"" group:"Several hosts"`

	WHIPURL   string `group:"External server" name:"whip-url" and:"external" xor:"server" placeholder:"URL" help:"WHIP endpoint of a server on 127.0.0.1, to use instead of a new cluster. {show} stands for the show's name."`
	WHEPURL   string `group:"External server" name:"whep-url" and:"external" placeholder:"URL" help:"Its WHEP endpoint. Needs --client whep."`
	ServerPID []int  `group:"External server" name:"server-pid" placeholder:"PID" help:"Its processes, for CPU time and memory."`
	Token     string `group:"External server" help:"Its bearer token."`
	CAFile    string `group:"External server" name:"ca-file" placeholder:"FILE" help:"PEM certificates that authenticate its HTTPS URLs."`
}

func (c *runCommand) Run(ctx context.Context) error {
	options, err := c.buildOptions()
	if err != nil {
		return err
	}
	if err := removeEarlierResults(c.OutputDir); err != nil {
		return err
	}
	debug.SetGCPercent(gcPercent)
	if options.HostPlan != nil {
		return runOwnShare(ctx, options, c.OutputDir)
	}
	for index := 0; ; index++ {
		options.Directory = record.GetRunDirectory(c.OutputDir, index)
		fmt.Fprintf(os.Stderr, "Running %s at scale %s with seed %d\n", options.Scenario.Name, c.Scale, options.Seed)
		if err := runner.Run(ctx, options); err != nil {
			return err
		}
		result, err := report.Generate(c.OutputDir)
		if err != nil {
			return err
		}
		if !result.NeedsMoreSamples || result.Status != report.StatusPartial || index+1 >= c.MaxRuns {
			return showResult(result, c.OutputDir)
		}
		fmt.Fprintln(os.Stderr, "A required percentile has too few samples: pooling another run")
		options.Seed++
	}
}

func showResult(result *report.Report, outputDirectory string) error {
	result.WriteSummary(os.Stdout)
	fmt.Printf("Report: %s\n", filepath.Join(outputDirectory, "report.html"))
	if result.Status != report.StatusPass {
		return fmt.Errorf("status is %s", result.Status)
	}
	return nil
}

func (c *runCommand) buildOptions() (options runner.Options, err error) {
	options = runner.Options{
		ScaleName: c.Scale, ShrinkFactor: c.Shrink, Client: c.Client, NodeEnvironment: c.NodeEnv,
		WorkerCount: int(c.Workers), GRO: c.GRO, SaveProfiles: c.CPUProfile, Progress: os.Stderr, UsesHTTP3: c.HTTP3,
		HasBackgroundViewers: c.BackgroundViewers, SamplesCounters: c.Counters,
	}
	if c.WarmUp != nil {
		options.WarmUp = *c.WarmUp
		if options.WarmUp <= 0 {
			return options, fmt.Errorf("--warm-up = %v, expected a positive duration", options.WarmUp)
		}
	}
	if options.ScenarioText, err = os.ReadFile(c.Scenario); err != nil {
		return options, err
	}
	if options.Scenario, err = scenario.Parse(options.ScenarioText); err != nil {
		return options, fmt.Errorf("%s: %w", c.Scenario, err)
	}
	if _, err = options.Scenario.SelectScale(c.Scale, c.Shrink); err != nil {
		return options, err
	}
	if options.Seed = options.Scenario.Seed; c.Seed != nil {
		options.Seed = *c.Seed
	}
	if options.HostPlan, err = c.SeveralHosts.buildPlan(); err != nil {
		return options, err
	}
	if c.WHIPURL != "" {
		options.External = &runner.ExternalServer{WHIPURL: c.WHIPURL, WHEPURL: c.WHEPURL, Token: strings.TrimSpace(c.Token), CAFile: c.CAFile, ProcessIDs: c.ServerPID}
		return options, nil
	}
	options.Executable, err = findLiverelay(c.Liverelay)
	return options, err
}

func findLiverelay(path string) (string, error) {
	if path == "" {
		ownPath, err := os.Executable()
		if err != nil {
			return "", err
		}
		path = filepath.Join(filepath.Dir(ownPath), "liverelay")
	}
	path, err := exec.LookPath(path)
	if err != nil {
		return "", fmt.Errorf("%w; build both programs with `go build -o bin/ ./cmd/...`, or pass --liverelay", err)
	}
	return path, nil
}

// removeEarlierResults keeps an earlier run's records from being pooled, and its report from being read
// as this one's. It deletes only what a run writes.
func removeEarlierResults(outputDirectory string) error {
	var paths []string
	results, _ := fs.Glob(os.DirFS(outputDirectory), multihost.ResultPattern) // Fails only on a bad pattern.
	for _, name := range append(results, "report.json", "report.html", report.TimeTableFileName, report.CountersFileName) {
		paths = append(paths, filepath.Join(outputDirectory, name))
	}
	for index := 0; ; index++ {
		runDirectory := record.GetRunDirectory(outputDirectory, index)
		if _, err := os.Stat(runDirectory); err != nil {
			break
		}
		for _, name := range []string{record.FileName, runner.ClusterDirectoryName, runner.ProfileFileName} {
			paths = append(paths, filepath.Join(runDirectory, name))
		}
	}
	var err error
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}
