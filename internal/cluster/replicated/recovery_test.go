package replicated

import (
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/store/storetest"
)

func startAndSynchronize(t *testing.T, nodes ...*testNode) {
	t.Helper()
	for _, n := range nodes {
		n.start(t)
	}
	for _, n := range nodes {
		n.waitUntilSynchronized(t)
	}
}

func TestStoreWithLostEntriesIsNotCountedBeforeRecovery(t *testing.T) {
	for name, test := range map[string]struct{ isRestored, hasRelayCopy bool }{
		"empty disk":                  {},
		"old disk":                    {isRestored: true},
		"old disk and a relay's copy": {isRestored: true, hasRelayCopy: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := newRegion(t, authtest.New(t).Keyring)
			stale, damaged, intact, relay := nodes[0], nodes[1], nodes[2], nodes[3]
			if test.hasRelayCopy {
				relay.options.Directory = t.TempDir()
			}
			startAndSynchronize(t, nodes...)
			replacementDirectory := t.TempDir()
			if test.isRestored {
				requireNoError(t, os.CopyFS(replacementDirectory, os.DirFS(damaged.options.Directory)))
			}
			stale.stop()
			identity, entry := makeToken("stolen")
			requireNoError(t, relay.WriteToRegion(t.Context(), entry))
			for _, n := range nodes {
				n.stop()
			}

			damaged.options.Directory = replacementDirectory
			startTime := time.Now()
			for _, n := range []*testNode{stale, damaged, relay} {
				n.start(t)
			}
			// Nothing distinguishes an old disk from a current one, so two stores with logs suffice after
			// coldStartDelay. Without a copy, the relay is safe only if the intact store starts before then.
			hasDeadline := test.isRestored && !test.hasRelayCopy
			if hasDeadline {
				time.Sleep(2 * fallbackDelay)
			} else {
				time.Sleep(coldStartWait)
			}
			if stale.IsSynchronized() || damaged.IsSynchronized() {
				t.Fatal("a store is synchronized, expected it to wait for the intact store")
			}
			lacksEntry := relay.IsSynchronized() && !relay.IsRevoked(identity)
			intact.start(t)
			if elapsed := time.Since(startTime); hasDeadline && elapsed > coldStartDelay-maxRetryDelay {
				t.Skipf("the intact store started after %v, too late for this case", elapsed)
			}
			if lacksEntry {
				t.Fatal("the relay was synchronized without the entry, expected it to wait for the intact store")
			}
			for index, n := range nodes {
				if n.waitUntilSynchronized(t); !n.IsRevoked(identity) {
					t.Errorf("node %d is synchronized without the confirmed entry", index)
				}
			}
		})
	}
}

func TestAcknowledgementOfAnErasedStoreDoesNotConfirm(t *testing.T) {
	nodes := newRegion(t, authtest.New(t).Keyring)
	erased, slow, relay := nodes[1], nodes[2], nodes[3]
	// The lists do not run, so only Revoke distributes the entry.
	for _, n := range []*testNode{erased, slow, relay} {
		n.serveList(t)
	}
	isErased, delayingMux := make(chan struct{}), http.NewServeMux()
	slowMux := slow.mux.Swap(delayingMux)
	delayingMux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		<-isErased
		slowMux.ServeHTTP(writer, request)
	})
	identity, entry := makeToken("stolen")
	result := make(chan error)
	go func() { result <- relay.WriteToRegion(t.Context(), entry) }()
	storetest.WaitUntil(t, "the first acknowledgement", func() bool { return erased.IsRevoked(identity) })
	erased.options.Directory = t.TempDir()
	erased.serveList(t)
	close(isErased)
	if requireNoError(t, <-result); !erased.IsRevoked(identity) {
		t.Error("the confirmed entry is on 1 disk, expected 2")
	}
}
