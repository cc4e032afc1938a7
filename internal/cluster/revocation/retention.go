package revocation

import (
	"math"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
)

// A token that no node has seen may outlast its revocation. So a compaction replaces an expired entry with a retained
// one, which lasts until the list needs its room. It covers only the tokens from before the revocation. It has another
// key.
const (
	// defaultRetentionLimit is the number of keys beyond which a compaction removes the oldest retained entries.
	defaultRetentionLimit = MaxEntryCount / 10
	// retainedLifetime, in seconds, identifies a retained entry.
	retainedLifetime = 1 << 40
)

func (e Entry) isRetained() bool { return e.Expiry-e.RevokedAt == retainedLifetime }

// makeRetainedKey computes no digest, because each access check calls it.
func makeRetainedKey(key entryKey) entryKey {
	key.hash[0] = ^key.hash[0]
	return key
}

func makeRetainedEntry(expired Entry) Entry {
	retained, key := expired.stripCreateTime(), makeRetainedKey(expired.Key())
	retained.Hash, retained.Expiry = key.hash[:], expired.RevokedAt+retainedLifetime
	return retained
}

func (l *List) hasRetainedEntry(key entryKey, identity auth.Identity) bool {
	entry, found := l.FindEntry(makeRetainedKey(key))
	covers := func(entry Entry) bool {
		return !entry.mayPrecedeToken(identity) && (key.kind == KindToken || entry.coversClaim(identity.IssuedAt))
	}
	return found && covers(entry) || slices.ContainsFunc(l.archive.findEntries(key), covers)
}

// planCompaction implements replicated.Schema.PlanCompaction.
func (l *List) planCompaction(now time.Time) (added []Entry, isEvicted func(Entry) bool) {
	added, isDropped := l.planArchive(now)
	room := l.retentionLimit
	var revocationTimes []int64
	for entry := range l.VisitEntries {
		switch {
		case entry.Kind == kindSegment || isDropped(entry):
		case entry.isRetained():
			revocationTimes = append(revocationTimes, entry.RevokedAt)
		case !entry.IsRemovable(now):
			room--
		case entry.RevokedAt != 0 && entry.hasFullLifetime():
			added, revocationTimes = append(added, makeRetainedEntry(entry)), append(revocationTimes, entry.RevokedAt)
		}
	}
	evictionTime := int64(math.MinInt64)
	if excess := len(revocationTimes) - max(0, room); excess > 0 {
		slices.Sort(revocationTimes)
		// With the rounding, nodes that compact at different times usually keep equal sets.
		evictionTime = revocationTimes[excess-1] | expiryRoundingMask
	}
	isOld := func(entry Entry) bool { return entry.isRetained() && entry.RevokedAt <= evictionTime }
	return slices.DeleteFunc(added, isOld), func(entry Entry) bool { return isOld(entry) || isDropped(entry) }
}
