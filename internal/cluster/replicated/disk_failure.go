package replicated

import (
	"context"
	"fmt"
)

// writeFile runs a store's write, unless an earlier one has failed. After a failed write or fsync the file's content
// is unknown, so the store must stop, and recover from its peers at the next start.
func (l *Log[K, E]) writeFile(write func([]E) error, entries []E) error {
	if l.diskFailure.Err() == nil {
		if err := write(entries); err != nil {
			l.reportDiskFailure(fmt.Errorf("write %s: %w", l.file.path, err))
		}
	}
	return context.Cause(l.diskFailure)
}

// WaitForDiskError returns a store's first write error, or nil when ctx ends. A member runs on without its disk.
func (l *Log[K, E]) WaitForDiskError(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-l.diskFailure.Done():
		return context.Cause(l.diskFailure)
	}
}
