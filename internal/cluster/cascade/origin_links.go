package cascade

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/liverelay/liverelay/internal/support/periodic"
)

// A new link costs a cold pull one more round trip across the backbone, and an idle one a packet a second each way. So a
// serving relay keeps one to each origin of another region that has minShowsForLink shows. See journal/zones.md.
const (
	minShowsForLink    = 32
	originLinkInterval = 10 * time.Second
)

// runOriginLinks has a random phase, so that an origin does not get the handshakes of all relays at once.
func (m *Manager) runOriginLinks(ctx context.Context) {
	for delay := rand.N(originLinkInterval); periodic.Sleep(ctx, delay); delay = originLinkInterval {
		for source, showCount := range m.options.Routes.CountLiveShows(time.Now()) {
			if showCount >= minShowsForLink && source.Region != m.self.Region {
				m.network.keepLink(source.BackboneAddress)
			}
		}
	}
}
