package sender

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// A start rendition is so small, and has keyframes so often, that its backlog fills a joiner's buffer at once. The
// viewer plays it until the next keyframe of a higher rendition. journal/start-on-a-small-backlog.md has the measurements.
const (
	maxStartBitrate = 600_000
	maxStartGOP     = 700 * time.Millisecond
	// minStartBacklog outlasts the transfer of the higher rendition's keyframe, and a repair.
	minStartBacklog = 250 * time.Millisecond
	// usualTransitTime is the part of a presentation delay that a frame spends on its way.
	usualTransitTime = 150 * time.Millisecond
	// maxUpgradeBacklog is how old the higher rendition's keyframe may be on a link that would fetch its backlog slowly.
	maxUpgradeBacklog = 150 * time.Millisecond
)

func (s *viewerSchedule) isStartRendition(track media.Track) bool {
	interval := s.stream.GetKeyframeInterval(track)
	return interval > 0 && interval <= maxStartGOP && s.stream.GetBitrate(track) <= maxStartBitrate
}

// rewindStartRendition returns the newest keyframe up to latest whose backlog gives the viewer a buffer, and that is
// not ahead of the show's deadline.
func (s *viewerSchedule) rewindStartRendition(latest *media.Frame) *media.Frame {
	backlog := max(minStartBacklog, getPresentationDelay(s.stream, s.isConversation)-usualTransitTime)
	maxCaptureTime := latest.CaptureOffset() + s.measureBacklog(latest) - backlog
	keyframe := latest
	for frame := latest; frame != nil && keyframe.CaptureOffset() > maxCaptureTime; {
		if frame = s.stream.GetFrame(frame.Track, frame.Position-1); frame != nil && frame.Keyframe {
			keyframe = frame
		}
	}
	return keyframe
}

// postponesUpgrade reports whether the backlog from the target's keyframe would drain the buffer that a start rendition
// has given the viewer.
func (s *viewerSchedule) postponesUpgrade(keyframe *media.Frame) bool {
	return s.join.isJoin && s.isStartRendition(s.video.track) && !s.canFetchBacklog(keyframe.Track) &&
		s.measureBacklog(keyframe) > maxUpgradeBacklog
}
