package main

import (
	"context"
	"fmt"
	"os"

	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

type browserCommand struct {
	Scenario  string   `arg:"" help:"Scenario file (TOML). Only its links are used."`
	Measure   []string `default:"join-cold,join-warm,join-prepared,crash,network-change" enum:"join-cold,join-warm,join-prepared,crash,crash-https,network-change" help:"Any of ${enum}."`
	Trials    int      `default:"20" help:"Links to draw. Each gets every measurement."`
	Seed      uint64   `default:"1" help:"Seed of the links."`
	Chromium  string   `default:"chromium" placeholder:"FILE" help:"The browser. The default is chromium on PATH."`
	Liverelay string   `placeholder:"FILE" help:"The liverelay binary. The default is the one beside this program."`
}

func (c *browserCommand) Run(ctx context.Context) error {
	if c.Trials < 1 {
		return fmt.Errorf("--trials = %d, expected at least 1", c.Trials)
	}
	loaded, err := scenario.Load(c.Scenario)
	if err != nil {
		return err
	}
	liverelay, err := findLiverelay(c.Liverelay)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "liverelay-browser-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	testbed, err := browser.StartTestbed(ctx, liverelay, c.Chromium, directory)
	if err != nil {
		return err
	}
	defer testbed.Close()
	return browser.RunBenchmark(ctx, testbed, browser.BenchmarkOptions{Links: loaded.Links, Measurements: c.Measure, TrialCount: c.Trials, Seed: c.Seed}, os.Stdout)
}
