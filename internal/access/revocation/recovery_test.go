package revocation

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
	for name, isRestored := range map[string]bool{"empty disk": false, "old disk": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := newRegion(t, authtest.New(t).Keyring)
			stale, damaged, intact, relay := nodes[0], nodes[1], nodes[2], nodes[3]
			if isRestored {
				// Nothing distinguishes an old disk from a current one, so only the relay's copy has the entry.
				relay.options.Directory = t.TempDir()
			}
			startAndSynchronize(t, nodes...)
			replacementDirectory := t.TempDir()
			if isRestored {
				requireNoError(t, os.CopyFS(replacementDirectory, os.DirFS(damaged.options.Directory)))
			}
			stale.stop()
			identity, entry := makeToken("stolen")
			requireNoError(t, relay.Revoke(t.Context(), entry))
			for _, n := range nodes {
				n.stop()
			}

			damaged.options.Directory = replacementDirectory
			for _, n := range []*testNode{stale, damaged, relay} {
				n.start(t)
			}
			time.Sleep(coldStartWait)
			if relay.IsSynchronized() && !relay.IsRevoked(identity) {
				t.Fatalf("the relay is synchronized with %d entries, expected it to wait for the intact store", relay.GetEntryCount())
			}
			intact.start(t)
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
	go func() { result <- relay.Revoke(t.Context(), entry) }()
	storetest.WaitUntil(t, "the first acknowledgement", func() bool { return erased.IsRevoked(identity) })
	erased.options.Directory = t.TempDir()
	erased.serveList(t)
	close(isErased)
	if requireNoError(t, <-result); !erased.IsRevoked(identity) {
		t.Error("the confirmed entry is on 1 disk, expected 2")
	}
}
