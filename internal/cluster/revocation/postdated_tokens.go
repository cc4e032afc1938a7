package revocation

import (
	"time"

	"github.com/liverelay/liverelay/internal/cluster/replicated"
)

// A postdated token arrives within postdatingWindow after a revocation, and is dated ahead of the issuer's estimated
// clock. It may be from before or after the revocation, so it is refused. It must stay refused once its date has
// come, but a raise of RevokedAt would also cover the later tokens that relays have admitted. So derived entries
// cover only the iat claims that no relay has admitted.

// computeMaxIssuedAt returns the highest iat claim that is not postdated at age after the revocation. issuerTime was
// rounded down by up to a second. RequestTime was not, so no token up to 3 s ahead of the region's clock is postdated.
func (e Entry) computeMaxIssuedAt(issuerTime int64, age time.Duration) int64 {
	limit := age + replicated.ClockTolerance + time.Second
	return max(issuerTime+int64(limit/time.Second), time.UnixMilli(e.RequestTime).Add(limit).Unix())
}

// makePostdatedBound returns the entry that covers the iat claims up to revokedAt that are postdated throughout
// postdatingWindow.
func makePostdatedBound(entry Entry, revokedAt int64) Entry {
	return deriveEntry(entry, "postdated", revokedAt)
}

// coversPostdatedToken reports whether an iat claim that is no outlier is postdated at age after the revocation, or
// is within makePostdatedBound. A refusal also covers the lower claims that are postdated at that time.
func (l *List) coversPostdatedToken(entry Entry, issuedAt int64, age time.Duration) bool {
	issuerTime := entry.estimateIssuerTime()
	windowEnd := entry.computeMaxIssuedAt(issuerTime, postdatingWindow)
	minIssuedAt := issuedAt
	switch bound, _ := l.FindEntry(makePostdatedBound(entry, 0).Key()); {
	case windowEnd < issuedAt && issuedAt <= bound.RevokedAt:
	case age > postdatingWindow || issuedAt <= entry.computeMaxIssuedAt(issuerTime, age):
		return false
	case l.GetEntryCount() < maxExtendedEntryCount: // Entries for unseen tokens must not fill the list.
		minIssuedAt = entry.computeMaxIssuedAt(issuerTime, age) + 1
	}
	// The next revocation moves windowEnd, so the bound alone would not keep this token refused.
	l.publishDerivedEntry(makeOutlierEntry(entry, issuedAt))
	if issuedAt > windowEnd {
		l.publishDerivedEntry(makePostdatedBound(entry, issuedAt))
	}
	for lower := minIssuedAt; lower <= min(issuedAt, windowEnd); lower++ {
		l.publishDerivedEntry(makeOutlierEntry(entry, lower))
	}
	return true
}
