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

// evictSession ends a session for good, wherever it is: this relay then refuses its resumes. It does not block.
func (r *Relay) evictSession(id ids.SessionID) {
	reason := shard.CloseReason{Status: control.StatusSessionLimit, Text: control.StatusSessionLimit.String()}
	r.group.RecordCloseReason(time.Now(), shard.FormatSessionKey(id), reason)
	r.closeEpochs(id, reason.Status)
}

// postponeSession makes a session's viewer connect again later. It does not block.
func (r *Relay) postponeSession(id ids.SessionID) { r.closeEpochs(id, control.StatusRetryAfter) }

func (r *Relay) closeEpochs(id ids.SessionID, status control.Status) {
	r.group.VisitEpochs(id, func(now time.Time, session *shard.Session) { session.Close(now, status) })
}

func toLimitedSession(session shard.Descriptor) sessionlimit.Session {
	return sessionlimit.Session{Subject: session.Identity.GetLimitedSubject(session.Show), ID: session.ID, Expiry: session.Expiry.Unix()}
}

func (r *Relay) reportStart(session shard.Descriptor, backlog time.Duration) {
	r.limiter.ReportStart(toLimitedSession(session), session.Show, backlog)
}

// listPlayingSessions also reports the prior ages, for which a periodic report has no field.
func (r *Relay) listPlayingSessions(ctx context.Context) (responsive, silent []sessionlimit.Session) {
	sessions, _ := r.ListSessions(ctx) // Fails only when the relay stops.
	for _, session := range sessions {
		if session.Kind.Role() == admission.RoleViewer && session.State == shard.StateActive && !session.AwaitsHandshake {
			limited := toLimitedSession(session.Descriptor)
			if time.Since(session.InputTime) < sessionlimit.MaxResponsiveSilence {
				responsive = append(responsive, limited)
			} else {
				silent = append(silent, limited)
			}
			if priorAge := limited.Expiry - session.Expiry.Add(-session.PriorAge).Unix(); priorAge > 0 {
				r.limiter.ReportPriorAge(limited, uint32(priorAge))
			}
		}
	}
	return responsive, silent
}
