package relay

import (
	"sync/atomic"
	"time"
)

// audience is the sessions of one shard that read one stream. A new frame costs one task per audience.
type audience struct {
	sessions    []*session
	unsubscribe func()
	isNotified  atomic.Bool
}

func (s *session) joinAudience() {
	shard, stream := s.shard, s.feed.Stream
	group := shard.audiences[stream]
	if group == nil {
		group = &audience{}
		shard.audiences[stream] = group
		requestPolls := group.requestPolls
		group.unsubscribe = stream.Subscribe(func() {
			if !group.isNotified.Swap(true) {
				shard.postTask(requestPolls)
			}
		})
	}
	s.audience, s.audienceIndex = group, len(group.sessions)
	group.sessions = append(group.sessions, s)
}

func (s *session) leaveAudience() {
	group := s.audience
	if group == nil {
		return
	}
	lastIndex := len(group.sessions) - 1
	last := group.sessions[lastIndex]
	group.sessions[s.audienceIndex], last.audienceIndex = last, s.audienceIndex
	group.sessions[lastIndex] = nil
	group.sessions, s.audience = group.sessions[:lastIndex], nil
	if lastIndex == 0 {
		group.unsubscribe()
		delete(s.shard.audiences, s.feed.Stream)
	}
}

func (a *audience) requestPolls(now time.Time) {
	a.isNotified.Store(false)
	for _, session := range a.sessions {
		if !now.Before(session.holdEndTime) {
			session.requestPoll()
		}
	}
}
