package cascade

import (
	"time"

	"github.com/liverelay/liverelay/internal/cluster/origin"
)

// Publication is the result of Publish.
type Publication = origin.Publication

// Publish is AddHost for a host without a token.
func (m *Manager) Publish(show string, isStandby bool, offerTime time.Time) *Publication {
	return m.AddHost(show, origin.Host{IsStandby: isStandby, OfferTime: offerTime})
}
