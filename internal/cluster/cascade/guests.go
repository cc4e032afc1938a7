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
	if f.state.source.BeginGuestRead(parentHash) {
		return true
	}
	f.ApplyLatestRoute()
	return f.state.source.BeginGuestRead(parentHash)
}

// ApplyLatestRoute is for a reader that was admitted by the table, which gets each route before the feed does.
func (f *Feed) ApplyLatestRoute() {
	now := f.state.manager.lock()
	defer f.state.manager.mutex.Unlock()
	f.state.source.Update(now)
}

// EndGuestRead follows a BeginGuestRead that has returned true.
func (f *Feed) EndGuestRead() { f.state.source.EndGuestRead() }

// precedesGuestRoute reports whether frame, of a guest's show, has arrived before its route. Only that route tells whether
// the parent's viewers may get it.
func (u *upstream) precedesGuestRoute(frame *media.Frame) bool {
	return u.route.Parent != "" && frame.Generation > u.route.Generation
}
