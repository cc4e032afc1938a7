package relay

import "github.com/liverelay/liverelay/internal/support/prefetch"

// workingSets lists the memory that a session's next poll and next feedback will use.
type workingSets struct {
	poll prefetch.WorkingSet
	// hadFeedback means that the feedback state is in the cache, so that listing it takes no miss.
	hadFeedback bool
	feedback    prefetch.WorkingSet
}

func (s *session) prefetchForFeedback() {
	s.workingSets.feedback.Load()
	s.workingSets.poll.Load()
	s.workingSets.hadFeedback = true
}

// updateWorkingSets runs after a poll.
func (s *session) updateWorkingSets() {
	sets := &s.workingSets
	sets.poll.Reset()
	s.peer.addPollState(&sets.poll)
	if sets.hadFeedback {
		sets.hadFeedback = false
		sets.feedback.Reset()
		s.peer.addFeedbackState(&sets.feedback)
	}
}

// prefetchDueSessions loads the working set of the session that is due next, and the list of the one after it.
func (s *shard) prefetchDueSessions() {
	first, second := s.wheel.PeekExpired()
	if first != nil {
		first.Value.workingSets.poll.Load()
	}
	if second != nil {
		prefetch.Load(second.Value)
	}
}

func (c *connection) addPollState(set *prefetch.WorkingSet) {
	if c.state == stateOpen {
		set.Add(c)
		c.sender.AddPollState(set)
		c.srtpSender.AddRTPState(set)
	}
}

func (c *connection) addFeedbackState(set *prefetch.WorkingSet) {
	c.srtpReceiver.AddRTCPState(set)
	c.sender.AddFeedbackState(set)
}

func (w *webrtcSession) addPollState(set *prefetch.WorkingSet) {
	if w.kind == kindWHEP {
		set.Add(w)
		w.transport.AddPollState(set)
		w.sender.AddPollState(set)
	}
}

func (w *webrtcSession) addFeedbackState(set *prefetch.WorkingSet) { w.transport.AddFeedbackState(set) }
