package playout

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

const (
	// A picture is frozen when it has stood for freezeThreshold, and for freezeMargin more than 1.5 times
	// the show's frame interval.
	freezeThreshold = 200 * time.Millisecond
	freezeMargin    = 150 * time.Millisecond
	// ongoingFreezeDelay is when a freeze that has not ended starts to count. Until then, the next frame may
	// still reveal a low frame rate.
	ongoingFreezeDelay = 1500 * time.Millisecond
)

// Statistics holds a Player's counters and current state. No counter ever decreases.
type Statistics struct {
	// VideoFrameCount includes the frames that were only decoded.
	VideoFrameCount, AudioFrameCount uint64
	// SkipCount counts the jumps of the picture, rendition switches included. Consecutive jumps count once.
	SkipCount uint64
	// WatchDuration is the time since the first picture, without pauses and suspensions.
	WatchDuration time.Duration
	// FreezeCount and FreezeDuration cover the frozen pictures, the current one included.
	FreezeCount    uint64
	FreezeDuration time.Duration
	// BufferDelay is the current playout delay, and TargetDelay the one that the Player steers to.
	BufferDelay, TargetDelay time.Duration
	// PictureCaptureTime belongs to the latest displayed frame, in Unix microseconds. Delay is the time from it to that
	// frame's presentation, or that of the audio while there is no video. It is 0 without Timing.ClockOffset.
	PictureCaptureTime int64
	Delay              time.Duration
	// PresentationDelay is that of the Timing.
	PresentationDelay time.Duration
	// VideoTrack is the track of the latest video frame, or 0.
	VideoTrack media.Track
}

// freezeMeter measures watch time and freezes.
type freezeMeter struct {
	hasPicture bool
	// pictureTime is when the current picture appeared.
	pictureTime time.Duration
	// isFrozen is true if the current picture already counts as a freeze.
	isFrozen bool
	// The totals cover the earlier pictures.
	watchDuration, freezeDuration time.Duration
	freezeCount                   uint64
}

func computeFreezeThreshold(frameInterval time.Duration) time.Duration {
	return max(freezeThreshold, frameInterval*3/2+freezeMargin)
}

func (m *freezeMeter) advanceTime(now, frameInterval time.Duration) {
	if m.hasPicture && now-m.pictureTime > max(computeFreezeThreshold(frameInterval), ongoingFreezeDelay) {
		m.isFrozen = true
	}
}

func (m *freezeMeter) addPicture(presentationTime, frameInterval time.Duration) {
	if m.hasPicture {
		m.isFrozen = m.isFrozen || presentationTime-m.pictureTime > computeFreezeThreshold(frameInterval)
		m.endPicture(presentationTime)
	}
	m.hasPicture = true
	m.pictureTime = presentationTime
}

// endPicture adds the current picture to the totals.
func (m *freezeMeter) endPicture(endTime time.Duration) {
	if !m.hasPicture {
		return
	}
	duration := max(endTime-m.pictureTime, 0)
	m.watchDuration += duration
	if m.isFrozen {
		m.freezeCount++
		m.freezeDuration += duration
	}
	m.hasPicture = false
	m.isFrozen = false
}

// Statistics returns the counters from New to the latest Poll.
func (p *Player) Statistics() Statistics {
	meter := p.freezes
	meter.endPicture(p.pollTime)
	statistics := p.statistics
	statistics.WatchDuration = meter.watchDuration
	statistics.FreezeCount = meter.freezeCount
	statistics.FreezeDuration = meter.freezeDuration
	statistics.TargetDelay, statistics.PresentationDelay = p.targetDelay(), p.timing.PresentationDelay
	return statistics
}

// RecordSuspension reports that the process has not run since the latest Poll. The time from then to the
// next picture counts neither as watched nor as frozen.
func (p *Player) RecordSuspension() { p.freezes.endPicture(p.pollTime) }
