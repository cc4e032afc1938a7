package relay

import (
	"context"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/native/control"
)

// SessionInfo describes one open session.
type SessionInfo struct {
	ID    control.SessionID
	Epoch control.Epoch
	// Kind is "sdk", "whep", "whip" or "relay".
	Kind      string
	Show      string
	Identity  auth.Identity
	Address   netip.AddrPort
	TCP       bool
	StartTime time.Time
	Expiry    time.Time
	// IsSilent marks a viewer who has stopped answering and gets no media.
	IsSilent bool
	// HoldsSlot marks a viewer who counts against the capacity.
	HoldsSlot bool
}

// ListSessions returns the open sessions of all shards.
func (r *Relay) ListSessions(ctx context.Context) ([]SessionInfo, error) {
	var sessions []SessionInfo
	for _, shard := range r.shards {
		shardSessions, err := callShard(ctx, shard, shard.listSessions)
		if err != nil {
			return nil, err
		}
		sessions = append(sessions, shardSessions...)
	}
	return sessions, nil
}

func (s *shard) listSessions(time.Time) []SessionInfo {
	sessions := make([]SessionInfo, 0, len(s.sessions))
	for session := range s.sessions {
		path := session.peer.getPath()
		sessions = append(sessions, SessionInfo{
			ID: session.id, Epoch: session.epoch, Kind: session.kind.String(), Show: session.show, Identity: session.identity,
			Address: path.Remote, TCP: path.TCP, StartTime: session.startTime, Expiry: session.expiry,
			IsSilent: session.feed != nil && session.audience == nil, HoldsSlot: session.holdsSlot,
		})
	}
	return sessions
}

// CloseSession closes all epochs of a session at this relay, and tells the viewer the reason. It does not block.
func (r *Relay) CloseSession(id control.SessionID, reason control.Status) {
	r.epochs.stopEarlierEpochs(id, math.MaxUint32, reason)
}

// Drain stops admission and asks the viewers to move. It returns once only silent sessions remain, or
// with the error of ctx. Hosts stay until they disconnect.
func (r *Relay) Drain(ctx context.Context) error {
	r.isDraining.Store(true)
	r.options.Members.UpdateSelf(func(self *membership.Member) { self.Draining = true })
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for {
		<-ticker.C
		sessions, err := r.ListSessions(ctx)
		if err != nil || !slices.ContainsFunc(sessions, func(session SessionInfo) bool { return !session.IsSilent }) {
			return err
		}
	}
}
