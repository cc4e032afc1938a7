package revocation

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/cluster/replicated/replicatedtest"
	"github.com/liverelay/liverelay/internal/store/storetest"
)

var quietLogger = slog.New(slog.DiscardHandler)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openList(t *testing.T, options replicated.Options) *List {
	t.Helper()
	options.Logger = quietLogger
	list, err := Open(options)
	requireNoError(t, err)
	return list
}

func makeToken(id string) (auth.Identity, Entry) {
	return auth.Identity{TokenIDHash: auth.HashClaim(id)}, NewEntry(KindToken, auth.HashClaim(id), time.Now(), time.Hour)
}

// startRegion runs three stores, and returns two synchronized relays.
func startRegion(t *testing.T) (relays []*List) {
	keyring := authtest.New(t).Keyring
	nodes := replicatedtest.NewNodes(t, keyring, 5)
	var lists []*List
	for _, node := range nodes {
		list := openList(t, node.Options)
		node.Start(t, list)
		lists = append(lists, list)
	}
	for _, list := range lists {
		storetest.WaitUntil(t, "a synchronized list", list.IsSynchronized)
	}
	return lists[3:]
}

func TestSubjectAndShowCoverOnlyEarlierTokens(t *testing.T) {
	list, now, hash := openList(t, replicated.Options{}), time.Unix(2_000_000_000, 0), auth.HashClaim("name")
	for _, kind := range []Kind{KindSubject, KindShow} {
		// The second entry is older but lives longer, and must not lower RevokedAt.
		requireNoError(t, list.AddEntries([]Entry{NewEntry(kind, hash, now, time.Minute), NewEntry(kind, hash, now.Add(-time.Minute), time.Hour)}))
	}
	for issuedAt, expected := range map[int64]bool{0: true, now.Unix(): true, now.Unix() + 1: false} {
		identity := auth.Identity{SubjectHash: hash, IssuedAt: issuedAt}
		if list.IsRevoked(identity) != expected || list.IsShowEnded("name", identity) != expected {
			t.Errorf("iat %d: expected revoked and ended = %v", issuedAt, expected)
		}
	}
	if list.IsRevoked(auth.Identity{TokenIDHash: hash}) || list.IsShowEnded("other", auth.Identity{}) {
		t.Error("an entry matches another kind or name")
	}
	for _, invalid := range []Entry{NewEntry(KindSubject, auth.HashClaim(""), now, time.Hour), NewEntry("session", hash, now, time.Hour), {Kind: KindToken}} {
		if err := list.Revoke(t.Context(), invalid); err == nil || errors.Is(err, replicated.ErrNoQuorum) {
			t.Errorf("%+v: err = %v, expected a validation error", invalid, err)
		}
	}
}

func TestExpiredEntriesLeaveMemoryAndDisk(t *testing.T) {
	options := replicated.Options{IsStore: true, Directory: t.TempDir()}
	list := openList(t, options)
	expiredIdentity, expired := makeToken("expired")
	currentIdentity, current := makeToken("current")
	extended := NewEntry(KindToken, currentIdentity.TokenIDHash, time.Now(), DefaultLifetime)
	requireNoError(t, list.AddEntries([]Entry{expired, current, extended}))
	requireNoError(t, list.RemoveExpired(time.Now().Add(2*expiryMargin)))
	for _, list := range []*List{list, openList(t, options)} {
		if list.IsRevoked(expiredIdentity) || !list.IsRevoked(currentIdentity) || list.GetEntryCount() != 1 {
			t.Errorf("the list has %d entries, expected only the extended one", list.GetEntryCount())
		}
	}
}
