package shard

import "time"

// Shard returns the shard that owns the session. Any goroutine may call it.
func (s *Session) Shard() *Shard { return s.owner.Load() }

// PostTask runs task on the shard that then owns the session. Any goroutine may call it.
func (s *Session) PostTask(task func(now time.Time)) {
	owner := s.Shard()
	owner.PostTask(func(now time.Time) {
		if s.Shard() == owner {
			task(now)
		} else {
			s.PostTask(task)
		}
	})
}

// TransferTo gives an active session to the shard of conn. The caller must not use the session afterwards, and its
// Peer must reach its shard only through Shard and PostTask.
func (s *Session) TransferTo(conn Conn) {
	for _, target := range s.shard.group.shards {
		if target.conn == conn && target != s.shard && s.state == StateActive {
			s.changeShard(target)
			return
		}
	}
}

func (s *Session) changeShard(target *Shard) {
	s.timer.Cancel()
	s.leaveAudience()
	delete(s.shard.sessions, s)
	hasLimits := s.shard.load.hasLimits
	s.bindToShard(target)
	// The target may use the session once it is the owner, and runs the task before its next poll.
	target.taskMutex.Lock()
	target.tasks = append(target.tasks, func(time.Time) { target.adoptSession(s, hasLimits) })
	s.owner.Store(target)
	target.taskMutex.Unlock()
	target.conn.Wake()
}

// adoptSession takes the source's hasLimits, because this shard may already have lifted the limits of its viewers.
func (s *Shard) adoptSession(session *Session, hasLimits bool) {
	if session.Shard() != s || session.state == StateClosed {
		return
	}
	s.sessions[session] = struct{}{}
	s.load.hasLimits = s.load.hasLimits || hasLimits
	if session.feed != nil && session.audience == nil {
		session.joinAudience()
	}
	session.RequestPoll()
}
