package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/media/source"
)

type browserCommand struct {
	Scenario  string   `arg:"" help:"Scenario file (TOML). Only its links are used."`
	Measure   []string `default:"join-cold,join-warm,join-prepared,crash,drain,network-change" enum:"join-cold,join-warm,join-prepared,crash,crash-https,drain,network-change" help:"Any of ${enum}."`
	Trials    int      `default:"20" help:"Links to draw. Each gets every measurement."`
	Parallel  int      `default:"1" help:"Browsers that run at once, each with its own cluster. Allow 4 cores for each."`
	Video     string   `and:"clip" placeholder:"FILE" help:"Annex B H.264 at 30 fps, with a 2 s GOP and one slice per frame."`
	Audio     string   `and:"clip" placeholder:"FILE" help:"Ogg Opus for --video, with one packet per page."`
	Seed      uint64   `default:"1" help:"Seed of the links."`
	Chromium  string   `default:"chromium" placeholder:"FILE" help:"The browser. The default is chromium on PATH."`
	Liverelay string   `placeholder:"FILE" help:"The liverelay binary. The default is the one beside this program."`
}

func (c *browserCommand) Run(ctx context.Context) error {
	if min(c.Trials, c.Parallel) < 1 {
		return fmt.Errorf("--trials = %d and --parallel = %d, expected at least 1 each", c.Trials, c.Parallel)
	}
	loaded, err := scenario.Load(c.Scenario)
	if err != nil {
		return err
	}
	liverelay, err := findLiverelay(c.Liverelay)
	if err != nil {
		return err
	}
	clip, err := c.loadClip()
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "liverelay-browser-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	testbeds := make([]*browser.Testbed, c.Parallel)
	for index := range testbeds {
		testbeds[index], err = browser.StartTestbed(ctx, liverelay, c.Chromium, filepath.Join(directory, fmt.Sprint(index)))
		if err != nil {
			return err
		}
		defer testbeds[index].Close()
	}
	options := browser.BenchmarkOptions{
		Links: loaded.Links, Measurements: c.Measure, TrialCount: c.Trials, Seed: c.Seed, Clip: clip,
	}
	return browser.RunBenchmark(ctx, testbeds, options, os.Stdout)
}

func (c *browserCommand) loadClip() (*source.Demo, error) {
	if c.Video == "" {
		return source.NewDemo(), nil
	}
	video, videoErr := os.ReadFile(c.Video)
	audio, audioErr := os.ReadFile(c.Audio)
	if err := errors.Join(videoErr, audioErr); err != nil {
		return nil, err
	}
	if !bytes.HasPrefix(video, []byte{0, 0, 0, 1}) || !bytes.HasPrefix(audio, []byte("OggS")) {
		return nil, fmt.Errorf("--video %s and --audio %s: expected Annex B H.264 and Ogg Opus", c.Video, c.Audio)
	}
	return source.NewClip(video, audio), nil
}
