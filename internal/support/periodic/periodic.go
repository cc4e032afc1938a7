// Package periodic aligns a process's periodic work, so that tasks whose intervals are multiples of each other share
// one wake-up. A wake-up costs far more than such a task. See journal/idle-cost.md.
package periodic

import (
	"context"
	"math/rand/v2"
	"time"
)

var phase time.Duration

// RandomizePhase keeps the processes of a fleet from acting at the same moments. It must precede all other calls.
func RandomizePhase() { phase = rand.N(time.Hour) }

// After is time.After for the next multiple of interval, which is at most interval away.
func After(interval time.Duration) <-chan time.Time {
	elapsed := (time.Duration(time.Now().UnixNano()) + phase) % interval
	return time.After(interval - elapsed)
}

// Run calls task at each multiple of interval, until ctx ends.
func Run(ctx context.Context, interval time.Duration, task func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-After(interval):
			task()
		}
	}
}

// Sleep returns after duration, or when ctx ends. It reports whether ctx is still running, and aligns nothing.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}
