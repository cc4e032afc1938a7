package webrtc

import (
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/shard"
)

// WHEP has no redirect for an open session. A draining relay therefore marks the session's packets, which makes the
// player connect elsewhere while it plays on. The later close_notify makes any other player post a new offer.

const (
	// moveCSRC is "MOVE" in ASCII. A CSRC is visible to scripts, and needs no negotiation.
	moveCSRC = 0x4D4F5645
	// maxKeyframeWait is how long a session waits for the next keyframe. It exceeds the usual GOP of 2 s.
	maxKeyframeWait = 2500 * time.Millisecond
	// maxLiveKeyframeAge is a step back that the old session's playout delay hides.
	maxLiveKeyframeAge = 100 * time.Millisecond
)

// RequestMove implements shard.Peer.
func (s *session) RequestMove(now time.Time, move shard.Move) bool {
	switch {
	case !s.hasConnected || s.Feed().IsCutOff(): // There is no picture to keep.
		s.Close(now, control.StatusRedirect)
	case s.moveDeadline.IsZero():
		s.transport.SetCSRC(moveCSRC)
		s.moveDeadline = now.Add(shard.WHEPMoveDuration)
	}
	return true
}

// finishDueMove closes a session at its moveDeadline. If its targets have filled meanwhile, it keeps playing here.
func (s *session) finishDueMove(now time.Time) (isClosed bool) {
	if s.moveDeadline.IsZero() || now.Before(s.moveDeadline) {
		return false
	}
	if s.ReserveMoveTarget(now) {
		s.Close(now, control.StatusRedirect)
		return true
	}
	s.transport.SetCSRC(0)
	s.moveDeadline = time.Time{}
	return false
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
