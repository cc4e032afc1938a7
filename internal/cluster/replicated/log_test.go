package replicated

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

	"github.com/cespare/xxhash/v2"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

var quietLogger = slog.New(slog.DiscardHandler)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

const (
	logHeader   = "liverelay test 1"
	logFileName = "test.log"
)

// testEntry revokes one token.
type testEntry struct{ TokenID string }

func (e testEntry) Key() string               { return e.TokenID }
func (e testEntry) Merge(testEntry) testEntry { return e }
func (e testEntry) ComputeDigest() uint64     { return xxhash.Sum64String(e.TokenID) }
func (testEntry) IsRemovable(time.Time) bool  { return false }

func (e testEntry) Validate() error {
	if e.TokenID == "" {
		return errors.New("TokenID is empty")
	}
	return nil
}

// List is a minimal revocation list.
type List struct{ *Log[string, testEntry] }

func (l *List) IsRevoked(tokenID string) bool {
	_, found := l.FindEntry(tokenID)
	return found
}

func openList(t *testing.T, options Options) *List {
	t.Helper()
	options.Logger = quietLogger
	log, err := Open(Schema[testEntry]{Name: "test"}, options)
	requireNoError(t, err)
	return &List{log}
}

func makeToken(id string) (string, testEntry) { return id, testEntry{id} }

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
	local, remote := newRegion(t, deployment.Keyring), newRegion(t, deployment.GetKeyring("remote"))
	identity, entry := makeToken("stolen")
	relay := local[3]
	relay.start(t)
	local[0].start(t)
	if err := relay.WriteToRegion(t.Context(), entry); !errors.Is(err, ErrNoQuorum) {
		t.Fatalf("err = %v with one store, expected ErrNoQuorum", err)
	}
	local[1].start(t)
	requireNoError(t, relay.WriteToRegion(t.Context(), entry))
	var backlog []testEntry
	for index := range maxPageSize + 1 {
		_, entry := makeToken(fmt.Sprint(index))
		backlog = append(backlog, entry)
	}
	requireNoError(t, local[1].AddEntries(backlog))

	for _, n := range []*testNode{local[0], local[1], relay} {
		n.stop()
	}
	local[0].options.Directory = t.TempDir() // Every entry must come from the disk of local[1].
	for _, n := range local {
		n.start(t)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	relay.waitUntilSynchronized(t)
	if !relay.IsRevoked(identity) || relay.GetEntryCount() != len(backlog)+1 {
		t.Fatalf("the restarted relay has %d entries, expected %d", relay.GetEntryCount(), len(backlog)+1)
	}

	remote[3].start(t)
	remote[0].options.PeerRegions = map[string][]string{"local": {relay.address}}
	remote[0].start(t)
	for remote[3].GetEntryCount() != len(backlog)+1 {
		if !periodic.Sleep(ctx, time.Millisecond) {
			t.Fatalf("the remote relay has %d entries, expected %d", remote[3].GetEntryCount(), len(backlog)+1)
		}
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
	requireNoError(t, survivor.WriteToRegion(t.Context(), entry))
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

func TestOneFastClockNeitherDatesNorExpiresEntries(t *testing.T) {
	const offset = 60 * 24 * time.Hour
	for _, fastIndex := range []int{0, 3} {
		nodes := newRegion(t, authtest.New(t).Keyring)
		nodes[fastIndex].options.GetWallTime = func() time.Time { return time.Now().Round(0).Add(offset) }
		startAndSynchronize(t, nodes...)
		for index, n := range nodes {
			var expected time.Duration
			if index == fastIndex {
				expected = offset
			}
			if actual := n.ClockOffset().Round(time.Hour); actual != expected {
				t.Errorf("node %d: offset = %v, expected %v", index, actual, expected)
			}
			if time.Until(n.RegionTime()).Abs() > time.Hour || time.Until(n.earliestTime()) > time.Hour {
				t.Errorf("node %d dates at %v and expires at %v, expected now", index, n.RegionTime(), n.earliestTime())
			}
		}
	}
}

func TestEntryIsInvisibleUntilDurable(t *testing.T) {
	options := Options{IsStore: true, Directory: t.TempDir()}
	list := openList(t, options)
	requireNoError(t, os.Remove(list.file.path))
	if identity, entry := makeToken("token"); list.AddEntries([]testEntry{entry}) == nil || list.IsRevoked(identity) {
		t.Error("an entry was accepted without a log file")
	}
	requireNoError(t, os.WriteFile(list.file.path, []byte("liverelay test 2"), 0o600))
	if _, err := Open(Schema[testEntry]{Name: "test"}, options); err == nil {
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
		content := append(new(logFile[string, testEntry]).appendLines([]byte(logHeader), []testEntry{earlier}), tail...)
		requireNoError(t, os.WriteFile(filepath.Join(options.Directory, logFileName), content, 0o600))
		requireNoError(t, openList(t, options).AddEntries([]testEntry{later}))
		if list := openList(t, options); !list.IsRevoked(earlierIdentity) || !list.IsRevoked(laterIdentity) {
			t.Errorf("log = %v, expected both entries", list.log)
		}
	})
}
