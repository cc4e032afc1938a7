package media

import "time"

// MaxTrackDelay is the longest time by which a host's track may arrive after the other one. A larger difference is an
// error of its timestamps.
const MaxTrackDelay = 1500 * time.Millisecond

// MeasureAudioSkew returns by how much the audio's capture times exceed those of the simultaneous frames of
// videoTrack. It returns 0 up to MaxTrackDelay.
func (s *Stream) MeasureAudioSkew(videoTrack Track) time.Duration {
	audio, video := s.GetLatest(AudioTrack), s.GetLatest(videoTrack)
	if audio == nil || video == nil {
		return 0
	}
	skew := audio.CaptureOffset() - video.CaptureOffset() - audio.ArrivalTime.Sub(video.ArrivalTime)
	if skew.Abs() <= MaxTrackDelay {
		return 0
	}
	return skew
}
