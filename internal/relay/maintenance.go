package relay

import (
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/native/control"
)

const (
	maintenanceInterval = 100 * time.Millisecond
	accessCheckInterval = 500 * time.Millisecond
	// movesPerInterval moves 2,000 viewers a second off a relay: less than one core of resumes elsewhere.
	movesPerInterval = 200
)

func (s *shard) runMaintenance(now time.Time) {
	s.nextMaintenanceTime = now.Add(maintenanceInterval)
	if !now.Before(s.nextAccessCheckTime) {
		s.nextAccessCheckTime = now.Add(accessCheckInterval)
		s.closeUnauthorizedSessions(now)
	}
	if s.hasHighBitrateStream() {
		s.shortenWakeInterval(now)
	}
	s.overload.decayCounts()
	s.moveViewers(now)
}

func (s *shard) closeUnauthorizedSessions(now time.Time) {
	for session := range s.sessions {
		if session.kind == kindChild {
			continue
		}
		if status := s.relay.getSessionStatus(session.identity, session.show, session.expiry); status != control.StatusOK {
			session.close(now, status)
		}
	}
}

// getSessionStatus returns StatusOK if a session may continue.
func (r *Relay) getSessionStatus(identity auth.Identity, show string, expiry time.Time) control.Status {
	status := r.options.GetAccessStatus(identity, show)
	if status == control.StatusOK && !r.options.GetWallTime().Before(expiry) {
		return control.StatusSessionExpired
	}
	return status
}

// mustMove reports whether the relay is draining or cannot get the session's show.
func (s *session) mustMove() bool { return s.shard.relay.isDraining.Load() || s.feed.IsCutOff() }

// moveViewers asks viewers to use another relay, at a limited rate. Child relays follow the membership.
func (s *shard) moveViewers(now time.Time) {
	remainingCount := movesPerInterval / len(s.relay.shards)
	for _, audience := range s.audiences {
		if !audience.sessions[0].mustMove() {
			continue
		}
		// Closing a session replaces it with the last one, which a descending index has already visited.
		for index := len(audience.sessions) - 1; index >= 0 && remainingCount > 0; index-- {
			if session := audience.sessions[index]; !session.isMoving && session.kind != kindChild {
				session.isMoving = true
				session.peer.requestMove(now)
				remainingCount--
			}
		}
	}
}
