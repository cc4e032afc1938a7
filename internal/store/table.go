package store

import (
	"cmp"
	"maps"
	"slices"

	"github.com/liverelay/liverelay/internal/native/control"
)

// Record is what a replica stores for one session. Records merge by the maximum of each field, so
// the log and the peers' pages can be applied in any order and any number of times.
type Record struct {
	RedeemedEpoch control.Epoch
	IssuedEpoch   control.Epoch
	Expiry        int64 // Unix seconds.
}

// entry is a Record with the grant of its RedeemedEpoch. The grant is never encoded, so a replica
// forgets its claims at each start and takes none from a peer (recovery rule 3).
type entry struct {
	Record
	claim   uint64
	verdict Verdict
}

func (e *entry) mergeRecord(record Record) {
	if record.RedeemedEpoch > e.RedeemedEpoch {
		e.RedeemedEpoch, e.claim = record.RedeemedEpoch, 0
	}
	e.IssuedEpoch = max(e.IssuedEpoch, record.IssuedEpoch)
	e.Expiry = max(e.Expiry, record.Expiry)
}

// BucketCount is the number of buckets in a replica's table.
const BucketCount = 1024

// table holds the entries in buckets. Expiry, compaction and catch-up each visit a few buckets at a
// time, so none of them delays calls by a scan of the whole table.
type table struct {
	buckets []map[control.SessionID]entry
	// dropCounts holds each bucket's deletions since its map was allocated.
	dropCounts []int
	entryCount int
	resumed    []resumedSession // Scratch buffer of dropExpired.
}

type resumedSession struct {
	session control.SessionID
	expiry  int64
}

func newTable(bucketCount int) *table {
	t := &table{buckets: make([]map[control.SessionID]entry, bucketCount), dropCounts: make([]int, bucketCount)}
	for index := range t.buckets {
		t.buckets[index] = map[control.SessionID]entry{}
	}
	return t
}

func (t *table) getBucket(session control.SessionID) map[control.SessionID]entry {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	hash := (byteOrder.Uint64(session[:]) ^ byteOrder.Uint64(session[8:])) * fibonacciMultiplier >> 32
	return t.buckets[hash*uint64(len(t.buckets))>>32]
}

func (t *table) getEntry(session control.SessionID) (entry, bool) {
	value, exists := t.getBucket(session)[session]
	return value, exists
}

func (t *table) putEntry(session control.SessionID, value entry) {
	bucket := t.getBucket(session)
	previousCount := len(bucket)
	bucket[session] = value
	t.entryCount += len(bucket) - previousCount
}

func (t *table) mergeRecords(encoded []byte) {
	for item := range slices.Chunk(encoded, recordSize) {
		session, record := decodeRecord(item)
		value, _ := t.getEntry(session)
		value.mergeRecord(record)
		t.putEntry(session, value)
	}
}

// appendPage encodes whole buckets from cursor until it has appended at least minSize bytes.
// nextCursor is zero after the last bucket.
func (t *table) appendPage(dst []byte, cursor uint32, minSize int) (page []byte, nextCursor uint32) {
	// A page exceeds minSize by part of a bucket.
	tableSize := t.entryCount * recordSize
	dst = slices.Grow(dst, min(minSize, tableSize)+2*tableSize/len(t.buckets))
	for initialSize := len(dst); cursor < uint32(len(t.buckets)); cursor++ {
		if len(dst)-initialSize >= minSize {
			return dst, cursor
		}
		for session, value := range t.buckets[cursor] {
			dst = appendRecord(dst, session, value.Record)
		}
	}
	return dst, 0
}

// dropExpired removes one bucket's entries that expire before limit, and its oldest entries with a
// redemption in excess of maxResumedCount. It returns the latest expiry that it removed.
func (t *table) dropExpired(bucketIndex int, limit int64, maxResumedCount int) (latestExpiry int64) {
	bucket := t.buckets[bucketIndex]
	dropEntry := func(session control.SessionID, expiry int64) {
		latestExpiry = max(latestExpiry, expiry)
		delete(bucket, session)
		t.entryCount--
		t.dropCounts[bucketIndex]++
	}
	t.resumed = t.resumed[:0]
	for session, value := range bucket {
		if value.Expiry < limit {
			dropEntry(session, value.Expiry)
		} else if value.RedeemedEpoch > 0 {
			t.resumed = append(t.resumed, resumedSession{session, value.Expiry})
		}
	}
	if excessCount := len(t.resumed) - maxResumedCount; excessCount > 0 {
		slices.SortFunc(t.resumed, func(a, b resumedSession) int {
			if a.expiry != b.expiry {
				return cmp.Compare(a.expiry, b.expiry)
			}
			return slices.Compare(a.session[:], b.session[:]) // Independent of the map order.
		})
		for _, oldest := range t.resumed[:excessCount] {
			dropEntry(oldest.session, oldest.expiry)
		}
	}
	// A Go map never shrinks, and deleted slots make it grow at a constant length. See journal/limits.md.
	if t.dropCounts[bucketIndex] > len(bucket) {
		t.buckets[bucketIndex], t.dropCounts[bucketIndex] = make(map[control.SessionID]entry, len(bucket)), 0
		maps.Copy(t.buckets[bucketIndex], bucket)
	}
	return latestExpiry
}

func (t *table) clearClaims() {
	for _, bucket := range t.buckets {
		for session, value := range bucket {
			bucket[session] = entry{Record: value.Record}
		}
	}
}
