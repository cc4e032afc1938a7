package relay

import (
	"context"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/relay/shard"
)

// ListSessions returns the open sessions of all shards.
func (r *Relay) ListSessions(ctx context.Context) ([]shard.SessionInfo, error) {
	return r.group.ListSessions(ctx)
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
