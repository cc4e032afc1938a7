package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

type browserAuctionCommand struct {
	Scenario     string        `arg:"" help:"Scenario file (TOML). Only its links, and the uplink and delay of its first encoder, are used."`
	Links        []string      `default:"wifi,cell_good" help:"Link classes. Each gets a Chromium and an SDK viewer. Allow 1 core for each, and 2 for the publisher."`
	Cues         int           `default:"120" help:"Cues to post, about two a second."`
	Warmup       time.Duration `default:"10s" help:"Time from the last join to the first cue."`
	CameraHeight int           `default:"720" enum:"180,360,720" help:"One of ${enum}."`
	Seed         uint64        `default:"1" help:"Seed of the links."`
	Chromium     string        `default:"chromium" placeholder:"FILE" help:"The browser. The default is chromium on PATH."`
	Liverelay    string        `placeholder:"FILE" help:"The liverelay binary. The default is the one beside this program."`
}

func (c *browserAuctionCommand) Run(ctx context.Context) error {
	options, err := c.loadOptions()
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
	viewers, err := testbed.MeasureAuction(ctx, options, directory)
	if err != nil {
		return err
	}
	return browser.WriteAuctionReport(os.Stdout, viewers, c.Cues)
}

func (c *browserAuctionCommand) loadOptions() (options browser.AuctionOptions, err error) {
	if c.Cues < 1 || c.Cues > browser.MaxCueCount {
		return options, fmt.Errorf("--cues = %d, expected 1 to %d", c.Cues, browser.MaxCueCount)
	}
	loaded, err := scenario.Load(c.Scenario)
	if err != nil {
		return options, err
	}
	random, encoder := scenario.NewRandom(c.Seed, 0), loaded.Encoders[0]
	options = browser.AuctionOptions{
		PresentationDelay: time.Duration(encoder.PresentationDelayMs) * time.Millisecond,
		CameraWidth:       c.CameraHeight * 16 / 9, CameraHeight: c.CameraHeight,
		PublisherLink: link.Parameters{
			RTT: encoder.UplinkRTTMs.DrawMilliseconds(random), LossPercent: encoder.UplinkLossPct.Draw(random), UpKbps: encoder.UplinkKbps.Draw(random),
		},
		WarmupDuration: c.Warmup, CueCount: c.Cues, Seed: c.Seed,
	}
	for _, name := range c.Links {
		index := slices.IndexFunc(loaded.Links, func(class scenario.Link) bool { return class.Name == name })
		if index < 0 {
			return options, fmt.Errorf("--links has %q, expected the name of a link in %s", name, c.Scenario)
		}
		options.ViewerLinks = append(options.ViewerLinks, browser.NamedLink{Name: name, Parameters: loaded.Links[index].DrawParameters(random)})
	}
	return options, nil
}
