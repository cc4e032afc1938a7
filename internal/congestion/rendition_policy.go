package congestion

import (
	"math"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// journal/congestion-control.md plots picture quality against impairment for these values.
const (
	// UpgradeShare is the part of the available bitrate that a higher rendition may need. The rest clears the backlog
	// of a keyframe within a second.
	UpgradeShare = 0.7
	// Upgrades follow the available bitrate with the time constant riseDuration, and downgrades at once.
	riseDuration = 3 * time.Second
	// A viewer's lag is to be gone in a usualGOP, with up to maxCatchUpShare of the bitrate.
	maxCatchUpShare = 0.5
	// Upgrades wait after each change. The wait doubles when an upgrade lasts less than upgradeTrialDuration, and halves
	// when it lasts longer.
	minUpgradeDelay      = 4 * time.Second
	maxUpgradeDelay      = 16 * time.Second
	upgradeTrialDuration = 10 * time.Second
)

// RenditionPolicy chooses one viewer's video rendition. The zero value is ready to use.
type RenditionPolicy struct {
	sustainedBitrate                                  float64
	updateTime, changeTime, upgradeTime, trialEndTime time.Duration
	// upgradeDelay is 0 until the first downgrade.
	upgradeDelay time.Duration
	track        media.Track
	// exceedsPath is true if the path has been too slow for track.
	exceedsPath bool
}

// Viewer is the state on which a RenditionPolicy decides. Bitrates are in bits per second.
type Viewer struct {
	// Track is the rendition that is being sent, or 0.
	Track media.Track
	// AvailableBitrate is what the path leaves for video.
	AvailableBitrate int
	// MaxBitrate is the app's cap, or 0.
	MaxBitrate int
	// IsBaselineOnly is true if the decoder may lack the High profile of H.264.
	IsBaselineOnly bool
	// Lag is how long video waits at the sender and in the path's queues.
	Lag time.Duration
	// Path is required.
	Path *Estimator
}

// PickTarget returns the rendition to send from its next keyframe, or false if none has a cached keyframe.
func (p *RenditionPolicy) PickTarget(now time.Duration, stream *media.Stream, viewer Viewer) (media.Track, bool) {
	if viewer.Track != p.track {
		p.recordChange(now, stream, viewer.Track)
	}
	available := float64(viewer.AvailableBitrate)
	p.updateSustainedBitrate(now, available)
	available *= 1 - min(float64(max(viewer.Lag, 0))/float64(usualGOP), maxCatchUpShare)

	limit, currentBitrate := int(available), 0
	if viewer.Track != 0 {
		currentBitrate = EstimateBitrate(stream, viewer.Track)
	}
	keepBitrate, upgradeBitrate := viewer.Path.shared.computeLimits()
	if now < p.changeTime+2*usualGOP {
		keepBitrate = math.Inf(1) // The windows still cover the previous rendition.
	}
	if currentBitrate > 0 && currentBitrate <= limit && float64(currentBitrate) <= keepBitrate {
		// The margin covers a change of the bitrate before PickRendition reads it.
		limit = currentBitrate + currentBitrate/8
		if now >= p.upgradeTime {
			limit = max(limit, int(min(UpgradeShare*min(p.sustainedBitrate, available), upgradeBitrate)))
		}
	} else if currentBitrate > 0 {
		p.exceedsPath = true
		// A downgrade skips the video that waits, so the lag does not make it deeper.
		limit = min(viewer.AvailableBitrate, currentBitrate-currentBitrate/8)
	}
	if viewer.MaxBitrate > 0 {
		limit = min(limit, viewer.MaxBitrate)
	}
	if rate := viewer.Path.maxPacingRate; rate > 0 {
		limit = min(limit, int(8*rate))
	}
	return PickDecodableRendition(stream, limit, viewer.IsBaselineOnly)
}

// updateSustainedBitrate does not delay a rise before the first downgrade, so a start on a low rendition is brief.
func (p *RenditionPolicy) updateSustainedBitrate(now time.Duration, available float64) {
	weight := min(float64(now-p.updateTime)/float64(riseDuration), 1)
	if p.upgradeDelay == 0 || available < p.sustainedBitrate {
		weight = 1
	}
	p.sustainedBitrate += weight * (available - p.sustainedBitrate)
	p.updateTime = now
}

func (p *RenditionPolicy) recordChange(now time.Duration, stream *media.Stream, track media.Track) {
	previous, exceededPath := p.track, p.exceedsPath
	p.track, p.changeTime, p.exceedsPath = track, now, false
	switch {
	case previous == 0 || track == 0 || EstimateBitrate(stream, previous) == 0:
		return
	case EstimateBitrate(stream, track) > EstimateBitrate(stream, previous):
		p.trialEndTime = now + upgradeTrialDuration
	case !exceededPath:
		return // The previous rendition was missing or capped.
	case now < p.trialEndTime:
		p.upgradeDelay = min(max(2*p.upgradeDelay, minUpgradeDelay), maxUpgradeDelay)
	default:
		p.upgradeDelay = max(p.upgradeDelay/2, minUpgradeDelay)
	}
	p.upgradeTime = now + p.upgradeDelay
}
