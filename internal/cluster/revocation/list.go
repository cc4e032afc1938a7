package revocation

import (
	"cmp"
	"crypto/rand"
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
	// PeerRegions maps each other region, and on a store also its own, to the node RPC addresses of a few members.
	PeerRegions map[string][]string
	// ListMemberAddresses returns the node RPC addresses of the other live members. It is nil on stores.
	ListMemberAddresses func() []string
	RPCClient           *rpc.Client
	Logger              *slog.Logger
	// GetWallTime defaults to time.Now.
	GetWallTime func() time.Time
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
	issuerClocks   issuerClocks

	mutex sync.Mutex
	// digest is the XOR of the digests of the entries in merged, so equal sets have equal digests.
	digest       uint64
	log          []sequencedEntry
	lastSequence uint64
	// appended is closed and replaced when log grows.
	appended    chan struct{}
	subscribers []func()
	// corrections are the keys of the entries that this node has raised and not yet stored.
	corrections map[entryKey]struct{}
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
	if options.GetWallTime == nil {
		options.GetWallTime = time.Now
	}
	l := &List{
		options: options, instance: rand.Text(), appended: make(chan struct{}),
		issuerClocks: issuerClocks{startTime: time.Now()}, corrections: map[entryKey]struct{}{},
	}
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

// IsRevoked reports whether the token or its subject is revoked. It does no I/O on a member. identity must
// come from an authentic token, because the list learns the issuer's clock from it.
func (l *List) IsRevoked(identity auth.Identity) bool {
	_, isTokenRevoked := l.findEntry(entryKey{KindToken, identity.TokenIDHash})
	return isTokenRevoked || l.coversToken(entryKey{KindSubject, identity.SubjectHash}, identity.IssuedAt)
}

// IsShowEnded reports whether show was ended after the token was issued. It is otherwise like IsRevoked.
func (l *List) IsShowEnded(show string, identity auth.Identity) bool {
	return l.coversToken(entryKey{KindShow, auth.HashClaim(show)}, identity.IssuedAt)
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
func (l *List) addEntries(entries []Entry) (err error) {
	for _, entry := range entries {
		if err := entry.validate(); err != nil {
			return err
		}
	}
	l.mutex.Lock()
	added := l.selectNewEntries(entries)
	if len(added) > 0 && l.options.IsStore {
		err = l.file.appendEntries(added)
	}
	if len(added) == 0 || err != nil {
		l.mutex.Unlock()
		return err
	}
	l.mergeEntries(added)
	l.mutex.Unlock()
	l.notifySubscribers()
	return nil
}

// selectNewEntries returns the entries that, once corrected, extend the list. It requires mutex.
func (l *List) selectNewEntries(entries []Entry) (added []Entry) {
	for _, entry := range entries {
		known, found := l.findEntry(entry.getKey())
		isNew := !found || entry.RevokedAt > known.RevokedAt || entry.Expiry > known.Expiry
		// A second revocation within one second looks like the first, but must cover later tokens.
		if !isNew && time.Since(entry.createTime) > postdatingWindow {
			continue
		}
		if corrected := l.correctEntry(entry); isNew || corrected.RevokedAt > known.RevokedAt {
			added = append(added, corrected)
		}
	}
	return added
}

// mergeEntries requires mutex.
func (l *List) mergeEntries(entries []Entry) {
	for _, entry := range entries {
		if known, found := l.findEntry(entry.getKey()); found {
			if known.RevokedAt > entry.RevokedAt {
				entry.RevokedAt = known.RevokedAt
				entry.createTime = known.createTime
			}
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
}

func (l *List) notifySubscribers() {
	l.mutex.Lock()
	subscribers := l.subscribers
	l.mutex.Unlock()
	for _, notify := range subscribers {
		notify()
	}
}

// sliceLog returns the entries after sequence. It requires mutex.
func (l *List) sliceLog(sequence uint64) []sequencedEntry {
	start, _ := slices.BinarySearchFunc(l.log, sequence+1, func(entry sequencedEntry, sequence uint64) int {
		return cmp.Compare(entry.sequence, sequence)
	})
	return l.log[start:]
}

// expiryMargin keeps entries past their expiry, so that none is dropped early if all clocks are this far ahead.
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
