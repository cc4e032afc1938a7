package cascade

// SetIsolated tells the Manager whether its relay is cut off from the region. An isolated relay has room for no
// show, all its feeds are cut off, and its hosts are told to connect again. Run calls it with Member.Isolated.
func (m *Manager) SetIsolated(isIsolated bool) {
	if isIsolated == m.IsIsolated() {
		return
	}
	m.placer.setViewFrozen(isIsolated)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isIsolated.Store(isIsolated)
	for _, feed := range m.feeds {
		m.releaseHostsIfIsolated(feed)
	}
}

// IsIsolated returns the latest argument of SetIsolated.
func (m *Manager) IsIsolated() bool { return m.isIsolated.Load() }

// releaseHostsIfIsolated requires Manager.mutex.
func (m *Manager) releaseHostsIfIsolated(feed *feedState) {
	if !m.IsIsolated() {
		return
	}
	for _, publication := range []*Publication{feed.active, feed.standby} {
		if publication != nil {
			publication.mayReconnect.Store(true)
			publication.isReplaced.Store(true)
		}
	}
	feed.standby = nil
}
