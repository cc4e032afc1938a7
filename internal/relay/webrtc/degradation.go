package webrtc

import (
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

// batchInterval is how long an overloaded relay holds a WHEP viewer's frames: two video frames, and three of audio.
// A browser's jitter buffer grows by that much.
const batchInterval = 55 * time.Millisecond

// MeasureLoad implements shard.DegradablePeer.
func (s *session) MeasureLoad(now time.Time) (congestion.ViewerLoad, bool) {
	if s.sender == nil {
		return congestion.ViewerLoad{}, false
	}
	return s.sender.MeasureLoad(now)
}

// LimitService implements shard.DegradablePeer. WHEP has no overload hint.
func (s *session) LimitService(_ time.Time, limits congestion.ServiceLimits, _ chunk.OverloadHint) {
	if s.sender != nil {
		s.sender.SetServiceLimits(limits)
		s.holdsFrames = limits.UsesLargeBatches && !s.Identity.Link.IsConversation()
	}
}

// startBatch follows a poll. Feedback and the pacer cause further polls, which do not prolong the batch.
func (s *session) startBatch(now time.Time) {
	if s.holdsFrames && !s.IsHolding(now) {
		s.SetHoldEndTime(now.Add(batchInterval))
	}
}
