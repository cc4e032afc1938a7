package revocation

import (
	"time"

	"github.com/liverelay/liverelay/internal/cluster/replicated"
)

// A postdated token arrives within postdatingWindow after a revocation, and is dated ahead of the issuer's estimated
// clock. It may be from before or after the revocation, so it is refused. It must stay refused once its date has
// come, so it raises RevokedAt. Entry.ExemptSeconds keeps that from covering the later tokens that relays have admitted.

// computeMaxIssuedAt returns the highest iat claim that is not postdated at age after the revocation. issuerTime was
// rounded down by up to a second. RequestTime was not, so no token up to 3 s ahead of the region's clock is postdated.
func (e Entry) computeMaxIssuedAt(issuerTime int64, age time.Duration) int64 {
	limit := age + replicated.ClockTolerance + time.Second
	return max(issuerTime+int64(limit/time.Second), time.UnixMilli(e.RequestTime).Add(limit).Unix())
}

// getCertainTime returns the Unix time up to which no iat claim is exempt. RequestTime was rounded up.
func (e Entry) getCertainTime() int64 { return max((e.RequestTime-1)/1000, e.EstimatedAt) }

// makeSecondMask returns the bits of the seconds after start and up to end, as far as they fit.
func makeSecondMask(start, end int64) uint64 { return 1<<max(0, end-start) - 1 }

// computeUncoveredSeconds returns which of the 64 seconds after start e does not cover. start must not precede
// getCertainTime.
func (e Entry) computeUncoveredSeconds(start int64) uint64 {
	return e.ExemptSeconds>>(start-e.getCertainTime()) | ^makeSecondMask(start, e.RevokedAt)
}

func (e Entry) coversClaim(issuedAt int64) bool {
	return issuedAt <= e.RevokedAt && (issuedAt <= e.getCertainTime() || e.computeUncoveredSeconds(issuedAt-1)&1 == 0)
}

// coverRange returns e with the iat claims after start and up to end covered too.
func (e Entry) coverRange(start, end int64) Entry {
	raised := e
	raised.RevokedAt, raised.ExemptSeconds = end, makeSecondMask(e.getCertainTime(), start)
	return raised.Merge(e)
}

// makeRefusalKey returns the key of issuerClocks for the postdated tokens of key. They count only for a later
// revocation: as an estimate for the one that has refused them, each would admit the next.
func makeRefusalKey(key entryKey) entryKey { return entryKey{"refused " + key.kind, key.hash} }

// isLaterRevocation reports whether e comes from a later request than known. Older releases omit RequestTime.
func (e Entry) isLaterRevocation(known Entry) bool {
	if e.RequestTime == 0 || known.RequestTime == 0 {
		return e.Expiry > known.Expiry
	}
	return e.RequestTime > known.RequestTime
}
