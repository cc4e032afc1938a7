package main

import (
	"context"
	"log/slog"
	"os"

	"github.com/liverelay/liverelay/internal/node/dev"
)

type devCommand struct {
	StateDirectory string `name:"state-dir" placeholder:"DIR" help:"Directory for keys, logs, data and cluster.json. Default: a temporary directory, removed at exit."`
	WebhookURL     string `name:"webhook-url" placeholder:"URL" help:"Receiver of webhooks, which are signed with webhook.secret in the state directory."`
}

func (c *devCommand) Run(ctx context.Context) (err error) {
	options := dev.Options{
		StateDirectory: c.StateDirectory, WebhookURL: c.WebhookURL, Output: os.Stdout,
		Logger: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})),
	}
	if options.Executable, err = os.Executable(); err != nil {
		return err
	}
	if options.StateDirectory != "" {
		return dev.Run(ctx, options)
	}
	if options.StateDirectory, err = os.MkdirTemp("", "liverelay-dev-"); err != nil {
		return err
	}
	if err := dev.Run(ctx, options); err != nil {
		return err // The directory stays, because the error refers to its logs.
	}
	return os.RemoveAll(options.StateDirectory)
}
