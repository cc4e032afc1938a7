package runner

import (
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
)

// wallClockSampleInterval is the precision with which the audit knows the time of a step of the wall clock.
const wallClockSampleInterval = 100 * time.Millisecond

// sampleWallClock records the wall clock's drift until the run ends, and once afterwards.
func (e *execution) sampleWallClock() {
	for {
		hasEnded := e.ctx.Err() != nil
		now := time.Now()
		offset := e.getOffset(now)
		wallOffset := e.getOffset(now.Round(0)) // Round(0) removes the monotonic reading.
		sample := record.WallClockSample{Time: offset, Drift: wallOffset - offset}
		e.result.WallClockSamples = append(e.result.WallClockSamples, sample)
		if hasEnded {
			return
		}
		e.sleepUntil(now.Add(wallClockSampleInterval))
	}
}
