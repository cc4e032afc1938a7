package shard

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/media"
)

// audience is the sessions of one shard that read one stream. A new frame costs one task per audience.
type audience struct {
	sessions []*Session
	// holdEndTimes has each session's SetHoldEndTime as an offset from origin, so that a frame reads no held session.
	holdEndTimes []time.Duration
	origin       time.Time
	unsubscribe  func()
	isNotified   atomic.Bool
	// evacuationStartTime is zero unless the relay is evacuating the audience.
	evacuationStartTime time.Time
}

func (s *Shard) addAudience(stream *media.Stream) *audience {
	added := &audience{origin: s.load.intervalEndTime}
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
	s.audience.holdEndTimes = append(s.audience.holdEndTimes, math.MinInt64)
}

// SetHoldEndTime sets the time before which a new frame needs no poll.
func (s *Session) SetHoldEndTime(holdEndTime time.Time) {
	if s.holdEndTime = holdEndTime; s.audience != nil {
		s.audience.holdEndTimes[s.audienceIndex] = holdEndTime.Sub(s.audience.origin)
	}
}

// IsHolding reports whether now precedes the time of SetHoldEndTime.
func (s *Session) IsHolding(now time.Time) bool { return now.Before(s.holdEndTime) }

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
	audience.holdEndTimes[s.audienceIndex] = audience.holdEndTimes[lastIndex]
	audience.holdEndTimes = audience.holdEndTimes[:lastIndex]
	audience.sessions[lastIndex] = nil
	audience.sessions = audience.sessions[:lastIndex]
	if lastIndex == 0 {
		audience.unsubscribe()
		delete(s.shard.audiences, s.feed.Stream)
	}
}

func (a *audience) requestPolls(now time.Time) {
	a.isNotified.Store(false)
	offset := now.Sub(a.origin)
	for index, holdEndTime := range a.holdEndTimes {
		if session := a.sessions[index]; offset >= holdEndTime {
			// RequestPoll would read a second cache line of each session.
			session.wheel.Expire(&session.timer)
		}
	}
}
