package shard

import (
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
)

// sessionIndex finds the open epochs of a session on all shards.
type sessionIndex struct {
	mutex    sync.Mutex
	sessions map[ids.SessionID][]*Session
}

func (x *sessionIndex) addSession(added *Session) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.sessions == nil {
		x.sessions = map[ids.SessionID][]*Session{}
	}
	x.sessions[added.ID] = append(x.sessions[added.ID], added)
}

func (x *sessionIndex) removeSession(removed *Session) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	remaining := slices.DeleteFunc(x.sessions[removed.ID], func(other *Session) bool { return other == removed })
	if len(remaining) > 0 {
		x.sessions[removed.ID] = remaining
	} else {
		delete(x.sessions, removed.ID)
	}
}

// VisitEpochs posts a call of visit to the shard of each open epoch of session id. It does not block.
func (g *Group) VisitEpochs(id ids.SessionID, visit func(now time.Time, session *Session)) {
	g.index.mutex.Lock()
	defer g.index.mutex.Unlock()
	for _, session := range g.index.sessions[id] {
		session.PostTask(func(now time.Time) { visit(now, session) })
	}
}

// SessionCount returns the number of sessions that have an open epoch.
func (g *Group) SessionCount() int {
	g.index.mutex.Lock()
	defer g.index.mutex.Unlock()
	return len(g.index.sessions)
}
