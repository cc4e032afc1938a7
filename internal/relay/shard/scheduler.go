package shard

import (
	"time"

	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/support/timerwheel"
	"github.com/liverelay/liverelay/internal/transport"
)

// urgency groups sessions by how soon their remote side notices a late poll.
type urgency uint8

const (
	// urgencyUpstream is for hosts and child relays, on which many viewers depend, and for a host who listens to a guest.
	urgencyUpstream urgency = iota
	// urgencyCatchingUp is for a viewer in its first startDuration, whose playout buffer is low or empty, and for
	// one whose pacer is waiting, because a slow link cannot make up for a late poll.
	urgencyCatchingUp
	urgencyPlaying
	urgencyCount
)

const (
	startDuration = time.Second
	// maxPacerWait is below the time between two frames, and between two keepalives.
	maxPacerWait = 30 * time.Millisecond

	// A poll's slack is the time from when it is due to its deadline. A playing viewer's buffer could absorb more than
	// playingSlack, but its shortest silence timeout leaves only 60 ms, unless it has an overload hint.
	upstreamSlack      = -time.Second
	playingSlack       = 30 * time.Millisecond
	hintedPlayingSlack = 80 * time.Millisecond
)

// A step takes about a millisecond for each of its parts: one socket batch, as many polls, and its handshakes. The
// polls of a herd send backlogs and take ten times as long, and must not starve the resumes that are still queued.
const (
	// idleHandshakeCount applies while no session is due, and busyHandshakeCount otherwise. At most one of the latter
	// is a join.
	idleHandshakeCount = 4
	busyHandshakeCount = 32
	// One join in lateStepsPerJoin steps takes about a tenth of the time, with its first keyframe.
	lateStepsPerJoin = 6
)

// scheduler orders a shard's sessions by the deadlines of their polls.
type scheduler [urgencyCount]*timerwheel.Wheel[*Session]

func newScheduler(now time.Time) (s scheduler) {
	for index := range s {
		s[index] = timerwheel.New[*Session](now)
	}
	return s
}

func (s *scheduler) advance(now time.Time) {
	for _, wheel := range s {
		wheel.Advance(now)
	}
}

// findDueWheel returns the wheel of the due session with the earliest deadline, or nil.
func (s *scheduler) findDueWheel(playingSlack time.Duration) (found *timerwheel.Wheel[*Session]) {
	slacks := [urgencyCount]time.Duration{urgencyUpstream: upstreamSlack, urgencyPlaying: playingSlack}
	var maxLateness time.Duration
	for index, wheel := range s {
		wait, isDue := wheel.LongestWait()
		if lateness := wait - slacks[index]; isDue && (found == nil || lateness > maxLateness) {
			found, maxLateness = wheel, lateness
		}
	}
	return found
}

// playingWait returns how long the polls of playing viewers are overdue.
func (s *scheduler) playingWait() time.Duration {
	wait, _ := s[urgencyPlaying].LongestWait()
	return wait
}

func (s *scheduler) nextDeadline() (deadline time.Time) {
	for _, wheel := range s {
		deadline = transport.PickEarlier(deadline, wheel.GetNextDeadline())
	}
	return deadline
}

func (s *Shard) playingSlack() time.Duration {
	if s.group.Admission.Overload.Plan().IsShortOfCPU {
		return hintedPlayingSlack
	}
	return playingSlack
}

func (s *Session) isStarting(now time.Time) bool { return now.Sub(s.firstPollTime) < startDuration }

// findUrgency returns the urgency of the session's next poll, which is due at deadline.
func (s *Session) findUrgency(now, deadline time.Time) urgency {
	switch {
	case s.Kind.Role() != admission.RoleViewer || s.isConversation:
		return urgencyUpstream
	case s.isStarting(now) || !deadline.IsZero() && deadline.Sub(now) < maxPacerWait && !s.IsHolding(now):
		return urgencyCatchingUp
	default:
		return urgencyPlaying
	}
}

// pollSessions reports whether more sessions are due.
func (s *Shard) pollSessions(now time.Time) bool {
	for range s.group.BatchSize {
		wheel := s.scheduler.findDueWheel(s.playingSlack())
		if wheel == nil {
			return false
		}
		session := wheel.PopExpired(now).Value
		prefetchDueSessions(wheel)
		deadline := session.peer.Poll(now)
		if session.state == StateClosed {
			continue
		}
		session.updateWorkingSets()
		if session.firstPollTime.IsZero() {
			session.firstPollTime = now
		}
		session.wheel = s.scheduler[session.findUrgency(now, deadline)]
		if !deadline.IsZero() {
			// A deadline in the past must not keep other work from its turn.
			session.wheel.Schedule(&session.timer, now.Add(max(deadline.Sub(now), 1)))
		}
	}
	return s.scheduler.findDueWheel(0) != nil
}

// chooseHandshakeQuota lets few joins pass polls that have reached their deadlines, because each join adds many
// polls. No join passes a backlog in the socket, which is a queue that admission cannot see. From longWait, any handshake
// would make the playing viewers time out too, so all of them wait until they are refused.
func (s *Shard) chooseHandshakeQuota(hasDueSessions, hasBacklog bool) admission.HandshakeQuota {
	if !hasDueSessions && !hasBacklog {
		return admission.HandshakeQuota{TotalCount: idleHandshakeCount, JoinCount: idleHandshakeCount}
	}
	wait := s.scheduler.playingWait()
	if wait >= longWait {
		return admission.HandshakeQuota{}
	}
	quota := admission.HandshakeQuota{TotalCount: busyHandshakeCount}
	s.busyStepCount++
	if !hasBacklog && (wait < s.playingSlack() || wait < starvedWait && s.busyStepCount%lateStepsPerJoin == 0) {
		quota.JoinCount = 1
	}
	return quota
}
