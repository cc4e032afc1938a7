package relay

import (
	"context"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/relay/sessionlog"
	"github.com/liverelay/liverelay/internal/relay/shard"
)

// ListSessions returns the open sessions of all shards.
func (r *Relay) ListSessions(ctx context.Context) ([]shard.SessionInfo, error) {
	return r.group.ListSessions(ctx)
}

// VisitSessionRecords calls visit with each open session and, if includesEnded is set, with each ended one of the
// history. visit must not retain its argument.
func (r *Relay) VisitSessionRecords(ctx context.Context, includesEnded bool, visit func(*sessionlog.Record)) error {
	err := r.group.VisitOpenRecords(ctx, visit)
	if err == nil && includesEnded {
		r.group.SessionLog.VisitRecords(visit)
	}
	return err
}

// Drain stops admission and asks the viewers to move. It returns once only silent sessions remain, or
// with the error of ctx. Hosts stay until they disconnect.
func (r *Relay) Drain(ctx context.Context) error {
	r.group.Admission.StartDrain()
	r.members.UpdateSelf(func(self *membership.Member) { self.Draining = true })
	isActive := func(session shard.SessionInfo) bool { return session.State == shard.StateActive }
	ticker := time.NewTicker(shard.MaintenanceInterval)
	defer ticker.Stop()
	for {
		<-ticker.C
		sessions, err := r.ListSessions(ctx)
		if err != nil || !slices.ContainsFunc(sessions, isActive) {
			return err
		}
	}
}
