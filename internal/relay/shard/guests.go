package shard

import (
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

// BeginRead precedes each read of the feed's frames, and EndRead follows it if it has returned true. It closes the
// session instead if that plays a guest with the parent's token, and the show is no longer that parent's guest.
func (s *Session) BeginRead(now time.Time) bool {
	if s.playsGuest && !s.feed.BeginGuestRead(s.Identity.Link.Parent) {
		s.Close(now, control.StatusGuestLeft)
		return false
	}
	return true
}

// EndRead must precede the session's Close.
func (s *Session) EndRead() {
	if s.playsGuest {
		s.feed.EndGuestRead()
	}
}
