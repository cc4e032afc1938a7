package shard

import (
	"github.com/liverelay/liverelay/internal/support/prefetch"
	"github.com/liverelay/liverelay/internal/support/timerwheel"
)

// workingSets lists the memory that a session's next poll and next feedback will use.
type workingSets struct {
	poll prefetch.WorkingSet
	// hadFeedback means that the feedback state is in the cache, so that listing it takes no miss.
	hadFeedback bool
	feedback    prefetch.WorkingSet
}

// PrefetchForFeedback starts loading the state that a datagram of the session will use. Unless the session is an SDK
// viewer's, whose feedback seldom needs a poll, that includes the state of a poll.
func (s *Session) PrefetchForFeedback() {
	if s.workingSets.feedback.Load(); s.Kind != KindSDK {
		s.workingSets.poll.Load()
	}
	s.workingSets.hadFeedback = true
}

// AddOwnState adds the fields of the Session that each poll uses.
func (s *Session) AddOwnState(set *prefetch.WorkingSet) {
	prefetch.AddFields(set, &s.holdEndTime, &s.isConversation)
	prefetch.AddFields(set, &s.feed, &s.firstPollTime)
	prefetch.AddValue(set, &s.Kind)
}

// updateWorkingSets runs after a poll.
func (s *Session) updateWorkingSets() {
	sets := &s.workingSets
	sets.poll.Reset()
	s.peer.AddPollState(&sets.poll)
	if sets.hadFeedback {
		sets.hadFeedback = false
		sets.feedback.Reset()
		s.peer.AddFeedbackState(&sets.feedback)
	}
}

// prefetchDueSessions loads the working set of the session that is due next, and the list of the one after it.
func prefetchDueSessions(wheel *timerwheel.Wheel[*Session]) {
	first, second := wheel.PeekExpired()
	if first != nil {
		first.Value.workingSets.poll.Load()
	}
	if second != nil {
		prefetch.Load(&second.Value.workingSets.poll)
		prefetch.Load(second)
	}
}
