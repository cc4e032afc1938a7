package shard

import (
	"time"

	"github.com/liverelay/liverelay/internal/support/timerwheel"
)

// RequestPreciseWake makes the shard poll the session at deadline, the result of its current Poll, instead of up to
// udpio.LongWakeInterval later. Each such wake-up costs as much as several sends. See journal/wake-grid.md.
func (s *Session) RequestPreciseWake(now, deadline time.Time) {
	if !deadline.IsZero() {
		s.shard.conn.RequestPreciseWake(now, now.Add(max(deadline.Sub(now), 0)+timerwheel.Resolution))
	}
}
