package revocation

import "github.com/liverelay/liverelay/internal/access/auth"

const (
	// An entry with a lifetime below minExtendedLifetime has it from its caller, or has a misdated RevokedAt.
	minExtendedLifetime = DefaultLifetime - expiryMargin
	// Extensions stop at maxExtendedEntryCount, so that they never make Revoke return ErrFull by themselves.
	maxExtendedEntryCount = MaxEntryCount / 2
	// expiryRoundingMask rounds an Expiry up by at most 18 hours, so that an audience's tokens cause few versions.
	expiryRoundingMask = 1<<16 - 1
)

// extendEntry keeps the entry for key until a token that it covers has expired. Only a token from before the
// revocation counts, because a series of later ones would keep the entry for ever.
func (l *List) extendEntry(key entryKey, identity auth.Identity) {
	entry, _ := l.findCurrentEntry(key)
	if identity.ExpiresAt <= entry.Expiry || !entry.hasFullLifetime() {
		return
	}
	if !entry.mayPrecedeToken(identity) && l.countEntriesLike(entry.Kind) < maxExtendedEntryCount &&
		(entry.Kind != KindShow || l.archive.recordCount.Load() < maxExtendedRecordCount) {
		entry.Expiry = identity.ExpiresAt | expiryRoundingMask
		l.PublishEntry(entry)
	}
}

func (e Entry) hasFullLifetime() bool { return isAhead(e.Expiry, e.RevokedAt, minExtendedLifetime) }

// mayPrecedeToken reports whether a token that e covers may have been issued after the revocation.
func (e Entry) mayPrecedeToken(identity auth.Identity) bool {
	return isAhead(identity.IssuedAt, e.RevokedAt, maxIssuerOffset) || identity.IssuedAt == 0 && e.Kind != KindToken
}
