package cascade

import (
	"context"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

// Heartbeats tell a silent publisher from a dead parent. So only a show with a subscriber has them, and all share one timer.

// updateHeartbeats requires Manager.mutex.
func (f *feedState) updateHeartbeats() {
	m, counts := f.manager, &f.holderCounts
	if counts[holderHost] == 0 || counts[holderViewer]+counts[holderJoin]+counts[holderChild] == 0 {
		delete(m.heartbeatFeeds, f)
		return
	}
	m.heartbeatFeeds[f] = struct{}{}
	if !m.isRunningHeartbeats {
		m.isRunningHeartbeats = true
		m.startWorker(m.runHeartbeats)
	}
}

func (m *Manager) runHeartbeats(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	periodic.Run(ctx, origin.HeartbeatPollInterval, func() {
		now := m.lock()
		defer m.mutex.Unlock()
		for feed := range m.heartbeatFeeds {
			feed.source.AppendHeartbeatIfDue(now)
		}
		if len(m.heartbeatFeeds) == 0 && ctx.Err() == nil {
			m.isRunningHeartbeats = false
			cancel()
		}
	})
}
