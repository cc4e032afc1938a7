package revocation

import (
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
)

// FindShowEndTime returns the time of the latest end of show, which is the same on all nodes, or zero. It is not
// RevokedAt, which rises to the issuer's clock.
func (l *List) FindShowEndTime(show string) time.Time {
	entry, found := l.findCurrentEntry(entryKey{KindShow, auth.HashClaim(show)})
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
	if entry, found := l.findCurrentEntry(entryKey{KindShow, auth.HashClaim(show)}); !found || !entry.coversClaim(issuedAt) {
		return time.Time{}
	}
	return l.FindShowEndTime(show)
}

// End is an operator's end of a show.
type End struct {
	Show, Reason string
	// Time is on the clock of the region that has stored the end.
	Time time.Time
	// MaxIssuedAt is the iat claim up to which the end covers every token.
	MaxIssuedAt int64
}

// NewEndEntry returns the revocation that ends show at now.
func NewEndEntry(show, reason string, now time.Time) Entry {
	entry := NewEntry(KindShow, auth.HashClaim(show), now, DefaultLifetime)
	entry.Show, entry.Reason = show, reason
	return entry
}

// GetEnd describes an entry of KindShow. Show and Reason are empty once the entry has been archived.
func (e Entry) GetEnd() End {
	return End{e.Show, e.Reason, time.UnixMilli(e.RequestTime), e.getCertainTime()}
}

// FindShowEnd returns the latest end of show.
func (l *List) FindShowEnd(show string) (End, bool) {
	entry, found := l.findCurrentEntry(entryKey{KindShow, auth.HashClaim(show)})
	return entry.GetEnd(), found
}
