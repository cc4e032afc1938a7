package revocation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

var quietLogger = slog.New(slog.DiscardHandler)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openList(t *testing.T, options Options) *List {
	t.Helper()
	options.Logger = quietLogger
	list, err := Open(options)
	requireNoError(t, err)
	return list
}

func makeToken(id string) (auth.Identity, Entry) {
	return auth.Identity{TokenIDHash: auth.HashClaim(id)}, NewEntry(KindToken, auth.HashClaim(id), time.Now(), time.Hour)
}

// testNode keeps its RPC address across restarts of its List.
type testNode struct {
	*List
	address string
	options Options
	mux     atomic.Pointer[http.ServeMux]
	stop    func()
}

func (n *testNode) serveList(t *testing.T) {
	n.List = openList(t, n.options)
	mux := http.NewServeMux()
	n.RegisterHandlers(mux)
	n.mux.Store(mux)
}

func (n *testNode) start(t *testing.T) {
	n.serveList(t)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { n.Run(ctx) })
	n.stop = func() {
		n.mux.Store(http.NewServeMux())
		cancel()
		running.Wait()
	}
	t.Cleanup(n.stop)
}

func (n *testNode) waitUntilSynchronized(t *testing.T) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !n.IsSynchronized(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the list is not synchronized")
		}
	}
}

// newRegion returns three stores and a relay without a disk, all stopped.
func newRegion(t *testing.T, keyring *auth.Keyring) (nodes []*testNode) {
	client := rpc.NewClient(keyring.GetClientTLSConfig())
	t.Cleanup(client.Close)
	for range 4 {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		requireNoError(t, err)
		n := &testNode{address: listener.Addr().String(), options: Options{IsStore: true, RPCClient: client, Directory: t.TempDir()}}
		n.mux.Store(http.NewServeMux())
		server := rpc.NewServer(keyring.GetServerTLSConfig(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { n.mux.Load().ServeHTTP(w, r) }))
		go func() { _ = server.ServeTLS(listener, "", "") }()
		t.Cleanup(func() { _ = server.Close() })
		nodes = append(nodes, n)
	}
	nodes[3].options = Options{RPCClient: client}
	for _, n := range nodes {
		n.options.StoreAddresses = []string{nodes[0].address, nodes[1].address, nodes[2].address}
	}
	return nodes
}

func TestRevocationNeedsQuorumSurvivesRestartsAndCrossesRegions(t *testing.T) {
	deployment := authtest.New(t)
	home, remote := newRegion(t, deployment.Keyring), newRegion(t, deployment.GetKeyring("remote"))
	identity, entry := makeToken("stolen")
	relay := home[3]
	relay.start(t)
	home[0].start(t)
	if err := relay.Revoke(t.Context(), entry); !errors.Is(err, ErrNoQuorum) {
		t.Fatalf("err = %v with one store, expected ErrNoQuorum", err)
	}
	home[1].start(t)
	requireNoError(t, relay.Revoke(t.Context(), entry))
	var backlog []Entry
	for index := range maxPageSize + 1 {
		_, entry := makeToken(fmt.Sprint(index))
		backlog = append(backlog, entry)
	}
	requireNoError(t, home[1].addEntries(backlog))

	for _, n := range []*testNode{home[0], home[1], relay} {
		n.stop()
	}
	home[0].options.Directory = t.TempDir() // Every entry must come from the disk of home[1].
	for _, n := range home {
		n.start(t)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	relay.waitUntilSynchronized(t)
	if !relay.IsRevoked(identity) || relay.GetEntryCount() != len(backlog)+1 {
		t.Fatalf("the restarted relay has %d entries, expected %d", relay.GetEntryCount(), len(backlog)+1)
	}

	remote[3].start(t)
	notified := make(chan struct{})
	remote[3].Subscribe(sync.OnceFunc(func() { close(notified) }))
	remote[0].options.PeerRegions = map[string][]string{"home": {relay.address}}
	remote[0].start(t)
	select {
	case <-notified:
	case <-ctx.Done():
		t.Fatal("the remote relay's subscriber was not called")
	}
	if !remote[3].IsRevoked(identity) {
		t.Error("the remote relay accepts the token")
	}
}

func TestSynchronizationWithoutQuorumNeedsASynchronizedSource(t *testing.T) {
	keyring := authtest.New(t).Keyring
	nodes, restarted := newRegion(t, keyring), newRegion(t, keyring)[3]
	survivor := nodes[3]
	restarted.options = survivor.options
	restarted.options.ListMemberAddresses = func() []string { return []string{survivor.address} }
	startAndSynchronize(t, nodes[:3]...)
	nodes[0].stop()
	startAndSynchronize(t, survivor) // It lists no members, so two stores must suffice.
	identity, entry := makeToken("stolen")
	requireNoError(t, survivor.Revoke(t.Context(), entry))
	requireRevocation := func(source string) {
		restarted.start(t)
		defer restarted.stop()
		if restarted.waitUntilSynchronized(t); !restarted.IsRevoked(identity) {
			t.Errorf("the revocation was not copied from %s", source)
		}
	}

	nodes[1].stop()
	survivorMux := survivor.mux.Swap(http.NewServeMux())
	requireRevocation("the one running store")

	nodes[2].stop()
	nodes[0].start(t) // It has missed the revocation.
	survivor.mux.Store(survivorMux)
	requireRevocation("the running relay")

	survivor.stop()
	survivor.start(t)
	restarted.start(t)
	if time.Sleep(coldStartWait); restarted.IsSynchronized() {
		t.Error("a stale store and an unsynchronized relay have synchronized the list")
	}
}

func TestSubjectAndShowCoverOnlyEarlierTokens(t *testing.T) {
	list, now, hash := openList(t, Options{}), time.Unix(2_000_000_000, 0), auth.HashClaim("name")
	for _, kind := range []Kind{KindSubject, KindShow} {
		// The second entry is older but lives longer, and must not lower RevokedAt.
		requireNoError(t, list.addEntries([]Entry{NewEntry(kind, hash, now, time.Minute), NewEntry(kind, hash, now.Add(-time.Minute), time.Hour)}))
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
		if err := list.Revoke(t.Context(), invalid); err == nil || errors.Is(err, ErrNoQuorum) {
			t.Errorf("%+v: err = %v, expected a validation error", invalid, err)
		}
	}
}

func TestExpiredEntriesLeaveMemoryAndDisk(t *testing.T) {
	options := Options{IsStore: true, Directory: t.TempDir()}
	list := openList(t, options)
	expiredIdentity, expired := makeToken("expired")
	currentIdentity, current := makeToken("current")
	extended := NewEntry(KindToken, currentIdentity.TokenIDHash, time.Now(), DefaultLifetime)
	requireNoError(t, list.addEntries([]Entry{expired, current, extended}))
	requireNoError(t, list.removeExpired(time.Now().Add(2*expiryMargin)))
	for _, list := range []*List{list, openList(t, options)} {
		if list.IsRevoked(expiredIdentity) || !list.IsRevoked(currentIdentity) || list.GetEntryCount() != 1 {
			t.Errorf("log = %v, expected only the extended entry", list.log)
		}
	}
}

func TestEntryIsInvisibleUntilDurable(t *testing.T) {
	options := Options{IsStore: true, Directory: t.TempDir()}
	list := openList(t, options)
	requireNoError(t, os.Remove(list.file.path))
	if identity, entry := makeToken("token"); list.addEntries([]Entry{entry}) == nil || list.IsRevoked(identity) {
		t.Error("an entry was accepted without a log file")
	}
	requireNoError(t, os.WriteFile(list.file.path, []byte("liverelay revocations 2"), 0o600))
	if _, err := Open(options); err == nil {
		t.Error("Open accepted an unknown version")
	}
}

// FuzzTornLog requires that no tail of the file damages the entries before or after it.
func FuzzTornLog(f *testing.F) {
	f.Add([]byte("\n{\"kind\":\"tok"))
	f.Add(make([]byte, 40))
	f.Fuzz(func(t *testing.T, tail []byte) {
		options := Options{IsStore: true, Directory: t.TempDir()}
		earlierIdentity, earlier := makeToken("earlier")
		laterIdentity, later := makeToken("later")
		content := append(appendLines([]byte(logHeader), []Entry{earlier}), tail...)
		requireNoError(t, os.WriteFile(filepath.Join(options.Directory, logFileName), content, 0o600))
		requireNoError(t, openList(t, options).addEntries([]Entry{later}))
		if list := openList(t, options); !list.IsRevoked(earlierIdentity) || !list.IsRevoked(laterIdentity) {
			t.Errorf("log = %v, expected both entries", list.log)
		}
	})
}
