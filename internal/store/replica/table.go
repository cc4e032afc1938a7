package replica

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/store/protocol"
)

// Entry is a Record with the grant of its RedeemedEpoch. The grant is never encoded, so a replica
// forgets its claims at each start and takes none from a peer (recovery rule 3).
type Entry struct {
	protocol.Record
	Claim   uint64
	Verdict protocol.Verdict
}

func (e *Entry) mergeRecord(record protocol.Record) {
	if record.RedeemedEpoch > e.RedeemedEpoch {
		e.RedeemedEpoch, e.Claim = record.RedeemedEpoch, 0
	}
	e.IssuedEpoch = max(e.IssuedEpoch, record.IssuedEpoch)
	e.Expiry = max(e.Expiry, record.Expiry)
}

// BucketCount is the number of buckets in a replica's table.
const BucketCount = 1024

// Table holds the entries in buckets. Expiry, compaction and catch-up each visit a few buckets at a
// time, so none of them delays calls by a scan of the whole table.
type Table struct {
	buckets []map[ids.SessionID]Entry
	// dropCounts holds each bucket's deletions since its map was allocated.
	dropCounts []int
	entryCount int
	resumed    []resumedSession // Scratch buffer of dropExpired.
}

type resumedSession struct {
	session ids.SessionID
	expiry  int64
}

func newTable(bucketCount int) *Table {
	t := &Table{buckets: make([]map[ids.SessionID]Entry, bucketCount), dropCounts: make([]int, bucketCount)}
	for index := range t.buckets {
		t.buckets[index] = map[ids.SessionID]Entry{}
	}
	return t
}

// Len returns the number of entries.
func (t *Table) Len() int { return t.entryCount }

func (t *Table) getBucket(session ids.SessionID) map[ids.SessionID]Entry {
	const fibonacciMultiplier = 0x9e3779b97f4a7c15
	hash := (binary.BigEndian.Uint64(session[:]) ^ binary.BigEndian.Uint64(session[8:])) * fibonacciMultiplier >> 32
	return t.buckets[hash*uint64(len(t.buckets))>>32]
}

func (t *Table) FindEntry(session ids.SessionID) (Entry, bool) {
	value, exists := t.getBucket(session)[session]
	return value, exists
}

func (t *Table) PutEntry(session ids.SessionID, value Entry) {
	bucket := t.getBucket(session)
	previousCount := len(bucket)
	bucket[session] = value
	t.entryCount += len(bucket) - previousCount
}

func (t *Table) MergeRecords(encoded []byte) {
	for item := range slices.Chunk(encoded, protocol.RecordSize) {
		session, record := protocol.DecodeRecord(item)
		value, _ := t.FindEntry(session)
		value.mergeRecord(record)
		t.PutEntry(session, value)
	}
}

// AppendPage encodes whole buckets from cursor until it has appended at least minSize bytes.
// nextCursor is zero after the last bucket.
func (t *Table) AppendPage(dst []byte, cursor uint32, minSize int) (page []byte, nextCursor uint32) {
	// A page exceeds minSize by part of a bucket.
	tableSize := t.entryCount * protocol.RecordSize
	dst = slices.Grow(dst, min(minSize, tableSize)+2*tableSize/len(t.buckets))
	for initialSize := len(dst); cursor < uint32(len(t.buckets)); cursor++ {
		if len(dst)-initialSize >= minSize {
			return dst, cursor
		}
		for session, value := range t.buckets[cursor] {
			dst = protocol.AppendRecord(dst, session, value.Record)
		}
	}
	return dst, 0
}

// dropExpired removes one bucket's entries that expire before limit, and its oldest entries with a
// redemption in excess of maxResumedCount. It returns the latest expiry that it removed.
func (t *Table) dropExpired(bucketIndex int, limit int64, maxResumedCount int) (latestExpiry int64) {
	bucket := t.buckets[bucketIndex]
	dropEntry := func(session ids.SessionID, expiry int64) {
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
		t.buckets[bucketIndex], t.dropCounts[bucketIndex] = make(map[ids.SessionID]Entry, len(bucket)), 0
		maps.Copy(t.buckets[bucketIndex], bucket)
	}
	return latestExpiry
}

func (t *Table) clearClaims() {
	for _, bucket := range t.buckets {
		for session, value := range bucket {
			bucket[session] = Entry{Record: value.Record}
		}
	}
}
