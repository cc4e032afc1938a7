package main

import (
	"context"
	"io"
	"log/slog"
	"os"

	"github.com/alecthomas/kong"

	"github.com/liverelay/liverelay/internal/config"
	"github.com/liverelay/liverelay/internal/node"
)

type configFlag struct {
	Config string `short:"c" env:"LIVERELAY_CONFIG" placeholder:"FILE" help:"YAML configuration file. LIVERELAY_<SECTION>_<KEY> variables override it."`
}

type nodeCommand struct {
	configFlag
	ExitOnStdinClose bool `hidden:"" help:"Exit when standard input closes. Ends the children of a killed dev or load run."`
}

func (c *nodeCommand) Run(ctx context.Context, command *kong.Context) error {
	role := config.Role(command.Command())
	configuration, err := config.Load(c.Config, role, os.Environ())
	if err != nil {
		return err
	}
	logger, err := newLogger(configuration.Log)
	if err != nil {
		return err
	}
	slog.SetDefault(logger.With("node", configuration.Node.Name))
	if c.ExitOnStdinClose {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin)
			os.Exit(1)
		}()
	}
	return node.Run(ctx, role, configuration, slog.Default())
}

func newLogger(settings config.Log) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(settings.Level)); err != nil {
		return nil, err
	}
	options := &slog.HandlerOptions{Level: level}
	if settings.Format == "json" {
		return slog.New(slog.NewJSONHandler(os.Stderr, options)), nil
	}
	return slog.New(slog.NewTextHandler(os.Stderr, options)), nil
}
