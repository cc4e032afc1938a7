package cascade

import (
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/origin"
)

func (m *Manager) listStandbyNotices() (notices []origin.StandbyNotice) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, feed := range m.feeds {
		notices = feed.source.AppendStandbyNotice(notices)
	}
	return notices
}

// sendStandbyNotices sends notices to the gateways of this region.
func (m *Manager) sendStandbyNotices(notices []origin.StandbyNotice) {
	for _, notice := range notices {
		m.sendToGateways(membership.KindStandbyNotice, notice)
	}
}

func (m *Manager) sendToGateways(kind byte, message any) {
	payload := membership.EncodeJSON(message)
	for _, gateway := range m.balancer.ListGateways() {
		m.members.SendMessage(gateway, kind, payload)
	}
}
