package sender

import (
	"cmp"
	"time"
)

// This file refills a viewer's buffer after a continuation. journal/herd-backlog.md has the measurements.
const (
	// minRefillBundleSize, in bytes, lets the parity of a slow link's bundle cover about three frames.
	minRefillBundleSize = 20_000
	// For audioCopyDuration, the audio may be so late that no repair of it would be in time.
	audioCopyDuration = 300 * time.Millisecond
	// For meteredDuration after a resume, a viewer whose buffer allows it gets its backlog at meteredSpeed times real
	// time. At the links' rates, the backlogs of a dead relay's viewers would delay the resumes that are still queued.
	meteredDuration = 2 * time.Second
	meteredSpeed    = 1.25
	// A metered backlog leaves the viewer time for meteredRepairRounds.
	meteredRepairRounds = 2
)

// isRefilling reports whether the viewer's buffer is still low after a continuation.
func (s *Sender) isRefilling(now time.Duration) bool {
	return s.isContinued && now < s.lowBufferEndTime
}

// computePathRate keeps the queue of a link with little spare capacity short during a refill, because each repair
// waits behind it.
func (s *Sender) computePathRate() float64 {
	if s.isRefilling(s.lastTime) && s.path.Capacity() < s.egressRate {
		return s.path.ShortQueuePacingRate()
	}
	return s.path.PacingRate()
}

// shouldCopyFirstAudio reports whether audio packets are sent twice at the start of a continuation.
func (s *Sender) shouldCopyFirstAudio() bool {
	return s.isContinued && s.lastTime-s.pathStartTime < audioCopyDuration && s.path.RTT() > maxHeldRepairRTT &&
		!s.isTCP && !s.followsDeadline()
}

// chooseBacklogPause returns the pause after a bundle of size bytes that has not brought the viewer to live.
func (s *Sender) chooseBacklogPause(now time.Duration, size int) time.Duration {
	isAfterResume := s.isContinued && s.pathStartTime == 0 && now < meteredDuration
	_, backlog := s.schedule.peekVideo()
	if !isAfterResume || backlog == 0 || s.config.DisableBatching || s.followsDeadline() || s.path.Capacity() < s.egressRate {
		return 0
	}
	level := cmp.Or(s.bundles.bufferDelay, fullBufferDelay) - bufferReserve - backlog
	spareTime := max(level-meteredRepairRounds*(s.path.RTT()+repairOverhead), 0)
	duration := time.Duration(float64(size) / (meteredSpeed * s.egressRate / egressFactor) * float64(time.Second))
	s.bundles.meterTime = min(s.bundles.meterTime+duration, now+spareTime)
	return truncatePause(min(s.bundles.meterTime-now, maxPause))
}
