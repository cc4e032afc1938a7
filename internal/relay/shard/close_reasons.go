package shard

import (
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
)

// closeReasonLifetime is how long after a session's end its client can still learn the reason.
const closeReasonLifetime = time.Hour

// CloseReason says why a session has ended for good. The notice of that is not acknowledged, so the relay repeats the
// reason to each later request of the session.
type CloseReason struct {
	Status control.Status
	// Text is not empty.
	Text string
}

// RecordCloseReason remembers reason for the session with key.
func (g *Group) RecordCloseReason(now time.Time, key string, reason CloseReason) {
	g.closeReasons.Add(now, key, reason, now.Add(closeReasonLifetime))
}

// FindCloseReason returns the zero value unless the session with key has ended for good.
func (g *Group) FindCloseReason(key string) CloseReason { return g.closeReasons.Lookup(key) }

// FormatSessionKey returns the key of an SDK viewer's session, under any of its IDs.
func FormatSessionKey(id ids.SessionID) string { return string(id[:ids.SessionPrefixSize]) }
