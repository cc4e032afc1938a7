package cascade

import "github.com/liverelay/liverelay/internal/media"

// HasRoomForShow reports whether the relay has a feed of show, or fewer than Options.MaxShowCount feeds.
// An isolated relay has no room.
func (m *Manager) HasRoomForShow(show string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return !m.IsIsolated() && (len(m.feeds) < m.options.MaxShowCount || m.feeds[feedKey{show: show}] != nil)
}

// GetCacheSize returns the bytes of frame data that all feeds and standby hosts held at the latest tick.
func (m *Manager) GetCacheSize() int64 { return m.cacheSize.Load() }

func (m *Manager) trimCaches() {
	m.mutex.Lock()
	streams := make([]*media.Stream, 0, len(m.feeds))
	for _, feed := range m.feeds {
		streams = append(streams, feed.stream)
		if feed.standby != nil {
			streams = append(streams, feed.standby.standbyCache)
		}
	}
	m.mutex.Unlock()
	m.cacheSize.Store(int64(media.TrimStreams(streams, m.options.MaxCacheSize)))
}
