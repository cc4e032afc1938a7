package revocation

import (
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

// NewEndEntry returns the revocation that ends show at now.
func NewEndEntry(show, reason string, now time.Time) Entry {
	entry := NewEntry(KindShow, auth.HashClaim(show), now, DefaultLifetime)
	entry.Show, entry.Reason = show, reason
	return entry
}

// GetEnd describes an entry of KindShow. Message is empty once the entry has been archived.
func (e Entry) GetEnd() succession.End {
	return succession.End{Time: e.RequestTime * 1000, Cutoff: e.getCertainTime(), Message: e.Reason}
}

// FindShowEnd returns the latest end of show.
func (l *List) FindShowEnd(show string) (succession.End, bool) {
	entry, found := l.findCurrentEntry(entryKey{KindShow, auth.HashClaim(show)})
	return entry.GetEnd(), found
}
