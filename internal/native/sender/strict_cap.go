package sender

import (
	"cmp"
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
)

// A rendition that is being sent may exceed a strict cap by 1/strictCapToleranceDivisor, because its bitrate varies.
const strictCapToleranceDivisor = 4

// strictCapPacingFactor keeps a keyframe or a backlog from displacing the other sessions on the peer's link.
const strictCapPacingFactor = 2

// limitPacingRate returns rate, in bytes per second, or less under a strict cap.
func (s *Sender) limitPacingRate(rate float64) float64 {
	if s.maxBitrate >= 0 {
		return rate
	}
	bitrate := s.getMaxBitrate() + s.config.Stream.GetBitrate(media.AudioTrack)
	return min(rate, float64(strictCapPacingFactor*bitrate+congestion.BaseBitrate)/8)
}

// getMaxBitrate returns the peer's cap, strict or not, or 0.
func (s *Sender) getMaxBitrate() int { return max(s.maxBitrate, -s.maxBitrate) }

// advanceSchedule applies the caps of the peer and of the relay.
func (s *Sender) advanceSchedule(now time.Duration) (restarted bool) {
	restarted = s.schedule.advanceTime(now, &s.path, s.degradation.limits.CapBitrate(s.getMaxBitrate()))
	if schedule, isViewer := s.schedule.(*viewerSchedule); isViewer && (s.maxBitrate < 0 || schedule.isVideoWithheld) {
		if schedule.applyStrictCap(max(-s.maxBitrate, 0)); schedule.isVideoWithheld {
			s.degradation.videoTrack = 0
		}
	}
	return restarted
}

// chooseAudioBacklog returns by how much earlier the audio starts without its video, so that a guest is heard at once by a
// viewer who already trails live.
func (s *viewerSchedule) chooseAudioBacklog() time.Duration {
	if !s.isVideoWithheld || s.isConversation || s.audio.next != 0 {
		return 0
	}
	return max(cmp.Or(s.stream.GetSettings().GetPresentationDelay(), maxJoinBacklog)-audioLead, 0)
}

// applyStrictCap schedules the audio alone while even the lowest rendition exceeds maxBitrate, unless that is 0. The video
// then continues at the cached keyframe.
func (s *viewerSchedule) applyStrictCap(maxBitrate int) {
	if !s.isVideoWithheld {
		maxBitrate += maxBitrate / strictCapToleranceDivisor
	}
	lowest, ok := congestion.PickRendition(s.stream, 0)
	if s.isVideoWithheld = maxBitrate > 0 && ok && congestion.EstimateBitrate(s.stream, lowest) > maxBitrate; !s.isVideoWithheld {
		return
	}
	if s.video.next == 0 {
		s.video = cursor{track: lowest, next: 1} // A keyframe is then no join, which would rewind the audio.
	}
	s.join, s.video.broken = joinState{}, true
}
