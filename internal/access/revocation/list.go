package revocation

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

// MaxEntryCount is the number of unexpired entries at which Revoke refuses more.
const MaxEntryCount = 1_000_000

// Options configures a List.
type Options struct {
	// IsStore is false on relays and gateways, which this package calls members.
	IsStore bool
	// Directory holds the revocation log. A member also runs if it is unusable.
	Directory string
	// StoreAddresses are the node RPC addresses of the region's stores, the local one included.
	StoreAddresses []string
	// PeerRegions maps each other region to the node RPC addresses of a few of its nodes.
	PeerRegions map[string][]string
	// ListMemberAddresses returns the node RPC addresses of the other live members. It is nil on stores.
	ListMemberAddresses func() []string
	RPCClient           *rpc.Client
	Logger              *slog.Logger
}

// List is a node's replica of the revocations. It is safe for concurrent use.
type List struct {
	options Options
	// instance names this process's sequence numbers.
	instance string
	// merged maps each entryKey to an Entry with the key's highest RevokedAt and Expiry.
	merged         sync.Map
	isSynchronized atomic.Bool
	stores         sourceTable // The stores whose latest poll succeeded.
	file           *logFile    // nil on a member without a usable directory.
	copy           memberCopy

	mutex sync.Mutex
	// digest is the XOR of the digests of the entries in merged, so equal sets have equal digests.
	digest       uint64
	log          []sequencedEntry
	lastSequence uint64
	// appended is closed and replaced when log grows.
	appended    chan struct{}
	subscribers []func()
}

type sequencedEntry struct {
	Entry
	sequence uint64
}

// Open returns a List with the entries in options.Directory. Call Run next.
func Open(options Options) (*List, error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.ListMemberAddresses == nil {
		options.ListMemberAddresses = func() []string { return nil }
	}
	l := &List{options: options, instance: rand.Text(), appended: make(chan struct{})}
	file, entries, err := openLogFile(options.Directory, options.Logger)
	switch {
	case err == nil:
		l.file = file
	case options.IsStore:
		return nil, err
	default:
		options.Logger.Error(notSavedMessage, "error", err)
	}
	l.mergeEntries(entries)
	l.copy.savedSequence = l.lastSequence
	return l, nil
}

// IsRevoked reports whether the token or its subject is revoked. It takes no lock.
func (l *List) IsRevoked(identity auth.Identity) bool {
	_, isTokenRevoked := l.findEntry(entryKey{KindToken, identity.TokenIDHash})
	return isTokenRevoked || l.coversToken(entryKey{KindSubject, identity.SubjectHash}, identity)
}

// IsShowEnded reports whether show was ended after the token was issued. It takes no lock.
func (l *List) IsShowEnded(show string, identity auth.Identity) bool {
	return l.coversToken(entryKey{KindShow, auth.HashClaim(show)}, identity)
}

func (l *List) coversToken(key entryKey, identity auth.Identity) bool {
	entry, found := l.findEntry(key)
	return found && identity.IssuedAt <= entry.RevokedAt
}

func (l *List) findEntry(key entryKey) (Entry, bool) {
	value, _ := l.merged.Load(key)
	entry, found := value.(Entry)
	return entry, found
}

// Subscribe calls notify after each batch of new entries. notify must not block or call Revoke.
func (l *List) Subscribe(notify func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.subscribers = append(l.subscribers, notify)
}

// GetEntryCount returns the number of entries held.
func (l *List) GetEntryCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.log)
}

// addEntries adds the entries that the list does not cover yet. On a store they become visible only
// after they are durable, so holding an entry is enough to acknowledge it.
func (l *List) addEntries(entries []Entry) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var added []Entry
	for _, entry := range entries {
		if err := entry.validate(); err != nil {
			return err
		}
		known, found := l.findEntry(entry.getKey())
		if !found || entry.RevokedAt > known.RevokedAt || entry.Expiry > known.Expiry {
			added = append(added, entry)
		}
	}
	if len(added) == 0 {
		return nil
	}
	if l.options.IsStore {
		if err := l.file.appendEntries(added); err != nil {
			return err
		}
	}
	l.mergeEntries(added)
	return nil
}

// mergeEntries requires mutex.
func (l *List) mergeEntries(entries []Entry) {
	for _, entry := range entries {
		if known, found := l.findEntry(entry.getKey()); found {
			entry.RevokedAt = max(entry.RevokedAt, known.RevokedAt)
			entry.Expiry = max(entry.Expiry, known.Expiry)
			l.digest ^= known.computeDigest()
		}
		l.digest ^= entry.computeDigest()
		l.merged.Store(entry.getKey(), entry)
		l.lastSequence++
		l.log = append(l.log, sequencedEntry{entry, l.lastSequence})
	}
	close(l.appended)
	l.appended = make(chan struct{})
	for _, notify := range l.subscribers {
		notify()
	}
}

func (e Entry) computeDigest() uint64 {
	content := append([]byte(e.Kind), e.Hash...)
	content = binary.BigEndian.AppendUint64(content, uint64(e.RevokedAt))
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(content, uint64(e.Expiry)))
	return binary.BigEndian.Uint64(digest[:])
}

// sliceLog returns the entries after sequence. It requires mutex.
func (l *List) sliceLog(sequence uint64) []sequencedEntry {
	start, _ := slices.BinarySearchFunc(l.log, sequence+1, func(entry sequencedEntry, sequence uint64) int {
		return cmp.Compare(entry.sequence, sequence)
	})
	return l.log[start:]
}

// expiryMargin keeps entries past their expiry, so that a clock that is up to this far ahead drops none early.
const expiryMargin = 24 * time.Hour

func (l *List) removeExpired(now time.Time) (err error) {
	limit := now.Add(-expiryMargin).Unix()
	l.mutex.Lock()
	previousCount := len(l.log)
	l.log = slices.DeleteFunc(l.log, func(entry sequencedEntry) bool {
		if known, found := l.findEntry(entry.getKey()); found && known.Expiry < limit {
			l.merged.Delete(entry.getKey())
			l.digest ^= known.computeDigest()
		}
		return entry.Expiry < limit
	})
	hasShrunk := len(l.log) < previousCount
	if hasShrunk && l.options.IsStore {
		err = l.file.replaceEntries(stripSequences(l.log))
	}
	l.mutex.Unlock()
	l.saveCopy(hasShrunk)
	return err
}

func stripSequences(log []sequencedEntry) []Entry {
	entries := make([]Entry, len(log))
	for index := range log {
		entries[index] = log[index].Entry
	}
	return entries
}
