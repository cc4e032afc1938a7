package origin

import (
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/media"
)

// parentLink lets the viewers of a parent read a Stream only while all its frames are those of that parent's guest.
type parentLink struct {
	// mutex is read-locked during each such read. Only the owner of the Source writes the fields.
	mutex sync.RWMutex
	// parent is empty unless the route is that of a live guest. hash is its auth.HashClaim.
	parent string
	hash   [16]byte
	// generation is the route's LinkGeneration. It changes alone if this relay has missed another publisher's route.
	generation media.Generation
}

// updateLink follows each change of the route, before any frame of its generation is appended.
func (s *Source) updateLink(now time.Time) {
	parent := s.route.Parent
	if parent != "" && (!s.route.IsLive(now) || s.isEndedByOperator) {
		parent = ""
	}
	if parent == s.link.parent && (parent == "" || s.route.LinkGeneration == s.link.generation) {
		return
	}
	s.link.mutex.Lock()
	defer s.link.mutex.Unlock()
	s.link.parent, s.link.hash, s.link.generation = parent, auth.HashClaim(parent), s.route.LinkGeneration
	if parent != "" { // The frames of any other generation may be those of another audience.
		s.Stream.EndGeneration(s.route.Generation - 1)
		if s.Stream.GetGeneration() > s.route.Generation {
			s.Stream.Clear()
		}
	}
}

// BeginGuestRead reports whether the show is a live guest of the show with parentHash. If so, no other publisher's frame
// enters Stream until EndGuestRead, before which the caller must not wait for the owner of the Source. Any goroutine may
// call both.
func (s *Source) BeginGuestRead(parentHash [16]byte) bool {
	s.link.mutex.RLock()
	isLinked := s.link.hash == parentHash
	if !isLinked {
		s.link.mutex.RUnlock()
	}
	return isLinked
}

// EndGuestRead follows a BeginGuestRead that has returned true.
func (s *Source) EndGuestRead() { s.link.mutex.RUnlock() }
