package cascade

import (
	"time"

	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// A link is authenticated once, by the keys of its time. So that none outlives a retired key, a child opens all its
// links again whenever its keys change, and a parent closes those whose token no longer verifies (Feed.IsAuthorized).

// renewalTimeout is how long an outdated link may deliver while its successor starts: several backbone round trips.
const renewalTimeout = 2 * time.Second

// renewLinks opens a successor for each delivering link after a change of keys.
func (u *upstream) renewLinks(now time.Time) {
	revision := u.manager.options.Keyring.GetRevision()
	if revision == u.keyRevision {
		return
	}
	u.keyRevision = revision
	u.renewalEndTime = now.Add(renewalTimeout)
	outdated := u.links
	u.links = nil
	u.outdatedLinks = append(u.outdatedLinks, outdated...)
	for _, link := range outdated {
		if link.isDelivering(now) {
			u.openLink(now, link.parent)
		}
	}
}

// closeOutdatedLinks follows the first frame of a successor, or renewalTimeout.
func (u *upstream) closeOutdatedLinks(now time.Time, output udpio.Output) {
	for _, link := range u.outdatedLinks {
		link.session.Leave(now, output)
	}
	u.outdatedLinks = nil
}
