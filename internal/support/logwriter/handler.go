package logwriter

import (
	"context"
	"log/slog"
)

type withoutFlushKey struct{}

// WithoutFlush returns a context for frequent records, which share a system call and which a crash may lose.
func WithoutFlush(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutFlushKey{}, true)
}

// FlushingHandler flushes Writer after each record, because nothing can do so after a panic or a fatal runtime error.
type FlushingHandler struct {
	// Handler writes to Writer.
	slog.Handler
	Writer *Writer
}

// Handle implements slog.Handler.
func (h FlushingHandler) Handle(ctx context.Context, record slog.Record) error {
	if ctx.Value(withoutFlushKey{}) == nil {
		defer h.Writer.Flush()
	}
	return h.Handler.Handle(ctx, record)
}

// WithAttrs implements slog.Handler.
func (h FlushingHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return FlushingHandler{h.Handler.WithAttrs(attributes), h.Writer}
}

// WithGroup implements slog.Handler.
func (h FlushingHandler) WithGroup(name string) slog.Handler {
	return FlushingHandler{h.Handler.WithGroup(name), h.Writer}
}
