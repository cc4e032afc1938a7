// Command liverelay-raft runs liverelay's nodes with the Raft ticket store, for `liverelay-load run --liverelay`.
package main

import (
	"context"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/liverelay/liverelay/experiments/raftstore"
	"github.com/liverelay/liverelay/internal/node"
	"github.com/liverelay/liverelay/internal/node/config"
)

func main() {
	var arguments struct {
		Role             string        `arg:"" enum:"gateway,relay,store" help:"One of ${enum}."`
		Config           string        `short:"c" env:"LIVERELAY_CONFIG" placeholder:"FILE" help:"YAML configuration file."`
		ExitOnStdinClose bool          `hidden:""`
		ElectionTimeout  time.Duration `env:"RAFT_ELECTION_TIMEOUT" default:"${election_timeout}" help:"A follower campaigns after 1 to 2 times this silence."`
	}
	command := kong.Parse(&arguments, kong.Vars{"election_timeout": raftstore.DefaultElectionTimeout.String()})
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	implementation := raftstore.NewImplementation(arguments.ElectionTimeout)
	command.FatalIfErrorf(node.RunProcess(ctx, config.Role(arguments.Role), arguments.Config, arguments.ExitOnStdinClose, implementation))
}
