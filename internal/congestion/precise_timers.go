package congestion

import (
	"time"

	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// PreciseStartDuration is how long a new sender's timers are precise. It covers a first keyframe on a slow link.
const PreciseStartDuration = 400 * time.Millisecond

// minBurstHeadroom leaves room for keyframes, repairs and a backlog.
const minBurstHeadroom = 2.0

// NeedsPreciseTimers reports whether one burst of burstSize bytes per udpio.LongWakeInterval is too little for a
// stream of streamRate bytes per second, as behind a shallow buffer. See journal/wake-grid.md.
func NeedsPreciseTimers(burstSize int, streamRate float64) bool {
	return float64(burstSize) < minBurstHeadroom*streamRate*udpio.LongWakeInterval.Seconds()
}
