package cascade

import "github.com/liverelay/liverelay/internal/media"

// IsIsolated returns the latest argument of SetIsolated.
func (m *Manager) IsIsolated() bool { return m.isIsolated.Load() }

// FindStream returns the cache of the relay's feed of show, or nil. It opens no feed.
func (m *Manager) FindStream(show string) *media.Stream {
	if feed := m.lookUpFeed(show); feed != nil {
		return feed.source.Stream
	}
	return nil
}
