package playout

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// This file aligns audio and video by their arrival times, if the host's timestamps of the two have diverged.
const (
	// Two skewWindows pass before a full buffer runs out.
	skewWindow = 300 * time.Millisecond
	// A track arrives at real time if its offset changes by at most maxOffsetJitter between two windows, and
	// its frames keep up through half of the second one.
	maxOffsetJitter = 40 * time.Millisecond
	// minSkewStep is more than a slow link adds to the skew in one window.
	minSkewStep = 400 * time.Millisecond
)

// skewMeter measures the skew: by how much the audio's capture times exceed those of the video that arrives with it.
type skewMeter struct {
	// offsets holds each track's maximum of capture time minus arrival time. A window lasts until endTime, and until
	// both tracks have a frame in it.
	offsets, previousOffsets [KindCount]time.Duration
	hasFrame                 [KindCount]bool
	endTime                  time.Duration
	// captureTimes holds that of each track's newest frame.
	captureTimes [KindCount]time.Duration
	// isGradual is true if the skew has made no step since the latest result.
	isGradual bool
}

func computeSkew(offsets [KindCount]time.Duration) time.Duration {
	return offsets[Audio] - offsets[Video]
}

// addFrame returns the skew if frame ends the second window in which both tracks arrived at real time. It leaves out
// video that the link may have delayed: gradually, or while isLinkSlow.
func (m *skewMeter) addFrame(now time.Duration, frame *Frame, isLinkSlow bool) (skew time.Duration, ok bool) {
	kind := frame.kind()
	if offset := frame.CaptureOffset() - now; !m.hasFrame[kind] || offset > m.offsets[kind] {
		m.offsets[kind], m.hasFrame[kind] = offset, true
	}
	m.captureTimes[kind] = frame.CaptureOffset()
	if now < m.endTime || !m.hasFrame[Audio] || !m.hasFrame[Video] {
		return 0, false
	}
	offsets, previous := m.offsets, m.previousOffsets
	isGradual := m.isGradual && (computeSkew(offsets)-computeSkew(previous)).Abs() < minSkewStep
	m.previousOffsets, m.hasFrame, m.endTime, m.isGradual = offsets, [KindCount]bool{}, now+skewWindow, isGradual
	for index := range offsets {
		lateness := now + offsets[index] - m.captureTimes[index]
		if (offsets[index]-previous[index]).Abs() > maxOffsetJitter || lateness > skewWindow/2 {
			return 0, false
		}
		offsets[index] = max(offsets[index], previous[index])
	}
	if skew = computeSkew(offsets); skew > media.MaxTrackDelay && (isGradual || isLinkSlow) {
		return 0, false
	}
	m.isGradual = true
	return skew, true
}

// alignTracks moves the later frames of the trailing track forward on the timeline. The timestamps apply again once
// the skew is small.
func (b *buffer) alignTracks(skew time.Duration) (hasMoved bool) {
	sound, video := &b.tracks[Audio], &b.tracks[Video]
	correctedSkew := video.timelineOffset - sound.timelineOffset
	if sound.generation != video.generation || (skew-correctedSkew).Abs() < minSkewStep {
		return false
	}
	if skew.Abs() <= media.MaxTrackDelay {
		skew = 0
	}
	video.timelineOffset += max(skew-correctedSkew, 0)
	sound.timelineOffset += max(correctedSkew-skew, 0)
	return skew != correctedSkew
}
