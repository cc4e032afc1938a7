package main

import (
	"context"

	"github.com/alecthomas/kong"

	"github.com/liverelay/liverelay/internal/node"
	"github.com/liverelay/liverelay/internal/node/config"
)

type configFlag struct {
	Config string `short:"c" env:"LIVERELAY_CONFIG" placeholder:"FILE" help:"YAML configuration file. LIVERELAY_<SECTION>_<KEY> variables override it."`
}

type nodeCommand struct {
	configFlag
	ExitOnStdinClose bool `hidden:"" help:"Exit when standard input closes. Ends the children of a killed dev or load run."`
}

func (c *nodeCommand) Run(ctx context.Context, command *kong.Context) error {
	return node.RunProcess(ctx, config.Role(command.Command()), c.Config, c.ExitOnStdinClose)
}
