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
	entry, _ := l.FindEntry(key)
	if identity.ExpiresAt <= entry.Expiry || !isAhead(entry.Expiry, entry.RevokedAt, minExtendedLifetime) {
		return
	}
	mayBeLater := isAhead(identity.IssuedAt, entry.RevokedAt, maxIssuerOffset) ||
		identity.IssuedAt == 0 && entry.Kind != KindToken
	if !mayBeLater && l.GetEntryCount() < maxExtendedEntryCount {
		entry.Expiry = identity.ExpiresAt | expiryRoundingMask
		l.PublishEntry(entry)
	}
}
