// Command liverelay runs the nodes of a live video relay network, and its operator tools.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/liverelay/liverelay/internal/node/version"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

// errorOutputTimeout lets a failed node exit, and be restarted, while the reader of standard error is blocked.
const errorOutputTimeout = 2 * time.Second

// commandLine lists the commands. A Run method may take a context.Context, which ends at the
// first SIGINT or SIGTERM.
type commandLine struct {
	Dev      devCommand      `cmd:"" help:"Run a cluster on loopback that plays a demo show."`
	Gateway  nodeCommand     `cmd:"" help:"Run a gateway: WHIP, WHEP and the player over HTTPS."`
	Relay    nodeCommand     `cmd:"" help:"Run a relay."`
	Store    nodeCommand     `cmd:"" help:"Run a ticket store replica."`
	Ingest   ingestCommand   `cmd:"" help:"Accept RTMP, RTMPS and SRT, and transcode with ffmpeg."`
	Egress   nodeCommand     `cmd:"" help:"Record shows, and serve replays, clips, live HLS and thumbnails."`
	Token    tokenCommand    `cmd:"" help:"Print a session token (JWT)."`
	Publish  publishCommand  `cmd:"" help:"Publish the demo clip or a synthetic stream over WHIP."`
	Watch    watchCommand    `cmd:"" help:"Watch a show with the SDK."`
	Keys     keysCommand     `cmd:"" help:"Generate and rotate a deployment's keys."`
	Shows    showsCommand    `cmd:"" help:"Inspect, back up and repair the registry of shows."`
	Validate validateCommand `cmd:"" help:"Check a configuration and its key files."`
	Doctor   doctorCommand   `cmd:"" help:"Check a running node's host, advertised addresses and peers."`
	Version  versionCommand  `cmd:"" help:"Print the version."`
}

type versionCommand struct{}

func (versionCommand) Run() error {
	_, err := fmt.Printf("liverelay %s %s %s/%s\n", version.Get(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}

func main() {
	periodic.RandomizePhase()
	command := kong.Parse(&commandLine{},
		kong.Name("liverelay"),
		kong.Description("A relay network for live video."),
		kong.ShortUsageOnError(),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.BindFor(newSignalContext()))
	if err := command.Run(); err != nil {
		time.AfterFunc(errorOutputTimeout, func() { os.Exit(1) })
		command.FatalIfErrorf(err)
	}
}

// newSignalContext returns a context that ends at the first signal. A second signal exits at once.
func newSignalContext() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	go func() {
		<-signals
		cancel()
		slog.Error("exiting at the second signal", "signal", (<-signals).String()) // This flushes a node's log.
		os.Exit(1)
	}()
	return ctx
}
