package revocation

import (
	"context"
	"fmt"
)

// Release 0.3.0 raises RevokedAt to an iat claim in milliseconds, and a merge never lowers it. Such a value applies
// only to outliers. Other tokens are covered up to the latest time at which the revocation can have happened.

// hasMillisecondTime reports whether RevokedAt is too high to be a time in seconds.
func (e Entry) hasMillisecondTime() bool { return e.RevokedAt/100 > e.Expiry }

// restoreRevokedAt returns a value in seconds for the RevokedAt of an entry for which hasMillisecondTime holds. A
// show's entry has a known lifetime. A subject's has not, so the first check of each Expiry dates it for all nodes.
func (l *List) restoreRevokedAt(entry Entry) int64 {
	latestTime := entry.Expiry - int64(DefaultLifetime.Seconds())
	if entry.Kind == KindSubject {
		firstCheck := makeFirstCheck(entry, l.RegionTime().Unix())
		if known, found := l.FindEntry(firstCheck.Key()); found {
			firstCheck = known
		} else if l.HasStoreClocks() {
			l.PublishEntry(firstCheck)
		} else {
			return entry.RevokedAt
		}
		latestTime = firstCheck.RevokedAt
	}
	return max(latestTime, entry.RequestTime/1000, entry.EstimatedAt)
}

// makeFirstCheck returns the entry which states that entry had its Expiry by the Unix time checkTime.
func makeFirstCheck(entry Entry, checkTime int64) Entry {
	return deriveEntry(entry, fmt.Sprint("first check ", entry.Expiry), checkTime)
}

// dateMillisecondEntries makes a node's start the first check of its entries, so that they cover no later token.
func (l *List) dateMillisecondEntries(ctx context.Context) {
	select {
	case <-ctx.Done():
		return
	case <-l.Synchronized():
	}
	if l.WaitForStoreClocks(ctx) != nil {
		return
	}
	for entry := range l.VisitEntries {
		if entry.hasMillisecondTime() {
			l.restoreRevokedAt(entry)
		}
	}
}
