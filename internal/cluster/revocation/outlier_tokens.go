package revocation

import (
	"fmt"

	"github.com/liverelay/liverelay/internal/access/auth"
)

// An outlier is a token that is dated too far ahead to raise RevokedAt. Two derived entries cover outliers without
// covering the tokens of a right clock. Their hashes match no subject or show.

// makeOutlierBound returns the entry that covers the tokens up to revokedAt for as long as they are outliers.
func makeOutlierBound(entry Entry, revokedAt int64) Entry {
	return deriveEntry(entry, "bound", revokedAt)
}

// makeOutlierEntry returns the entry that covers exactly the iat claim issuedAt, also after that time has come.
func makeOutlierEntry(entry Entry, issuedAt int64) Entry {
	return deriveEntry(entry, fmt.Sprint(issuedAt), issuedAt)
}

func deriveEntry(entry Entry, label string, revokedAt int64) Entry {
	hash := auth.HashClaim("\x00outlier" + string(entry.Hash) + label)
	return Entry{Kind: entry.Kind, Hash: hash[:], RevokedAt: revokedAt, Expiry: entry.Expiry}
}

// scheduleOutlierBound covers the outliers up to bound, which the iat claim issuedAt has given. Its caller holds the
// mutex of the replicated.Log, so it cannot publish them itself.
func (l *List) scheduleOutlierBound(entry Entry, bound, issuedAt int64) {
	derived := []Entry{makeOutlierBound(entry, bound)}
	if issuedAt <= bound {
		derived = append(derived, makeOutlierEntry(entry, issuedAt))
	}
	l.issuerClocks.outlierBounds.Store(entry.Key(), &derived)
	go l.publishOutlierBound(entry.Key())
}

// publishOutlierBound returns once the entries that scheduleOutlierBound has made for key are in the list.
func (l *List) publishOutlierBound(key entryKey) {
	value, _ := l.issuerClocks.outlierBounds.Load(key)
	derived, found := value.(*[]Entry)
	if !found {
		return
	}
	for _, entry := range *derived {
		if known, _ := l.FindEntry(entry.Key()); known.RevokedAt < entry.RevokedAt || known.Expiry < entry.Expiry {
			l.PublishEntry(entry)
		}
	}
	l.issuerClocks.outlierBounds.CompareAndDelete(key, derived)
}
