package native

import (
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/relay/shard"
)

// A prepared connection gets only occasional keyframes. Its shard.Session stays pending, so it has no viewer slot,
// session ID or ticket, and no list or limit of sessions sees it. It never becomes a viewer: playback is a new
// join. See journal/prepare.md.

// startPreparation admits a prepared connection, or returns why not.
func (s *session) startPreparation(now time.Time, identity auth.Identity) control.Status {
	if !s.server.preparationQuota.acquireForSubject(now, identity, s.Show, s.server.options.MaxSessionsPerSubject) {
		return control.StatusRetryAfter
	}
	if hasSlot := s.server.preparedSlots().Acquire(); !hasSlot {
		return control.StatusRetryAfter
	}
	s.state = sessionPrepared
	s.Identity = identity
	s.preparation = &preparation{endTime: now.Add(control.PreparedLifetime)}
	s.AttachFeed(s.server.group.Cascade.AcquireForJoin(s.Show))
	return control.StatusOK
}

// preparation is the state of a connection in sessionPrepared.
type preparation struct {
	endTime, accessCheckTime time.Time
}

func (s *Server) preparedSlots() *admission.SlotPool {
	return s.group.Admission.Slots(admission.RolePrepared)
}

// checkPreparation returns StatusOK, or the reason to close the connection.
func (s *session) checkPreparation(now time.Time, sentByteCount uint64) control.Status {
	switch {
	case !now.Before(s.preparation.endTime) || sentByteCount >= control.MaxPreparedByteCount:
		return control.StatusSessionExpired
	case now.Sub(s.lastInputTime) >= SlotTimeout || s.IsEvacuating():
		return control.StatusUnknownConnection
	case now.Before(s.preparation.accessCheckTime):
		return control.StatusOK
	default:
		s.preparation.accessCheckTime = now.Add(shard.AccessCheckInterval)
		return s.server.group.Admission.CheckAccess(s.Identity, s.Show, time.Time{})
	}
}
