package bridge

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// maxLayerLag is how far the selected layer may trail another before it counts as paused. It exceeds a repair.
const maxLayerLag = 500 * time.Millisecond

// layerSelector picks the largest simulcast layer that a host still sends. An encoder pauses its largest layers on a
// weak uplink. The zero value has selected none.
type layerSelector struct {
	selected media.Track
	layers   [media.LastVideoTrack + 1]struct {
		longSide                  int
		captureTime, previousTime time.Duration
	}
}

// selectFrame reports whether to transcode a video frame. keyframeLongSide is 0 unless it is a keyframe.
func (s *layerSelector) selectFrame(track media.Track, captureTime time.Duration, keyframeLongSide int) bool {
	layer := &s.layers[track]
	layer.captureTime, layer.previousTime = captureTime, layer.captureTime
	if keyframeLongSide > 0 {
		if layer.longSide = keyframeLongSide; s.needsKeyframe(track) {
			s.selected = track
		}
	}
	return track == s.selected
}

// needsKeyframe reports whether track would be selected at its next keyframe.
func (s *layerSelector) needsKeyframe(track media.Track) bool {
	candidate, selected := s.layers[track], s.layers[s.selected]
	// With slides, the latest frame of one layer may be seconds ahead of another that is about to follow.
	return candidate.longSide > selected.longSide || candidate.previousTime-selected.captureTime > maxLayerLag
}
