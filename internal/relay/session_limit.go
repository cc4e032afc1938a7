package relay

import (
	"context"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/sessionlimit"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/relay/shard"
)

// evictSession closes all epochs of a session at this relay, and tells the viewer why. It does not block.
func (r *Relay) evictSession(id ids.SessionID) {
	r.group.VisitEpochs(id, func(now time.Time, session *shard.Session) {
		session.Close(now, control.StatusSessionLimit)
	})
}

func toLimitedSession(session shard.Descriptor) sessionlimit.Session {
	return sessionlimit.Session{Subject: session.Identity.SubjectHash, ID: session.ID, Expiry: session.Expiry.Unix()}
}

func (r *Relay) reportStart(session shard.Descriptor, backlog time.Duration) {
	r.limiter.ReportStart(toLimitedSession(session), session.Show, backlog)
}

func (r *Relay) listPlayingSessions(ctx context.Context) (playing []sessionlimit.Session) {
	sessions, _ := r.ListSessions(ctx) // Fails only when the relay stops.
	for _, session := range sessions {
		if session.Kind.Role() == admission.RoleViewer && session.State == shard.StateActive {
			playing = append(playing, toLimitedSession(session.Descriptor))
		}
	}
	return playing
}
