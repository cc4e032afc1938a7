package revocation

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"
	"sort"
	"sync/atomic"
	"time"
)

// An entry takes about 1 kB of memory, and a marketplace has millions of ends. So the stores move ends into segments,
// in which each is a record of 16 bytes. A segment is an ordinary entry, whose versions merge by union. It has the ends
// of one shard of the hashes that expire on one day. journal/end-archive.md gives the reasons.
const (
	// A record has hashSize bytes of the hash, the milliseconds from RequestTime to the segment's Expiry in 40 bits,
	// and the seconds by which RevokedAt was raised in 16.
	recordSize, hashSize = 16, 9
	shardCount           = 64
	// minArchivedCount is the number of ends that are worth a rewrite of every node's file.
	minArchivedCount = 10_000
	// minArchivedAge exceeds the time in which an end is corrected, and reaches the registry.
	minArchivedAge = 5 * time.Minute
	// An expired segment acts as retained entries, for segmentRetention or until the archive has maxRetainedRecordCount.
	segmentRetention       = 365 * 24 * time.Hour
	maxRetainedRecordCount = 3_000_000
	// maxExtendedRecordCount bounds the ends that tokens keep beyond DefaultLifetime.
	maxExtendedRecordCount = 4_000_000
)

// archive indexes the segments of a List. Its readers take no lock.
type archive struct {
	// shards maps each segment's Expiry to its Records. A map is immutable.
	shards                       [shardCount]atomic.Pointer[map[int64][]byte]
	recordCount, unarchivedCount atomic.Int64
	// version rises after each change of shards. lookups caches their results, because a relay checks each session twice
	// a second, and a search of 40 segments takes up to 30 µs.
	version atomic.Uint64
	lookups [1 << 14]atomic.Pointer[archiveLookup]
}

type archiveLookup struct {
	hash    [16]byte
	version uint64
	entries []Entry
}

func (a *archive) getShard(hash []byte) map[int64][]byte {
	return *cmp.Or(a.shards[hash[hashSize]%shardCount].Load(), new(map[int64][]byte))
}

// updateIndex implements replicated.Schema.OnChange.
func (a *archive) updateIndex(previous, current *Entry) {
	switch changed := cmp.Or(current, previous); {
	case changed.Kind == kindSegment:
		shard := map[int64][]byte{}
		maps.Copy(shard, a.getShard(changed.Hash))
		a.recordCount.Add(-int64(len(shard[changed.Expiry]) / recordSize))
		if delete(shard, changed.Expiry); current != nil {
			shard[current.Expiry] = current.Records
			a.recordCount.Add(int64(len(current.Records) / recordSize))
		}
		a.shards[changed.Hash[hashSize]%shardCount].Store(&shard)
		a.version.Add(1)
	case changed.Kind == KindShow && previous == nil:
		a.unarchivedCount.Add(1)
	case changed.Kind == KindShow && current == nil:
		a.unarchivedCount.Add(-1)
	}
}

// packEnd returns the record of an end, and the Expiry of its segment. ok is false if a record cannot hold e.
func packEnd(e Entry) (record [recordSize]byte, expiry int64, ok bool) {
	if e.Kind != KindShow || e.ExemptSeconds != 0 || !e.hasFullLifetime() {
		return record, 0, false
	}
	// The period is 18 hours at DefaultLifetime, and grows with the lifetime, so that far expiries make few segments.
	expiry = e.Expiry | (1<<(bits.Len64(uint64(e.Expiry-e.RevokedAt))-6) - 1)
	lifetime, raise := uint64(expiry*1000-e.RequestTime), uint64(e.RevokedAt-(e.RequestTime-1)/1000)
	binary.BigEndian.PutUint64(record[recordSize-8:], lifetime<<16|raise)
	copy(record[:hashSize], e.Hash)
	return record, expiry, lifetime < 1<<40 && raise < 1<<16
}

// searchRecords returns the records from the first that is not below prefix.
func searchRecords(records, prefix []byte) []byte {
	return records[recordSize*sort.Search(len(records)/recordSize, func(index int) bool {
		return bytes.Compare(records[index*recordSize:][:len(prefix)], prefix) >= 0
	}):]
}

// findEntries returns the archived ends of key, including the expired ones. The caller must not change them.
func (a *archive) findEntries(key entryKey) []Entry {
	version := a.version.Load()
	if key.kind != KindShow || version == 0 {
		return nil
	}
	slot := &a.lookups[int(binary.BigEndian.Uint16(key.hash[:]))%len(a.lookups)]
	lookup := slot.Load()
	if lookup == nil || lookup.hash != key.hash || lookup.version != version {
		lookup = &archiveLookup{key.hash, version, a.searchSegments(key)}
		slot.Store(lookup)
	}
	return lookup.entries
}

func (a *archive) searchSegments(key entryKey) (entries []Entry) {
	prefix := key.hash[:hashSize]
	for expiry, records := range a.getShard(key.hash[:]) {
		for records = searchRecords(records, prefix); bytes.HasPrefix(records, prefix); records = records[recordSize:] {
			times := binary.BigEndian.Uint64(records[recordSize-8:])
			requestTime := expiry*1000 - int64(times>>16&(1<<40-1))
			revokedAt := (requestTime-1)/1000 + int64(uint16(times))
			entries = append(entries, Entry{
				Kind: KindShow, Hash: slices.Clone(key.hash[:]), RevokedAt: revokedAt, Expiry: expiry, RequestTime: requestTime,
			})
		}
	}
	return entries
}

func (a *archive) containsEnd(entry Entry) bool {
	record, expiry, ok := packEnd(entry)
	return ok && bytes.HasPrefix(searchRecords(a.getShard(entry.Hash)[expiry], record[:]), record[:])
}

// mergeRecords returns the union of two sorted series of records.
func mergeRecords(first, second []byte) []byte {
	merged := make([]byte, 0, len(first)+len(second))
	for len(first) > 0 && len(second) > 0 {
		order := bytes.Compare(first[:recordSize], second[:recordSize])
		if order > 0 {
			first, second = second, first
		} else if order == 0 {
			second = second[recordSize:]
		}
		merged, first = append(merged, first[:recordSize]...), first[recordSize:]
	}
	return slices.Concat(merged, first, second) // The copy has no spare capacity.
}

// GetArchiveSize returns the memory of the archived ends, in bytes. They have no pointers.
func (l *List) GetArchiveSize() int { return int(l.archive.recordCount.Load()) * recordSize }

// findCurrentEntry is FindEntry, merged with the archived ends of key that have not expired.
func (l *List) findCurrentEntry(key entryKey) (Entry, bool) {
	entry, found := l.FindEntry(key)
	for _, archived := range l.archive.findEntries(key) {
		switch {
		case archived.hasExpired(l.RegionTime()):
		case found:
			entry = entry.Merge(archived)
		default:
			entry, found = archived, true
		}
	}
	return entry, found
}

// selectArchivableEnds returns the ends that a compaction at now removes: on a store all old ones once they are many,
// and otherwise those that the archive has already.
func (l *List) selectArchivableEnds(now time.Time) (ends []Entry) {
	if l.archive.recordCount.Load() == 0 && l.archive.unarchivedCount.Load() < minArchivedCount {
		return nil
	}
	// With the rounding, stores that compact at similar times make equal segments.
	maxRequestTime := now.Add(-minArchivedAge).Truncate(time.Minute).UnixMilli()
	for entry := range l.VisitEntries {
		if _, _, ok := packEnd(entry); ok && entry.RequestTime < maxRequestTime {
			ends = append(ends, entry)
		}
	}
	if l.isStore && len(ends) >= minArchivedCount {
		return ends
	}
	return slices.DeleteFunc(ends, func(entry Entry) bool { return !l.archive.containsEnd(entry) })
}

// planArchive returns the segments that a compaction at now adds. Once they are in the list, isDropped matches the ends
// in them, and the expired segments for which the archive has no room.
func (l *List) planArchive(now time.Time) (segments []Entry, isDropped func(Entry) bool) {
	recordsByHash := map[[16]byte][][]byte{}
	for _, entry := range l.selectArchivableEnds(now) {
		record, expiry, _ := packEnd(entry)
		hash := [16]byte{hashSize: entry.Hash[hashSize] % shardCount}
		binary.BigEndian.PutUint64(hash[:], uint64(expiry))
		recordsByHash[hash] = append(recordsByHash[hash], record[:])
	}
	for hash, records := range recordsByHash {
		slices.SortFunc(records, bytes.Compare)
		expiry := int64(binary.BigEndian.Uint64(hash[:]))
		segments = append(segments, Entry{Kind: kindSegment, Hash: hash[:], Expiry: expiry, Records: slices.Concat(records...)})
	}
	recordCounts := map[int64]int{}
	for index := range shardCount {
		for expiry, records := range l.archive.getShard([]byte{hashSize: byte(index)}) {
			recordCounts[expiry] += len(records) / recordSize
		}
	}
	var evictionExpiry int64
	excess := int(l.archive.recordCount.Load()) - maxRetainedRecordCount
	for _, expiry := range slices.Sorted(maps.Keys(recordCounts)) {
		if excess > 0 {
			evictionExpiry, excess = expiry, excess-recordCounts[expiry]
		}
	}
	return segments, func(entry Entry) bool {
		return entry.Kind == kindSegment && entry.Expiry <= evictionExpiry && entry.hasExpired(now) || l.archive.containsEnd(entry)
	}
}
