package cascade

import (
	"time"

	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/media"
)

// Routes returns this node's table.
func (m *Manager) Routes() *route.Table { return m.options.Routes }

// CheckGuest returns why show cannot start as a guest of parent, or nil.
func (m *Manager) CheckGuest(show, parent string) error {
	return m.originRelay.CheckGuest(time.Now(), show, parent)
}

// BeginGuestRead is that of origin.Source. Until EndGuestRead, the caller may use only Stream and GetRegionTime.
func (f *Feed) BeginGuestRead(parentHash [16]byte) bool {
	source, manager := f.state.source, f.state.manager
	if source.BeginGuestRead(parentHash) {
		return true
	}
	// The table, by which the session was admitted, gets a route before the feed does.
	source.Update(manager.lock())
	manager.mutex.Unlock()
	return source.BeginGuestRead(parentHash)
}

// EndGuestRead follows a BeginGuestRead that has returned true.
func (f *Feed) EndGuestRead() { f.state.source.EndGuestRead() }

// precedesGuestRoute reports whether frame, of a guest's show, has arrived before its route. Only that route tells whether
// the parent's viewers may get it.
func (u *upstream) precedesGuestRoute(frame *media.Frame) bool {
	return u.route.Parent != "" && frame.Generation > u.route.Generation
}
