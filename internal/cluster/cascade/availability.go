package cascade

import "github.com/liverelay/liverelay/internal/media"

// IsIsolated returns the latest argument of SetIsolated.
func (m *Manager) IsIsolated() bool { return m.isIsolated.Load() }

// FindStream returns the cache of the relay's feed of show, or nil. It opens no feed.
func (m *Manager) FindStream(show string) *media.Stream {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if feed := m.feeds[feedKey{show: show}]; feed != nil {
		return feed.source.Stream
	}
	return nil
}
