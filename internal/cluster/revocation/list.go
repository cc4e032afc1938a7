package revocation

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/replicated"
)

// MaxEntryCount is the number of unexpired entries at which Revoke refuses more. Ends count apart from the others, and
// only until they are archived.
const MaxEntryCount = 1_000_000

var (
	// ErrFull is the error of Revoke at MaxEntryCount.
	ErrFull = errors.New("revocation list has reached its limit of 1,000,000 entries")
	// ErrNotSynchronized tells the operator of a relay or gateway what to do while IsSynchronized is false.
	ErrNotSynchronized = errors.New("fetching revocations: this node has no copy and reaches no node with one; " +
		"start the replicas in store.rpc_addresses, and give one that has lost its disk an empty store.directory")
)

// List is a node's replica of the revocations. It is safe for concurrent use. IsRevoked and IsShowEnded can miss
// entries until IsSynchronized.
type List struct {
	*replicated.Log[entryKey, Entry]
	issuerClocks   issuerClocks
	archive        archive
	retentionLimit int
	isStore        bool
}

// Open returns a List with the entries in options.Directory. Call Run next.
func Open(options replicated.Options) (list *List, err error) {
	list = &List{
		issuerClocks: issuerClocks{startTime: time.Now()}, retentionLimit: defaultRetentionLimit, isStore: options.IsStore,
	}
	schema := replicated.Schema[Entry]{
		Name: "revocations", CorrectEntry: list.correctEntry, StripEntry: Entry.stripCreateTime,
		ReceiveEntry:   func(entry Entry) Entry { return entry.limitCreateTime(time.Now(), list.RegionTime()) },
		PlanCompaction: list.planCompaction, OnChange: list.archive.updateIndex,
		IsCompactionDue: func(now time.Time) bool { return len(list.selectArchivableEnds(now)) > 0 },
		WeighEntry:      func(entry Entry) int { return 1 + len(entry.Records)/75 },
	}
	if list.Log, err = replicated.Open(schema, options); err != nil {
		return nil, err
	}
	return list, nil
}

// Run follows the other nodes' lists until ctx ends.
func (l *List) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	if !l.isStore {
		tasks.Go(func() { l.dateMillisecondEntries(ctx) })
	}
	l.Log.Run(ctx)
}

// Revoke returns once entry is durable on a majority of the region's stores, and every relay and gateway
// of the region enforces it, or has been silent for the 3 s of its lease. Repeating it is harmless.
func (l *List) Revoke(ctx context.Context, entry Entry) error {
	if err := entry.Validate(); err != nil {
		return err
	}
	if l.countEntriesLike(entry.Kind) >= MaxEntryCount {
		return ErrFull
	}
	if known, _ := l.FindEntry(entry.Key()); known.hasMillisecondTime() && entry.Kind == KindSubject {
		l.PublishEntry(makeFirstCheck(entry.Merge(known), entry.RevokedAt))
	}
	entry.createTime = time.Now()
	return l.WriteToRegion(ctx, entry)
}

// countEntriesLike returns the number of entries that share the limit of kind.
func (l *List) countEntriesLike(kind Kind) int {
	endCount := int(l.archive.unarchivedCount.Load())
	if kind == KindShow {
		return endCount
	}
	return l.GetEntryCount() - endCount
}

// IsRevoked reports whether the token or its subject is revoked. It does no I/O on a member. identity must
// come from an authentic token, because the list learns the issuer's clock from it.
func (l *List) IsRevoked(identity auth.Identity) bool {
	return l.coversIdentity(entryKey{KindToken, identity.TokenIDHash}, identity) ||
		l.coversIdentity(entryKey{KindSubject, identity.SubjectHash}, identity)
}

// IsShowEnded reports whether show was ended after the token was issued. For an identity with a Link, the shows that
// its token names count instead. It is otherwise like IsRevoked.
func (l *List) IsShowEnded(show string, identity auth.Identity) bool {
	if link := identity.Link; link.IsSet() {
		return l.coversIdentity(entryKey{KindShow, link.Parent}, identity) ||
			link.IsConversation() && l.coversIdentity(entryKey{KindShow, link.Participant}, identity)
	}
	return l.coversIdentity(entryKey{KindShow, auth.HashClaim(show)}, identity)
}

func (l *List) coversIdentity(key entryKey, identity auth.Identity) (isCovered bool) {
	if key.kind == KindToken {
		_, isCovered = l.FindEntry(key)
	} else {
		isCovered = l.coversToken(key, identity.IssuedAt)
	}
	if isCovered {
		l.extendEntry(key, identity)
	}
	return isCovered || l.hasRetainedEntry(key, identity)
}
