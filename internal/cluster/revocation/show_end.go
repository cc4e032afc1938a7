package revocation

import (
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
)

// FindShowEndTime returns the time of the latest end of show, which is the same on all nodes, or zero.
func (l *List) FindShowEndTime(show string) time.Time {
	if entry, found := l.FindEntry(entryKey{KindShow, auth.HashClaim(show)}); found {
		return time.Unix(entry.RevokedAt, 0)
	}
	return time.Time{}
}
