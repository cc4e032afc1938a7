package sender

import (
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
)

// With simulcast, a join with a pass begins with the smallest keyframe. On a fast link, the target rendition's
// keyframe of the same instant follows at once. Elsewhere the viewer plays the low rendition until a later keyframe.

// maxEstimateWait is the longest RTT whose first estimate of the capacity, 8 Mbit/s, is minFetchSpeed times a usual
// top rendition.
const maxEstimateWait = 90 * time.Millisecond

// pickFirstKeyframe returns the keyframe that a viewer without a picture gets soonest: that of a start rendition, or
// with a pass that of the lowest rendition, unless target is no larger.
func (s *viewerSchedule) pickFirstKeyframe(target *media.Frame) *media.Frame {
	track, ok := congestion.PickRendition(s.stream, 0)
	switch lowest := s.stream.GetLatestKeyframe(track); {
	case !ok || lowest == nil:
	case s.isStartRendition(track):
		return s.rewindStartRendition(lowest)
	case s.hasPass && len(lowest.Data) < len(target.Data):
		return lowest
	}
	return target
}

// findReplacement returns the target rendition's counterpart of the first keyframe, or nil.
func (s *viewerSchedule) findReplacement() *media.Frame {
	if s.join.phase != phaseSendingKeyframe || !s.hasPass || s.targetTrack == s.video.track || s.isStartRendition(s.video.track) {
		return nil
	}
	keyframe := s.stream.GetLatestKeyframe(s.targetTrack)
	if keyframe == nil || keyframe.CaptureOffset() != s.lastCaptureTime {
		return nil
	}
	return keyframe
}

func (s *viewerSchedule) canFetchBacklog(track media.Track) bool {
	return s.videoBitrateLimit >= minFetchSpeed*s.stream.GetBitrate(track)
}
