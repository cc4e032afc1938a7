// Package replicated copies a set of entries to the disks of the stores of all regions, and to their members.
//
// Entries only grow until they expire, so copies merge in any order and need no leader. A node long-polls its region's
// stores, and the stores also exchange entries with a few members of each region, its peers. Members without a store
// quorum copy each other and the other regions.
package replicated

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

// Entry is one version of the value of a key. It is immutable, and encodable as a non-empty JSON object.
type Entry[K comparable, E any] interface {
	Key() K
	Validator
	// Merge returns the least version that covers both. It is commutative, associative and idempotent.
	Merge(known E) E
	// ComputeDigest returns a hash that differs between any two versions.
	ComputeDigest() uint64
	// IsRemovable reports whether a log may drop the entry at now.
	IsRemovable(now time.Time) bool
}

// Schema describes one set. Its functions are optional, can run under the Log's mutex, and may call only the
// methods that take no lock.
type Schema[E any] struct {
	// Name appears in the RPC paths, the file's name and the file's header.
	Name string
	// ReceiveEntry adjusts what is valid only in transit, before CorrectEntry.
	ReceiveEntry func(E) E
	// CorrectEntry may return a higher version of a received entry, which the Log then publishes.
	CorrectEntry func(received E, isNew bool) (corrected E, isCorrected bool)
	// StripEntry removes what is valid only in transit, before an entry goes to disk.
	StripEntry func(E) E
	// OnChange receives each change of a key's highest version. previous is nil at its addition, and current at its removal.
	OnChange func(previous, current *E)
	// WeighEntry returns for how many entries of 100 bytes a large one counts in a page.
	WeighEntry func(E) int
	// IsCompactionDue is asked every minute, and runs the hourly compaction early.
	IsCompactionDue func(now time.Time) bool
	// PlanCompaction returns the entries that a compaction at now adds first, and which it removes before their expiry.
	PlanCompaction func(now time.Time) (added []E, isEvicted func(E) bool)
}

// Options describes the node of a Log.
type Options struct {
	// IsStore is false on relays and gateways, which this package calls members.
	IsStore bool
	// Directory holds the log's file. A member also runs if it is unusable.
	Directory string
	// StoreAddresses are the node RPC addresses of the region's stores, the local one included.
	StoreAddresses []string
	// PeerRegions maps each other region, and on a store also its own, to the node RPC addresses of a few members.
	PeerRegions map[string][]string
	// ListMemberAddresses returns the node RPC addresses of the other live members with a copy. It is nil on stores.
	ListMemberAddresses func() []string
	// ListRelayAddresses returns the node RPC addresses of the region's live relays, which other regions can reach.
	// It is nil on stores.
	ListRelayAddresses func() []string
	// IsIsolated reports whether a member is cut off from the other members. It may be nil.
	IsIsolated func() bool
	RPCClient  *rpc.Client
	Logger     *slog.Logger
	// GetWallTime defaults to time.Now.
	GetWallTime func() time.Time
}

// Log is a node's copy of a set. It is safe for concurrent use.
type Log[K comparable, E Entry[K, E]] struct {
	schema  Schema[E]
	options Options
	// instance names this process's sequence numbers.
	instance string
	// merged maps each key to its highest version.
	merged         sync.Map
	isSynchronized atomic.Bool
	synchronized   chan struct{}
	stores         sourceTable    // The stores whose latest poll succeeded.
	file           *logFile[K, E] // nil on a member without a usable directory.
	// partlyCopiedStores holds the addresses of the stores whose latest poll has succeeded and left entries uncopied.
	partlyCopiedStores sync.Map
	clocks             storeClocks
	copy               memberCopy
	batches            batchQueue[E]
	writes             writeQueue[E]
	// markPolledByStore closes polledByStore.
	polledByStore     chan struct{}
	markPolledByStore func()
	// uncopiedRegionCount is the number of PeerRegions whose first copy has neither ended nor failed.
	uncopiedRegionCount atomic.Int64
	// A store waits for members' pushes until pushDeadline.
	pushDeadline latestTime
	// The set holds every entry that the stores confirmed before quorumTime. renewalTime is the start of the lease.
	// partialPageTime is when a source last had more entries than it sent.
	quorumTime, renewalTime, partialPageTime latestTime
	// diskFailure ends with a store's first write error as its cause.
	diskFailure       context.Context
	reportDiskFailure context.CancelCauseFunc

	compactionMutex sync.Mutex // Taken before all others.

	mutex sync.Mutex
	// digest is the XOR of the digests of the entries in merged, so equal sets have equal digests.
	digest       uint64
	buckets      bucketDigests
	log          []sequencedEntry[E]
	lastSequence uint64
	keyCount     int
	// appended is closed and replaced when log grows.
	appended chan struct{}
	// unpublishedKeys belong to the entries that this node has raised and not yet stored.
	unpublishedKeys map[K]struct{}
}

type sequencedEntry[E any] struct {
	entry    E
	sequence uint64
	digest   uint64
}

// Open returns a Log with the entries in options.Directory. Call Run next.
func Open[K comparable, E Entry[K, E]](schema Schema[E], options Options) (*Log[K, E], error) {
	options.Logger = cmp.Or(options.Logger, slog.Default()).With("log", schema.Name)
	if options.ListMemberAddresses == nil {
		options.ListMemberAddresses = func() []string { return nil }
	}
	if options.ListRelayAddresses == nil {
		options.ListRelayAddresses = func() []string { return nil }
	}
	if options.IsIsolated == nil {
		options.IsIsolated = func() bool { return false }
	}
	if options.GetWallTime == nil {
		options.GetWallTime = time.Now
	}
	if schema.WeighEntry == nil {
		schema.WeighEntry = func(E) int { return 1 }
	}
	l := &Log[K, E]{
		schema: schema, options: options, instance: rand.Text(),
		polledByStore: make(chan struct{}),
		synchronized:  make(chan struct{}), appended: make(chan struct{}), unpublishedKeys: map[K]struct{}{},
	}
	l.markPolledByStore = sync.OnceFunc(func() { close(l.polledByStore) })
	for _, addresses := range options.PeerRegions {
		l.uncopiedRegionCount.Add(int64(min(1, len(addresses))))
	}
	l.diskFailure, l.reportDiskFailure = context.WithCancelCause(context.Background())
	file, entries, err := openLogFile[K](schema, options.Directory, options.Logger)
	if err != nil {
		if options.IsStore {
			return nil, err
		}
		options.Logger.Error(notSavedMessage, "error", err)
		l.copy.hasFailed.Store(true)
	}
	l.file = file
	l.mergeEntries(entries)
	l.expectPush(firstPollTimeout)
	l.copy.savedSequence = l.lastSequence
	return l, nil
}

// FindEntry returns the highest version of key. It takes no lock.
func (l *Log[K, E]) FindEntry(key K) (E, bool) {
	value, _ := l.merged.Load(key)
	entry, found := value.(E)
	return entry, found
}

// VisitEntries yields the highest version of each key. It takes no lock.
func (l *Log[K, E]) VisitEntries(yield func(E) bool) {
	l.merged.Range(func(_, value any) bool { return yield(value.(E)) })
}

// GetEntryCount returns the number of versions held.
func (l *Log[K, E]) GetEntryCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.log)
}

// GetKeyCount returns the number of keys, each of which may have several versions.
func (l *Log[K, E]) GetKeyCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.keyCount
}

// AddEntries adds, to this copy only, the entries that it does not cover yet. On a store they become visible only
// after they are durable, so holding an entry is enough to acknowledge it.
func (l *Log[K, E]) AddEntries(entries []E) error {
	for _, entry := range entries {
		if err := entry.Validate(); err != nil {
			return err
		}
	}
	joined := l.batches.joinBatch(entries)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.batches.takeBatch(joined) { // Another call has added it.
		return joined.err
	}
	added := l.selectNewEntries(joined.entries)
	if len(added) > 0 && l.options.IsStore {
		joined.err = l.writeFile(l.file.appendEntries, added)
	}
	if len(added) > 0 && joined.err == nil {
		l.mergeEntries(added)
	}
	return joined.err
}

// selectNewEntries returns the entries that, once corrected, extend the set. It requires mutex.
func (l *Log[K, E]) selectNewEntries(entries []E) (added []E) {
	addedDigests := map[uint64]bool{} // Several nodes may have sent one entry to this batch.
	for _, entry := range entries {
		if l.schema.ReceiveEntry != nil {
			entry = l.schema.ReceiveEntry(entry)
		}
		isNew := l.isNewVersion(entry)
		if l.schema.CorrectEntry != nil {
			if corrected, isCorrected := l.schema.CorrectEntry(entry, isNew); isCorrected {
				entry, isNew = corrected, true
				l.unpublishedKeys[entry.Key()] = struct{}{}
			}
		}
		if !isNew {
			continue
		}
		if digest := entry.ComputeDigest(); !addedDigests[digest] {
			addedDigests[digest] = true
			added = append(added, entry)
		}
	}
	return added
}

func (l *Log[K, E]) isNewVersion(entry E) bool {
	known, found := l.FindEntry(entry.Key())
	return !found || entry.Merge(known).ComputeDigest() != known.ComputeDigest()
}

// mergeEntries requires mutex.
func (l *Log[K, E]) mergeEntries(entries []E) {
	for _, entry := range entries {
		var previous *E
		if known, found := l.FindEntry(entry.Key()); found {
			entry, previous = entry.Merge(known), &known
			l.toggleDigest(known.ComputeDigest())
		} else {
			l.keyCount++
		}
		digest := entry.ComputeDigest()
		l.toggleDigest(digest)
		l.merged.Store(entry.Key(), entry)
		l.lastSequence++
		l.log = append(l.log, sequencedEntry[E]{entry, l.lastSequence, digest})
		if l.schema.OnChange != nil {
			l.schema.OnChange(previous, &entry)
		}
	}
	close(l.appended)
	l.appended = make(chan struct{})
}

// sliceLog returns the entries after sequence. It requires mutex.
func (l *Log[K, E]) sliceLog(sequence uint64) []sequencedEntry[E] {
	start, _ := slices.BinarySearchFunc(l.log, sequence+1, func(entry sequencedEntry[E], sequence uint64) int {
		return cmp.Compare(entry.sequence, sequence)
	})
	return l.log[start:]
}

// RemoveExpired drops, from memory and disk, the entries that are removable at now and all superseded versions. Run
// calls it every hour. A large log takes seconds, so it holds mutex only for short steps.
func (l *Log[K, E]) RemoveExpired(now time.Time) (err error) {
	l.compactionMutex.Lock()
	defer l.compactionMutex.Unlock()
	isRemovable, err := l.prepareCompaction(now)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	snapshot, snapshotSequence := l.log, l.lastSequence
	l.mutex.Unlock()
	// A key's last version covers the earlier ones, so a follower at any cursor needs no other.
	lastSequences := make(map[K]uint64, len(snapshot))
	for _, version := range snapshot {
		lastSequences[version.entry.Key()] = version.sequence
	}
	kept := []sequencedEntry[E]{}
	for _, version := range snapshot {
		switch {
		case version.sequence < lastSequences[version.entry.Key()]:
		case isRemovable(version.entry):
			l.removeExpiredKey(version.entry.Key(), isRemovable)
		default:
			kept = append(kept, version)
		}
	}
	hasShrunk := len(kept) < len(snapshot)
	if hasShrunk {
		kept = slices.Grow(kept, len(kept)/4) // The append under mutex must not copy it.
		l.mutex.Lock()
		l.log = append(kept, l.sliceLog(snapshotSequence)...)
		l.mutex.Unlock()
	}
	if hasShrunk && l.options.IsStore {
		err = l.writeFile(func(entries []E) error { return l.rewriteFile(entries, snapshotSequence) }, stripSequences(kept))
	}
	l.saveCopy(hasShrunk)
	return err
}

// prepareCompaction applies Schema.PlanCompaction.
func (l *Log[K, E]) prepareCompaction(now time.Time) (isRemovable func(E) bool, err error) {
	var added []E
	isEvicted := func(E) bool { return false }
	if l.schema.PlanCompaction != nil {
		added, isEvicted = l.schema.PlanCompaction(now)
	}
	for entries := range slices.Chunk(added, maxPageSize) {
		if err := l.AddEntries(entries); err != nil {
			return nil, err
		}
	}
	return func(entry E) bool { return entry.IsRemovable(now) || isEvicted(entry) }, nil
}

// removeExpiredKey drops key from the set, unless a new version has extended it.
func (l *Log[K, E]) removeExpiredKey(key K, isRemovable func(E) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if entry, found := l.FindEntry(key); found && isRemovable(entry) {
		l.merged.Delete(key)
		l.keyCount--
		l.toggleDigest(entry.ComputeDigest())
		if l.schema.OnChange != nil {
			l.schema.OnChange(&entry, nil)
		}
	}
}

// rewriteFile replaces a store's file with entries and the versions after sequence. Until then, new entries go to
// the old file.
func (l *Log[K, E]) rewriteFile(entries []E, sequence uint64) error {
	replacement := l.file.makeReplacement()
	if err := replacement.replaceEntries(entries); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A failure must stop all writes before mutex is released.
	return l.writeFile(func(added []E) error {
		return l.file.commitReplacement(replacement, added)
	}, stripSequences(l.sliceLog(sequence)))
}

func stripSequences[E any](log []sequencedEntry[E]) []E {
	entries := make([]E, len(log))
	for index := range log {
		entries[index] = log[index].entry
	}
	return entries
}
