package shard

import (
	"time"

	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// maxWakeDelay is how long after its deadline an idle shard may wake by design. Any further delay is time in which it
// had work and did not run.
const maxWakeDelay = udpio.LongWakeInterval + udpio.ShortWakeInterval

// busyMeter measures the wall time in which a shard has work. Unlike CPU time, that includes throttling and stolen
// time.
type busyMeter struct {
	// countedTime is how far the time has been counted, and deadline is the result of the latest step.
	countedTime, deadline time.Time
	// busyDuration is the sum, and longestDuration the longest, of the intervals since the latest takeDurations.
	busyDuration, longestDuration time.Duration
}

func (m *busyMeter) startStep(now time.Time) {
	switch {
	case m.deadline.IsZero():
		m.countedTime = now
	case m.deadline.After(m.countedTime):
		m.countedTime = m.deadline.Add(maxWakeDelay)
	}
	m.countUntil(now)
}

func (m *busyMeter) countUntil(now time.Time) {
	duration := max(now.Sub(m.countedTime), 0)
	m.busyDuration += duration
	m.longestDuration = max(m.longestDuration, duration)
	m.countedTime = now
}

func (m *busyMeter) takeDurations() (busy, longest time.Duration) {
	busy, longest = m.busyDuration, m.longestDuration
	m.busyDuration, m.longestDuration = 0, 0
	return busy, longest
}

// EndStep tells the shard when the work of the latest RunStep has ended, including the flush of its datagrams.
// Without it, only the steps that leave work for the next one count as busy time.
func (s *Shard) EndStep(now time.Time) { s.busy.countUntil(now) }
