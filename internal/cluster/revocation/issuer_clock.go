package revocation

import (
	"cmp"
	"sync"
	"time"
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
	// maxIssuerOffset exceeds an error in the issuer's time zone. A raise of RevokedAt also covers the later tokens of
	// a right clock, so a token that is dated further ahead raises nothing. outlier_tokens.go covers it.
	maxIssuerOffset = 15 * time.Hour
)

// issuerClocks holds a lower bound of the issuer's clock for each subject and show in use. One bound for all
// would let a single wrong token affect every revocation.
type issuerClocks struct {
	mutex                   sync.Mutex
	startTime, rotationTime time.Time
	current, previous       map[entryKey]clockBounds
	// outlierBounds maps an entryKey to the entries that scheduleOutlierBound has not published yet.
	outlierBounds sync.Map
}

// clockBound is what one token proves about its issuer's clock.
type clockBound struct {
	issuedAt int64
	// reading is what the clock read at issuerClocks.startTime, in Unix seconds.
	reading float64
}

// clockBounds holds the highest bound of the outliers, and that of all other tokens.
type clockBounds struct{ regular, outlier clockBound }

func (c *issuerClocks) recordToken(now time.Time, key entryKey, issuedAt int64, isOutlier bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !now.Before(c.rotationTime) {
		c.rotationTime = now.Add(issuerClockLifetime)
		c.previous = c.current
		c.current = map[entryKey]clockBounds{}
	}
	bounds := cmp.Or(c.current[key], c.previous[key])
	bound := &bounds.regular
	if isOutlier {
		bound = &bounds.outlier
	}
	if reading := float64(issuedAt) - now.Sub(c.startTime).Seconds(); reading > bound.reading {
		*bound = clockBound{issuedAt, reading}
	}
	c.current[key] = bounds
}

// readClock returns both bounds at instant in Unix seconds, and the iat claim that gave the outlier bound. An
// unknown bound is in 1970.
func (c *issuerClocks) readClock(key entryKey, instant time.Time) (regular, outlier, outlierIssuedAt int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	bounds, elapsed := cmp.Or(c.current[key], c.previous[key]), instant.Sub(c.startTime).Seconds()
	return int64(bounds.regular.reading + elapsed), int64(bounds.outlier.reading + elapsed), bounds.outlier.issuedAt
}

// isAhead reports whether the Unix time later exceeds earlier by more than limit. A Duration could overflow.
func isAhead(later, earlier int64, limit time.Duration) bool {
	return float64(later-earlier) > limit.Seconds()
}

// coversToken reports whether the entry for a subject or show covers an authentic token's iat claim.
func (l *List) coversToken(key entryKey, issuedAt int64) bool {
	now, isOutlier := time.Now(), isAhead(issuedAt, l.RegionTime().Unix(), maxIssuerOffset)
	entry, found := l.findCurrentEntry(key)
	if entry.hasMillisecondTime() && !isOutlier {
		entry.RevokedAt = l.restoreRevokedAt(entry)
	}
	isCovered := found && (entry.coversClaim(issuedAt) || l.coversLaterClaim(entry, issuedAt, isOutlier, now))
	if isCovered && issuedAt > entry.estimateIssuerTime() {
		key = makeRefusalKey(key)
	}
	l.issuerClocks.recordToken(now, key, issuedAt, isOutlier)
	return isCovered
}

// coversLaterClaim reports whether an iat claim that entry itself does not cover is postdated, or has a derived entry.
func (l *List) coversLaterClaim(entry Entry, issuedAt int64, isOutlier bool, now time.Time) bool {
	l.publishOutlierBound(entry.Key())
	if listed, isListed := l.FindEntry(makeOutlierEntry(entry, issuedAt).Key()); isListed {
		if listed.Expiry < entry.Expiry {
			l.PublishEntry(makeOutlierEntry(entry, issuedAt))
		}
		return true
	}
	age := max(0, now.Sub(l.findCreateTime(entry, now)))
	if !isOutlier {
		maxIssuedAt := entry.computeMaxIssuedAt(entry.estimateIssuerTime(), min(age, postdatingWindow))
		if age > postdatingWindow || issuedAt <= maxIssuedAt {
			return false
		}
		if stored, _ := l.FindEntry(entry.Key()); stored.hasMillisecondTime() { // Its RevokedAt cannot rise.
			l.PublishEntry(makeOutlierEntry(entry, issuedAt))
		} else {
			l.PublishEntry(entry.coverRange(maxIssuedAt, issuedAt))
		}
		return true
	}
	bound, _ := l.FindEntry(makeOutlierBound(entry, 0).Key())
	isPostdated := age <= postdatingWindow && issuedAt > entry.computeMaxIssuedAt(bound.RevokedAt, age)
	if issuedAt > bound.RevokedAt && !isPostdated {
		return false
	}
	if isPostdated || !isAhead(issuedAt, bound.Expiry, maxIssuerOffset) { // Otherwise bound covers it until its expiry.
		l.PublishEntry(makeOutlierEntry(entry, issuedAt))
	}
	return true
}

// estimateIssuerTime returns what the issuer's clock read at the revocation, in Unix seconds. A postdated token raises
// RevokedAt, but is no estimate: the issuer may have signed it long before the revocation.
func (e Entry) estimateIssuerTime() int64 {
	if e.isDatedByOlderRelease() {
		return e.RevokedAt
	}
	return max(e.RequestTime/1000, e.EstimatedAt)
}

// isDatedByOlderRelease reports whether RequestTime is absent, or may be that of an earlier revocation.
func (e Entry) isDatedByOlderRelease() bool {
	return e.RequestTime == 0 || !e.createTime.IsZero() && e.createWallTime == 0
}

// findCreateTime returns the instant of the revocation on the monotonic clock, or zero if it is unknown. An entry from
// a disk has only its RequestTime, which a wrong clock of this node would move.
func (l *List) findCreateTime(entry Entry, now time.Time) time.Time {
	if !entry.createTime.IsZero() || entry.RequestTime == 0 || !l.HasStoreClocks() {
		return entry.createTime
	}
	return now.Add(min(0, time.UnixMilli(entry.RequestTime).Sub(l.RegionTime())))
}

// correctEntry raises the entry to the issuer's clock.
func (l *List) correctEntry(entry Entry, isNew bool) (corrected Entry, isCorrected bool) {
	createTime := l.findCreateTime(entry, time.Now())
	// An older release's second revocation within one second looks like the first, but must cover later tokens.
	isCandidate := isNew || time.Since(createTime) <= postdatingWindow
	if !isCandidate || entry.Kind == KindToken || createTime.IsZero() {
		return entry, false
	}
	known, _ := l.FindEntry(entry.Key())
	regular, outlier, outlierIssuedAt := l.issuerClocks.readClock(entry.Key(), createTime)
	if entry.isLaterRevocation(known) {
		refusedRegular, refusedOutlier, refusedIssuedAt := l.issuerClocks.readClock(makeRefusalKey(entry.Key()), createTime)
		if regular = max(regular, refusedRegular); refusedOutlier > outlier {
			outlier, outlierIssuedAt = refusedOutlier, refusedIssuedAt
		}
	}
	corrected = entry
	corrected.RevokedAt, corrected.EstimatedAt, corrected.ExemptSeconds = regular, regular, 0
	if outlier > max(regular, entry.RevokedAt, known.RevokedAt) {
		l.scheduleOutlierBound(entry, outlier, outlierIssuedAt)
	}
	if entry.hasMillisecondTime() || known.hasMillisecondTime() { // Only EstimatedAt can still rise.
		if !entry.hasMillisecondTime() {
			corrected.EstimatedAt = max(regular, entry.RevokedAt)
		}
		corrected.RevokedAt = entry.RevokedAt
		return corrected, corrected.EstimatedAt > max(entry.EstimatedAt, known.EstimatedAt)
	}
	merged := entry.Merge(known)
	return corrected.Merge(entry),
		regular > merged.RevokedAt || merged.ExemptSeconds&makeSecondMask(merged.getCertainTime(), regular) != 0
}
