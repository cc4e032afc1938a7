package playout

import (
	"slices"
	"time"
)

// Lateness recurs if recurrenceCount of the latest windows have had it. journal/presentation-deadline.md compares other
// values.
const (
	latenessWindow      = 2500 * time.Millisecond
	latenessWindowCount = 12
	recurrenceCount     = 2
	// A window does not end at a frame that is minBacklogLateness late, so that one interruption counts once.
	minBacklogLateness = 100 * time.Millisecond
	// Audio that was given up would have needed more than the time that it was awaited.
	skippedAudioLateness = 80 * time.Millisecond
)

// latenessMeter measures by how much the frames of a track arrive later than its fastest ones.
type latenessMeter struct {
	// peaks holds each window's maximum, the present one first.
	peaks         [latenessWindowCount]time.Duration
	windowEndTime time.Duration
	recurring     time.Duration
}

func (m *latenessMeter) addFrame(now time.Duration, frame *Frame, lateness time.Duration) {
	isBacklog := lateness >= minBacklogLateness
	if now >= m.windowEndTime && (!isBacklog || now >= m.windowEndTime+latenessWindow) {
		sorted := m.peaks
		slices.Sort(sorted[:])
		m.recurring = sorted[latenessWindowCount-recurrenceCount]
		copy(m.peaks[1:], m.peaks[:])
		m.peaks[0], m.windowEndTime = 0, now+latenessWindow
	}
	if isBacklog && frame.kind() == Audio && frame.IsAfterGap {
		lateness += skippedAudioLateness
	}
	m.peaks[0] = max(m.peaks[0], lateness)
}
