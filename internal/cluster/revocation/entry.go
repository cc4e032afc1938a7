// Package revocation replicates the set of revoked tokens, subjects and shows to every node.
package revocation

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"
)

// DefaultLifetime is how long an entry is kept unless the caller knows when the affected tokens expire.
const DefaultLifetime = 30 * 24 * time.Hour

// Kind is what an entry names.
type Kind string

// The kinds. A subject or a show is revoked for the tokens issued up to the entry's RevokedAt, and for
// tokens without an iat claim.
const (
	KindToken   Kind = "token"
	KindSubject Kind = "subject"
	KindShow    Kind = "show"
	// kindSegment is a part of the archive of ends.
	kindSegment Kind = "ends.v1"
)

// Entry is one revocation. It holds no token text and no subject name.
type Entry struct {
	Kind Kind `json:"kind"`
	// Hash has 16 bytes: auth.HashClaim of the token ID, subject or show name.
	Hash []byte `json:"hash"`
	// RevokedAt and Expiry are Unix seconds.
	RevokedAt int64 `json:"revoked_at"`
	Expiry    int64 `json:"expiry"`
	// RequestTime is createWallTime of the latest revocation of a subject or show. No correction changes it.
	// EstimatedAt is the highest RevokedAt that correctEntry has given. Stored entries may lack both.
	RequestTime int64 `json:"request_time_ms,omitempty"`
	EstimatedAt int64 `json:"estimated_at,omitempty"`
	// Bit n of ExemptSeconds exempts the iat claim getCertainTime() + 1 + n.
	ExemptSeconds uint64 `json:"exempt_seconds,omitempty"`
	// Show and Reason are those of the latest end, for the registry and the publisher.
	Show   string `json:"show,omitempty"`
	Reason string `json:"reason,omitempty"`
	// Records is the content of a segment.
	Records []byte `json:"records,omitempty"`
	// createTime is the instant of the revocation on this process's monotonic clock. It is zero if the
	// entry has come from a disk.
	createTime time.Time
	// createWallTime is that instant on the clock of the entry's region, rounded up to Unix milliseconds. It is zero
	// if the entry has come from a disk, or through a node of an older release.
	createWallTime int64
}

// storedEntry is the JSON form of an Entry on disk.
type storedEntry Entry

// transmittedEntry is the JSON form of an Entry between nodes.
type transmittedEntry struct {
	storedEntry
	Age            *time.Duration `json:"age_ns,omitempty"`
	CreateWallTime int64          `json:"create_time_ms,omitempty"`
}

// MarshalJSON sends the instant of the revocation as an age, which no wrong clock affects, and as a wall time, which no
// delay affects. limitCreateTime combines them.
func (e Entry) MarshalJSON() ([]byte, error) {
	transmitted := transmittedEntry{storedEntry: storedEntry(e)}
	if !e.createTime.IsZero() {
		transmitted.Age = new(time.Since(e.createTime))
		transmitted.CreateWallTime = e.createWallTime
	}
	return json.Marshal(transmitted)
}

// UnmarshalJSON reverses MarshalJSON.
func (e *Entry) UnmarshalJSON(data []byte) error {
	var transmitted transmittedEntry
	err := json.Unmarshal(data, &transmitted)
	*e = Entry(transmitted.storedEntry)
	if transmitted.Age != nil {
		e.createTime = time.Now().Add(-*transmitted.Age)
		e.createWallTime = transmitted.CreateWallTime
	}
	return err
}

// limitCreateTime removes the delay in transit from createTime. An age omits that delay, so it gives only the latest
// possible instant, as does RevokedAt. The earliest instant counts, so no later token is covered.
func (e Entry) limitCreateTime(now, regionTime time.Time) Entry {
	if e.createTime.IsZero() {
		return e
	}
	wallTime := time.Unix(e.RevokedAt+1, 0).UnixMilli() - 1
	if e.createWallTime != 0 {
		wallTime = min(wallTime, e.createWallTime)
	}
	if limit := now.Add(time.UnixMilli(wallTime).Sub(regionTime)); limit.Before(e.createTime) {
		e.createTime = limit
	}
	return e
}

func (e Entry) stripCreateTime() Entry {
	e.createTime = time.Time{}
	return e
}

// Merge covers the tokens of both entries. It returns their highest times, and the instant of the later revocation.
func (e Entry) Merge(known Entry) Entry {
	if e.Kind == kindSegment {
		e.Records = mergeRecords(e.Records, known.Records)
		return e
	}
	received := e
	if cmp.Or(cmp.Compare(known.RequestTime, e.RequestTime), cmp.Compare(known.Reason, e.Reason), cmp.Compare(known.Show, e.Show)) > 0 {
		e.Show, e.Reason = known.Show, known.Reason
	}
	isKnownLater := known.RevokedAt > e.RevokedAt
	if e.RequestTime != 0 && e.RequestTime != known.RequestTime {
		isKnownLater = known.RequestTime > e.RequestTime
	}
	if isKnownLater {
		e.createTime, e.createWallTime = known.createTime, known.createWallTime
	}
	e.RevokedAt, e.Expiry = max(e.RevokedAt, known.RevokedAt), max(e.Expiry, known.Expiry)
	e.RequestTime, e.EstimatedAt = max(e.RequestTime, known.RequestTime), max(e.EstimatedAt, known.EstimatedAt)
	start := e.getCertainTime()
	e.ExemptSeconds = received.computeUncoveredSeconds(start) & known.computeUncoveredSeconds(start) &
		makeSecondMask(start, e.RevokedAt)
	return e
}

// expiryMargin keeps entries past their expiry, so that none is dropped early if all clocks are this far ahead.
const expiryMargin = 24 * time.Hour

// IsRemovable implements replicated.Entry.
func (e Entry) IsRemovable(now time.Time) bool {
	if e.Kind == kindSegment {
		now = now.Add(-segmentRetention)
	}
	return e.hasExpired(now)
}

func (e Entry) hasExpired(now time.Time) bool { return e.Expiry < now.Add(-expiryMargin).Unix() }

// ComputeDigest implements replicated.Entry.
func (e Entry) ComputeDigest() uint64 {
	content := append([]byte(e.Kind), e.Hash...)
	for _, value := range []uint64{
		uint64(e.RevokedAt), uint64(e.Expiry), uint64(e.RequestTime), uint64(e.EstimatedAt), e.ExemptSeconds,
		xxhash.Sum64String(e.Show), xxhash.Sum64String(e.Reason), xxhash.Sum64(e.Records),
	} {
		content = binary.BigEndian.AppendUint64(content, value)
	}
	digest := sha256.Sum256(content)
	return binary.BigEndian.Uint64(digest[:])
}

// NewEntry returns a revocation that is kept for at least lifetime. For a token's text, hash is the
// TokenIDHash of auth.ParseIdentity; for a token ID, subject or show it is auth.HashClaim.
func NewEntry(kind Kind, hash [16]byte, now time.Time, lifetime time.Duration) Entry {
	entry := Entry{
		Kind: kind, Hash: hash[:], RevokedAt: now.Unix(), Expiry: now.Add(lifetime).Unix(),
		createWallTime: now.UnixMilli() + 1,
	}
	if kind != KindToken {
		entry.RequestTime = entry.createWallTime
	}
	return entry
}

type entryKey struct {
	kind Kind
	hash [16]byte
}

// Key implements replicated.Entry.
func (e Entry) Key() entryKey { return entryKey{e.Kind, [16]byte(e.Hash)} }

// Validate implements replicated.Entry.
func (e Entry) Validate() error {
	if e.Kind != KindToken && e.Kind != KindSubject && e.Kind != KindShow && (e.Kind != kindSegment || len(e.Records)%recordSize != 0) {
		return fmt.Errorf("revocation kind is %q, expected token, subject or show", e.Kind)
	}
	// The zero hash stands for an absent claim, and would match every token without it.
	if len(e.Hash) != 16 || [16]byte(e.Hash) == [16]byte{} {
		return fmt.Errorf("revocation of a %s needs the 16-byte hash of a non-empty value", e.Kind)
	}
	return nil
}
