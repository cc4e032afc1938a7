package revocation

import (
	"cmp"
	"crypto/rand"
	"errors"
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
	// Directory is set on store nodes, and holds the revocation log.
	Directory string
	// StoreAddresses are the node RPC addresses of the region's stores, the local one included.
	StoreAddresses []string
	// PeerRegions maps each other region to the node RPC addresses of a few of its nodes. Only stores use it.
	PeerRegions map[string][]string
	// ListMemberAddresses returns the node RPC addresses of the other live relays and gateways. It is nil on stores.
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

	mutex        sync.Mutex
	file         *logFile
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

// Open returns a List, with the entries in options.Directory if that is set. Call Run next.
func Open(options Options) (*List, error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	l := &List{options: options, instance: rand.Text(), appended: make(chan struct{})}
	if options.Directory == "" {
		return l, nil
	}
	file, entries, err := openLogFile(options.Directory, options.Logger)
	if err != nil {
		return nil, err
	}
	if err := l.addEntries(entries); err != nil {
		return nil, err
	}
	l.file = file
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
		if known, found := l.findEntry(entry.getKey()); !found || entry.RevokedAt > known.RevokedAt || entry.Expiry > known.Expiry {
			added = append(added, entry)
		}
	}
	if len(added) == 0 {
		return nil
	}
	if l.file != nil {
		if err := l.file.appendEntries(added); err != nil {
			return err
		}
	}
	for _, entry := range added {
		known, _ := l.findEntry(entry.getKey())
		entry.RevokedAt, entry.Expiry = max(entry.RevokedAt, known.RevokedAt), max(entry.Expiry, known.Expiry)
		l.merged.Store(entry.getKey(), entry)
		l.lastSequence++
		l.log = append(l.log, sequencedEntry{entry, l.lastSequence})
	}
	close(l.appended)
	l.appended = make(chan struct{})
	for _, notify := range l.subscribers {
		notify()
	}
	return nil
}

// expiryMargin keeps entries past their expiry, so that a clock that is up to this far ahead drops none early.
const expiryMargin = 24 * time.Hour

func (l *List) removeExpired(now time.Time) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	limit, previousCount := now.Add(-expiryMargin).Unix(), len(l.log)
	l.log = slices.DeleteFunc(l.log, func(entry sequencedEntry) bool {
		if known, _ := l.findEntry(entry.getKey()); known.Expiry < limit {
			l.merged.Delete(entry.getKey())
		}
		return entry.Expiry < limit
	})
	if l.file == nil || len(l.log) == previousCount {
		return nil
	}
	return l.file.replaceEntries(stripSequences(l.log))
}

func stripSequences(log []sequencedEntry) []Entry {
	entries := make([]Entry, len(log))
	for index := range log {
		entries[index] = log[index].Entry
	}
	return entries
}

// ErrFull is the error of Revoke at MaxEntryCount.
var ErrFull = errors.New("revocation list has reached its limit of 1,000,000 entries")
