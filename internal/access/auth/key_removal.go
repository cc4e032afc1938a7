package auth

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// staticKeyRemovalDelay is how long a key file must lack a key, so that an interrupted rewrite ends no session.
const staticKeyRemovalDelay = 3 * time.Second

// keyRemovals tracks the signing keys that sessions may have, and that the verifier does not accept.
type keyRemovals struct {
	// absenceTimes maps a KeyFingerprint to the time since which no load has had it.
	absenceTimes   sync.Map
	staticLoadTime atomic.Pointer[time.Time]

	mutex        sync.Mutex
	acceptedKeys []KeyFingerprint
}

// recordKeyLoad follows each successful load of the static or the fetched keys.
func (v *TokenVerifier) recordKeyLoad() {
	removals := &v.removals
	removals.mutex.Lock()
	defer removals.mutex.Unlock()
	for _, key := range removals.acceptedKeys {
		removals.absenceTimes.Store(key, time.Now())
	}
	removals.acceptedKeys = v.ListSigningKeys()
	for _, key := range removals.acceptedKeys {
		removals.absenceTimes.Delete(key)
	}
}

// TrackSigningKey makes HasRemovedKey apply to a key that another relay has accepted. This process may have started
// after its removal.
func (v *TokenVerifier) TrackSigningKey(key KeyFingerprint) {
	if key != (KeyFingerprint{}) && !slices.Contains(v.ListSigningKeys(), key) {
		v.removals.absenceTimes.LoadOrStore(key, time.Now())
	}
}

// HasRemovedKey reports whether a session's token is unexpired, and its signing key has been removed, as
// after a leak. The key must have been absent for longer than a cache or a rewrite explains. A failed load does not count.
func (v *TokenVerifier) HasRemovedKey(identity Identity, getWallTime func() time.Time) bool {
	value, isAbsent := v.removals.absenceTimes.Load(identity.SigningKey)
	if !isAbsent || getWallTime().Unix() >= identity.ExpiresAt {
		return false
	}
	absenceTime := value.(time.Time)
	return (v.jwks == nil || v.jwks.confirmAbsence(absenceTime)) &&
		(len(*v.staticKeys.Load()) == 0 || v.removals.staticLoadTime.Load().Sub(absenceTime) >= staticKeyRemovalDelay) &&
		!slices.Contains(v.ListSigningKeys(), identity.SigningKey) // A concurrent load may have restored it.
}

// confirmAbsence reports whether keys has every key that was published at absenceTime. Otherwise it schedules a fetch.
func (c *jwksCache) confirmAbsence(absenceTime time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.completeTime.Before(absenceTime) {
		c.requestRefresh()
		return false
	}
	return true
}

// MakeSessionIdentity returns the token's identity with what HasRemovedKey needs.
func (t VerifiedToken) MakeSessionIdentity() Identity {
	identity := t.Identity
	identity.SigningKey, identity.ExpiresAt = t.SigningKey, t.Expiry.Unix()
	return identity
}
