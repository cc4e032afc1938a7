package webrtc

import "time"

// IsCongested implements shard.CongestionReporter.
func (s *session) IsCongested(now time.Time) bool {
	return s.sender != nil && s.sender.IsCongested(now)
}
