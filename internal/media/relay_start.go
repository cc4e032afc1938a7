package media

import "time"

// relayHistory is how far back a new child relay's cache may start. With a GOP of 2 s it then covers at least
// the last second, so that a viewer who resumes on the child misses no frame.
const relayHistory = 3 * time.Second

// FindFrameForRelay returns the frame that a child relay needs next, or nil. next is the position after the child's
// newest frame of track, or 0. If that position is no longer cached, the result is a later keyframe.
// A rendition that has stopped is not started, because it would briefly be the only one in the child's cache.
func (s *Stream) FindFrameForRelay(track Track, next Position) *Frame {
	if uint64(next) >= s.getTrack(track).endPosition.Load() {
		return nil
	}
	// The keyframe is read first: a frame that is appended in between must not look like a gap.
	keyframe := s.GetLatestKeyframe(track)
	if frame := s.GetFrame(track, next); frame != nil {
		return frame
	}
	latest := s.GetLatest(track)
	if keyframe == nil || latest == nil || keyframe.Position < next || s.HasRenditionStopped(track) {
		return nil
	}
	if track != AudioTrack && !track.IsVideo() {
		return keyframe
	}
	startTime := latest.CaptureTime - relayHistory.Microseconds()
	if track == AudioTrack {
		startTime = min(startTime, s.findAudioStartTime(latest))
	}
	for position := keyframe.Position; position > next; position-- {
		frame := s.GetFrame(track, position-1)
		if frame == nil || frame.CaptureTime < startTime {
			break
		}
		if frame.Keyframe {
			keyframe = frame
		}
	}
	return keyframe
}

// findAudioStartTime returns the capture time from which a new viewer needs audio. That is the latest keyframe of any
// rendition, however old, unless the rendition has stopped or is a still picture.
func (s *Stream) findAudioStartTime(latestAudio *Frame) int64 {
	startTime := latestAudio.CaptureTime
	for track := FirstVideoTrack; track <= LastVideoTrack; track++ {
		keyframe, latest := s.GetLatestKeyframe(track), s.GetLatest(track)
		if keyframe != nil && latest != nil && !s.HasRenditionStopped(track) &&
			getCaptureInterval(latest, latestAudio) <= relayHistory {
			startTime = min(startTime, keyframe.CaptureTime)
		}
	}
	return startTime
}
