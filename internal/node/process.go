package node

import (
	"context"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/support/hugepages"
	"github.com/liverelay/liverelay/internal/support/logwriter"
	"github.com/liverelay/liverelay/internal/support/processors"
)

// RunProcess is Run for a node that owns its process: it reads configPath and the environment, and sets the default logger.
func RunProcess(ctx context.Context, role config.Role, configPath string, exitOnStdinClose bool) error {
	configuration, err := config.Load(configPath, role, os.Environ())
	if err != nil {
		return err
	}
	logger, closeLog, err := StartLogger(ctx, configuration.Log)
	if err != nil {
		return err
	}
	defer closeLog()
	slog.SetDefault(logger.With("node", configuration.Node.Name))
	if exitOnStdinClose {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin)
			closeLog()
			os.Exit(1)
		}()
	}
	// A store's fsync blocks its processor until the runtime's monitor thread notices.
	if role != config.RoleStore {
		go processors.ScaleWithLoad(ctx)
	}
	if role == config.RoleRelay {
		go hugepages.CollapseMemory(ctx)
	}
	return Run(ctx, role, configuration, slog.Default())
}

// StartLogger returns a server's logger for standard error, whose reader can neither block nor end the process.
// closeLog writes the buffered lines.
func StartLogger(ctx context.Context, settings config.Log) (logger *slog.Logger, closeLog func(), err error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(settings.Level)); err != nil {
		return nil, nil, err
	}
	// The runtime exits after EPIPE on standard error unless SIGPIPE is handled. Children would inherit signal.Ignore.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	output := logwriter.Start(os.Stderr, func(lineCount int) {
		slog.WarnContext(logwriter.WithoutFlush(ctx), "dropped log lines, because standard error is read too slowly",
			"count", lineCount)
	})
	options := &slog.HandlerOptions{Level: level}
	var handler slog.Handler = slog.NewTextHandler(output, options)
	if settings.Format == "json" {
		handler = slog.NewJSONHandler(output, options)
	}
	return slog.New(logwriter.FlushingHandler{Handler: handler, Writer: output}), output.Close, nil
}
