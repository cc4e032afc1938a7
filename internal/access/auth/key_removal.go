package auth

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// staticKeyRemovalDelay is how long a key file must lack a key, so that an interrupted rewrite ends no session.
const staticKeyRemovalDelay = 3 * time.Second

// keyUseTimeout is how long a key counts as in use after a call of HasRemovedKey. A relay checks each session twice a second.
const keyUseTimeout = 5 * time.Second

// keyAbsence records that the verifier does not accept a key that sessions may have.
type keyAbsence struct {
	// startTime is the time since which no load has had the key.
	startTime time.Time
	// isFromGateways is true if the only evidence of a removal is that the gateways lack the key too.
	isFromGateways bool
}

// keyRemovals tracks the signing keys that sessions have.
type keyRemovals struct {
	absences       sync.Map // KeyFingerprint to keyAbsence.
	useTimes       sync.Map // KeyFingerprint to *atomic.Int64, in Unix seconds.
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
		removals.absences.Store(key, keyAbsence{startTime: time.Now()})
	}
	removals.acceptedKeys = v.ListSigningKeys()
	for _, key := range removals.acceptedKeys {
		removals.absences.Delete(key)
	}
}

// TrackSigningKey makes HasRemovedKey apply to a key that another relay has accepted. This process may have started
// after its removal.
func (v *TokenVerifier) TrackSigningKey(key KeyFingerprint) {
	if key != (KeyFingerprint{}) && !slices.Contains(v.ListSigningKeys(), key) {
		v.removals.absences.LoadOrStore(key, keyAbsence{startTime: time.Now()})
	}
}

// CheckUnknownKeys makes HasRemovedKey apply to the keys that sessions use, and that only a gateway has accepted. Such a
// key is either new, and a cache hides it from this process, or it was removed before this process started. It counts as
// absent while fetchGatewayKeys does not return it. That is called only if there is such a key.
func (v *TokenVerifier) CheckUnknownKeys(fetchGatewayKeys func() ([]KeyFingerprint, error)) {
	var unknownKeys []KeyFingerprint
	for key, useTime := range v.ListKeyUseTimes() {
		absence, isAbsent := v.removals.absences.Load(key)
		isUnknown := !slices.Contains(v.ListSigningKeys(), key) && (!isAbsent || absence.(keyAbsence).isFromGateways)
		if isUnknown && time.Since(useTime) < keyUseTimeout {
			unknownKeys = append(unknownKeys, key)
		}
	}
	if len(unknownKeys) == 0 {
		return
	}
	v.RequestKeyRefresh()
	gatewayKeys, err := fetchGatewayKeys()
	if err != nil {
		return // As after a failed load, nothing is known.
	}
	for _, key := range unknownKeys {
		absence, _ := v.removals.absences.LoadOrStore(key, keyAbsence{startTime: time.Now(), isFromGateways: true})
		if absence.(keyAbsence).isFromGateways && slices.Contains(gatewayKeys, key) {
			v.removals.absences.CompareAndDelete(key, absence)
		}
	}
}

// ListKeyUseTimes returns the time of the latest call of HasRemovedKey for each key, in whole seconds. An accepted key
// without one has the Unix time 0.
func (v *TokenVerifier) ListKeyUseTimes() map[KeyFingerprint]time.Time {
	useTimes := map[KeyFingerprint]time.Time{}
	for _, key := range v.ListSigningKeys() {
		useTimes[key] = time.Unix(0, 0)
	}
	for key, useTime := range v.removals.useTimes.Range {
		useTimes[key.(KeyFingerprint)] = time.Unix(useTime.(*atomic.Int64).Load(), 0)
	}
	return useTimes
}

// recordUse writes at most once a second for each key, because all shards call it.
func (r *keyRemovals) recordUse(key KeyFingerprint) {
	value, isKnown := r.useTimes.Load(key)
	if !isKnown {
		value, _ = r.useTimes.LoadOrStore(key, new(atomic.Int64))
	}
	if useTime, now := value.(*atomic.Int64), time.Now().Unix(); useTime.Load() != now {
		useTime.Store(now)
	}
}

// HasRemovedKey reports whether the signing key of a session's token has been removed. The token's expiry does not
// matter, because a forger chooses it. The key must have been absent for longer than a cache or a rewrite explains.
// A failed load does not count.
func (v *TokenVerifier) HasRemovedKey(identity Identity) bool {
	if identity.SigningKey == (KeyFingerprint{}) {
		return false
	}
	v.removals.recordUse(identity.SigningKey)
	value, isAbsent := v.removals.absences.Load(identity.SigningKey)
	if !isAbsent {
		return false
	}
	absenceTime := value.(keyAbsence).startTime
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
