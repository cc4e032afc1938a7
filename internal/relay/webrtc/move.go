package webrtc

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
)

// WHEP has no redirect for an open session. A draining relay therefore marks the session's packets, which makes the
// player connect elsewhere while it plays on. The later close_notify makes any other player post a new offer.

const (
	// moveCSRC is "MOVE" in ASCII. A CSRC is visible to scripts, and needs no negotiation.
	moveCSRC = 0x4D4F5645
	// maxKeyframeWait is how long a session waits for the next keyframe. It exceeds the usual GOP of 2 s.
	maxKeyframeWait = 2500 * time.Millisecond
	// moveTimeout covers a handshake, maxKeyframeWait and a keyframe. It must not exceed the 5 s for which the session
	// limit lets a session and its replacement overlap.
	moveTimeout = 5 * time.Second
	// maxLiveKeyframeAge is a step back that the old session's playout delay hides.
	maxLiveKeyframeAge = 100 * time.Millisecond
)

// RequestMove moves the viewer if another relay has room.
func (s *session) RequestMove(now time.Time) {
	s.IsMoving = len(s.server.group.Admission.PickAlternates(s.Show, s.ID[:])) > 0
	switch {
	case !s.IsMoving:
	case !s.hasConnected || s.Feed().IsCutOff(): // There is no picture to keep.
		s.Close(now, control.StatusRedirect)
	default:
		s.transport.SetCSRC(moveCSRC)
		s.moveDeadline = now.Add(moveTimeout)
	}
}

// hasLiveKeyframe reports whether a viewer who starts now needs no catching up, whichever active rendition it gets.
func hasLiveKeyframe(now time.Time, stream *media.Stream) bool {
	for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
		keyframe := stream.GetLatestKeyframe(track)
		latest := stream.GetLatest(track)
		if keyframe == nil || latest == nil || now.Sub(latest.ArrivalTime) > maxKeyframeWait {
			continue
		}
		if latest.CaptureOffset()-keyframe.CaptureOffset() > maxLiveKeyframeAge {
			return false
		}
	}
	return true
}
