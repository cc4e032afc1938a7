package cascade

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

const (
	// maxFrameDelay is the time since capture from which a frame is late. It exceeds a host's uplink plus
	// one repair on the backbone.
	maxFrameDelay = time.Second
	// latenessTimeout is how long a feed or a link counts as late after a late frame.
	latenessTimeout = time.Second
	// A feed's first comparison follows minLateDuration of lateness, plus up to maxComparisonJitter.
	minLateDuration     = 1500 * time.Millisecond
	maxComparisonJitter = 2 * time.Second
	// comparisonDuration covers the cold start of the other parent.
	comparisonDuration = 2 * parentRecoveryTimeout
	// comparisonInterval limits the additional traffic of a show that is late everywhere to 4%.
	comparisonInterval = 30 * time.Second
)

// latenessDetector decides when a feed compares its parent with another. A frame's delay includes the
// host's and the offset between two clocks, so it never selects a parent by itself.
type latenessDetector struct {
	// jitter differs between relays, which all see a late host at the same time.
	jitter time.Duration
	// minDelays is negative for a track whose capture clock is ahead of this relay's, and otherwise 0.
	minDelays                               [media.TrackCount]time.Duration
	startTime, lastLateTime, comparisonTime time.Time
}

// recordFrame takes each new frame of the feed, and reports whether a comparison starts.
func (d *latenessDetector) recordFrame(now time.Time, frame *media.Frame) bool {
	delay := now.Sub(time.UnixMicro(frame.CaptureTime))
	d.minDelays[frame.Track] = min(d.minDelays[frame.Track], delay)
	if delay-d.minDelays[frame.Track] < maxFrameDelay {
		return false
	}
	return d.recordLateness(now)
}

func (d *latenessDetector) isLate(now time.Time) bool {
	return now.Sub(d.lastLateTime) < latenessTimeout
}

// recordLateness takes a late frame or a suspension of the video, and reports whether a comparison starts.
func (d *latenessDetector) recordLateness(now time.Time) bool {
	if !d.isLate(now) {
		d.startTime = now
	}
	d.lastLateTime = now
	if now.Sub(d.startTime) < minLateDuration+d.jitter || now.Sub(d.comparisonTime) < comparisonInterval {
		return false
	}
	d.comparisonTime = now
	return true
}
