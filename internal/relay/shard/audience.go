package shard

import (
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// audience is the sessions of one shard that read one stream. A new frame costs one task per audience.
type audience struct {
	sessions    []*Session
	unsubscribe func()
	isNotified  atomic.Bool
	// evacuationStartTime is zero unless the relay is evacuating the audience.
	evacuationStartTime time.Time
}

func (s *Shard) addAudience(stream *media.Stream) *audience {
	added := &audience{}
	s.audiences[stream] = added
	requestPolls := added.requestPolls // A method value allocates, so it is made once.
	added.unsubscribe = stream.Subscribe(func() {
		if wasNotified := added.isNotified.Swap(true); !wasNotified {
			s.PostTask(requestPolls)
		}
	})
	return added
}

func (s *Session) joinAudience() {
	s.audience = s.shard.audiences[s.feed.Stream]
	if s.audience == nil {
		s.audience = s.shard.addAudience(s.feed.Stream)
	}
	s.audienceIndex = len(s.audience.sessions)
	s.audience.sessions = append(s.audience.sessions, s)
}

func (s *Session) leaveAudience() {
	audience := s.audience
	if audience == nil {
		return
	}
	s.audience = nil
	lastIndex := len(audience.sessions) - 1
	last := audience.sessions[lastIndex]
	last.audienceIndex = s.audienceIndex
	audience.sessions[s.audienceIndex] = last
	audience.sessions[lastIndex] = nil
	audience.sessions = audience.sessions[:lastIndex]
	if lastIndex == 0 {
		audience.unsubscribe()
		delete(s.shard.audiences, s.feed.Stream)
	}
}

func (a *audience) requestPolls(now time.Time) {
	a.isNotified.Store(false)
	for _, session := range a.sessions {
		if !now.Before(session.HoldEndTime) {
			// RequestPoll would read a second cache line of each session.
			session.wheel.Expire(&session.timer)
		}
	}
}
