package cascade

import "time"

// A subscription is authenticated once, by the keys of its time. So that none outlives a retired key, a child opens
// them all again whenever its keys change, and a parent closes those whose token no longer verifies
// (Feed.IsAuthorized).

// renewalTimeout is how long an outdated subscription may deliver while its successor starts: several backbone
// round trips.
const renewalTimeout = 2 * time.Second

// renewSubscriptions opens a successor for each delivering subscription after a change of keys.
func (u *upstream) renewSubscriptions(now time.Time) {
	revision := u.manager.options.Keyring.GetRevision()
	if revision == u.keyRevision {
		return
	}
	u.keyRevision = revision
	u.renewalEndTime = now.Add(renewalTimeout)
	outdated := u.subscriptions
	u.subscriptions = nil
	u.outdatedSubscriptions = append(u.outdatedSubscriptions, outdated...)
	for _, subscription := range outdated {
		if subscription.isDelivering(now) {
			u.openSubscription(now, subscription.parent)
		}
	}
}

// closeOutdatedSubscriptions follows the first frame of a successor, or renewalTimeout.
func (u *upstream) closeOutdatedSubscriptions() {
	for _, subscription := range u.outdatedSubscriptions {
		subscription.close()
	}
	u.outdatedSubscriptions = nil
}
