package node

import (
	"context"
	"io"
	"log/slog"
	"os"

	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/support/logwriter"
	"github.com/liverelay/liverelay/internal/support/processors"
)

// RunProcess is Run for a node that owns its process: it reads configPath and the environment, and sets the default logger.
func RunProcess(ctx context.Context, role config.Role, configPath string, exitOnStdinClose bool) error {
	configuration, err := config.Load(configPath, role, os.Environ())
	if err != nil {
		return err
	}
	output := logwriter.Start(os.Stderr, func(lineCount int) {
		slog.WarnContext(logwriter.WithoutFlush(ctx), "dropped log lines, because standard error is read too slowly",
			"count", lineCount)
	})
	defer output.Close()
	logger, err := newLogger(configuration.Log, output)
	if err != nil {
		return err
	}
	slog.SetDefault(logger.With("node", configuration.Node.Name))
	if exitOnStdinClose {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin)
			output.Close()
			os.Exit(1)
		}()
	}
	// A store's fsync blocks its processor until the runtime's monitor thread notices.
	if role != config.RoleStore {
		go processors.ScaleWithLoad(ctx)
	}
	return Run(ctx, role, configuration, slog.Default())
}

func newLogger(settings config.Log, output *logwriter.Writer) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(settings.Level)); err != nil {
		return nil, err
	}
	options := &slog.HandlerOptions{Level: level}
	var handler slog.Handler = slog.NewTextHandler(output, options)
	if settings.Format == "json" {
		handler = slog.NewJSONHandler(output, options)
	}
	return slog.New(logwriter.FlushingHandler{Handler: handler, Writer: output}), nil
}
