package revocation

import (
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
)

// FindShowEndTime returns the time of the latest end of show, which is the same on all nodes, or zero. It is not
// RevokedAt, which rises to the issuer's clock.
func (l *List) FindShowEndTime(show string) time.Time {
	entry, found := l.FindEntry(entryKey{KindShow, auth.HashClaim(show)})
	if !found {
		return time.Time{}
	}
	// Older releases drop RequestTime, so it counts only if extendEntry has changed Expiry.
	endTime := entry.Expiry - int64(DefaultLifetime.Seconds())
	if endTime > entry.RevokedAt && !entry.isDatedByOlderRelease() {
		endTime = (entry.RequestTime - 1) / 1000
	}
	return time.Unix(min(endTime, entry.RevokedAt), 0)
}

// FindCoveringEndTime is FindShowEndTime if that end covers the iat claim issuedAt, and otherwise zero. Unlike
// IsShowEnded, it never changes the list.
func (l *List) FindCoveringEndTime(show string, issuedAt int64) time.Time {
	if entry, found := l.FindEntry(entryKey{KindShow, auth.HashClaim(show)}); !found || !entry.coversClaim(issuedAt) {
		return time.Time{}
	}
	return l.FindShowEndTime(show)
}
