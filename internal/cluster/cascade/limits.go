package cascade

import "github.com/liverelay/liverelay/internal/media"

// SetIsolated tells the Manager whether its relay is cut off from the region. An isolated relay admits nobody, all
// its feeds are cut off, and Run evicts its hosts. Run also calls this with Member.Isolated.
func (m *Manager) SetIsolated(isIsolated bool) {
	if wasIsolated := m.isIsolated.Swap(isIsolated); wasIsolated != isIsolated {
		m.balancer.SetViewFrozen(isIsolated)
	}
}

// HasCapacityForShow reports whether the relay has a feed of show, or fewer than Options.MaxShowCount feeds.
// An isolated relay has no capacity.
func (m *Manager) HasCapacityForShow(show string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.hasCapacityForShow(show)
}

func (m *Manager) hasCapacityForShow(show string) bool {
	return !m.isIsolated.Load() && (len(m.feeds) < m.options.MaxShowCount || m.feeds[feedKey{show: show}] != nil)
}

// IsShowCutOff reports whether the relay has a feed of show that it cannot fill.
func (m *Manager) IsShowCutOff(show string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	feed := m.feeds[feedKey{show: show}]
	return feed != nil && feed.isCutOff.Load()
}

// GetCacheSize returns the bytes that the caches of all feeds and waiting hosts used at the latest tick.
func (m *Manager) GetCacheSize() int64 { return m.cacheSize.Load() }

// GetCacheShare returns GetCacheSize over its limit.
func (m *Manager) GetCacheShare() float64 {
	return float64(m.GetCacheSize()) / float64(m.options.MaxCacheSize)
}

func (m *Manager) trimCaches() {
	m.mutex.Lock()
	streams := make([]*media.Stream, 0, len(m.feeds))
	for _, feed := range m.feeds {
		streams = feed.source.AppendCaches(streams)
	}
	m.mutex.Unlock()
	m.cacheSize.Store(int64(media.TrimStreams(streams, m.options.MaxCacheSize)))
}
