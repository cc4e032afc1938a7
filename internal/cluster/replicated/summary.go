package replicated

import (
	"context"
	"time"
)

// bucketCount keeps a summary under 3 kB. Each entry that only one of two nodes has costs 1/bucketCount of a backlog.
const bucketCount = 128

// bucketDigests holds, for each remainder modulo bucketCount, the XOR of the entries' digests that have it.
type bucketDigests [bucketCount]uint64

func (b *bucketDigests) toggleDigest(digest uint64) { b[digest%bucketCount] ^= digest }

// summary describes a node's entries that are not removable at Time. Two sets that differ only by a compaction, or
// by the entries in transit, have equal digests in all or most buckets, which a copy then skips.
type summary struct {
	Time    time.Time     `json:"time"`
	Digests bucketDigests `json:"digests"`
}

// toggleDigest adds a version to the digests of the set, or removes it. It requires mutex.
func (l *Log[K, E]) toggleDigest(digest uint64) {
	l.digest ^= digest
	l.buckets.toggleDigest(digest)
}

// computeSummary requires mutex.
func (l *Log[K, E]) computeSummary(now time.Time) *summary {
	result := &summary{Time: now, Digests: l.buckets}
	removableKeys := map[K]struct{}{}
	for _, version := range l.log {
		if version.entry.IsRemovable(now) {
			removableKeys[version.entry.Key()] = struct{}{}
		}
	}
	for key := range removableKeys {
		if entry, found := l.FindEntry(key); found && entry.IsRemovable(now) {
			result.Digests.toggleDigest(entry.ComputeDigest())
		}
	}
	return result
}

// makeBacklogFilter returns whether the node of target may lack a version. A nil target may lack all. It requires mutex.
func (l *Log[K, E]) makeBacklogFilter(target *summary) func(sequencedEntry[E]) bool {
	if target == nil {
		return func(sequencedEntry[E]) bool { return true }
	}
	// The earlier time applies, so that one fast clock withholds no entry.
	now := l.RegionTime()
	if target.Time.Before(now) {
		now = target.Time
	}
	local := l.computeSummary(now)
	return func(version sequencedEntry[E]) bool {
		index := version.digest % bucketCount
		return local.Digests[index] != target.Digests[index] && !version.entry.IsRemovable(now)
	}
}

// handleSummary answers a node that is about to push a page of its backlog.
func (l *Log[K, E]) handleSummary(context.Context, struct{}) (*summary, error) {
	l.expectPush(pushTimeout)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.computeSummary(l.RegionTime()), nil
}
