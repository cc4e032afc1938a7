package revocation

import (
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/replicated"
)

// An entry for a subject or show compares RevokedAt with iat claims, which come from the issuer's clock. The
// node that creates the entry does not have that clock, so each member corrects the entry from the tokens that it
// has checked: it raises RevokedAt to what the issuer's clock read at the revocation. That takes only iat
// claims and monotonic durations. A correction is an ordinary entry, and spreads like one.
const (
	// An issuer's clock is remembered for one to two issuerClockLifetimes after the last check of a token.
	issuerClockLifetime = time.Minute
	// For postdatingWindow after a revocation, a token from its future is covered, because it may have been
	// issued before it. The window equals the leeway of the nbf claim.
	postdatingWindow = 30 * time.Second
)

// issuerClocks holds a lower bound of the issuer's clock for each subject and show in use. One bound for all
// would let a single wrong token affect every revocation.
type issuerClocks struct {
	mutex                   sync.Mutex
	startTime, rotationTime time.Time
	// Each value is what the clock read at startTime, in Unix seconds.
	current, previous map[entryKey]float64
}

func (c *issuerClocks) recordToken(now time.Time, key entryKey, issuedAt int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !now.Before(c.rotationTime) {
		c.rotationTime = now.Add(issuerClockLifetime)
		c.previous = c.current
		c.current = map[entryKey]float64{}
	}
	c.current[key] = max(c.current[key], c.previous[key], float64(issuedAt)-now.Sub(c.startTime).Seconds())
}

// readClock returns the bound at instant in Unix seconds. For an unknown key, it is in 1970.
func (c *issuerClocks) readClock(key entryKey, instant time.Time) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return int64(max(c.current[key], c.previous[key]) + instant.Sub(c.startTime).Seconds())
}

// coversToken reports whether the entry for a subject or show covers an authentic token's iat claim.
func (l *List) coversToken(key entryKey, issuedAt int64) bool {
	now := time.Now()
	l.issuerClocks.recordToken(now, key, issuedAt)
	entry, found := l.FindEntry(key)
	if !found || issuedAt <= entry.RevokedAt {
		return found
	}
	age := now.Sub(entry.createTime)
	// RevokedAt was rounded down by up to a second.
	if age > postdatingWindow ||
		float64(issuedAt-entry.RevokedAt) <= (age+replicated.ClockTolerance+time.Second).Seconds() {
		return false
	}
	entry.RevokedAt = issuedAt
	l.PublishEntry(entry)
	return true
}

// correctEntry raises the entry to the issuer's clock.
func (l *List) correctEntry(entry Entry, isNew bool) (corrected Entry, isCorrected bool) {
	// A second revocation within one second looks like the first, but must cover later tokens.
	isCandidate := isNew || time.Since(entry.createTime) <= postdatingWindow
	if !isCandidate || entry.Kind == KindToken || entry.createTime.IsZero() {
		return entry, false
	}
	known, _ := l.FindEntry(entry.Key())
	corrected = entry
	corrected.RevokedAt = l.issuerClocks.readClock(entry.Key(), entry.createTime)
	return corrected, corrected.RevokedAt > max(entry.RevokedAt, known.RevokedAt)
}
