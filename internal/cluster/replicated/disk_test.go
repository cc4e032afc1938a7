package replicated

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/store/storetest"
)

func TestNoFlippedBitChangesAnEntryOrLosesOneUnnoticed(t *testing.T) {
	file := &logFile[string, testEntry]{schema: Schema[testEntry]{Name: "test"}}
	entries := []testEntry{{"price-79"}, {"price-80"}, {"price-81"}}
	content := file.appendLines(file.appendLines([]byte(logHeader), entries[:2]), entries[2:])
	for bitIndex := range 8 * len(content) {
		damaged := slices.Clone(content)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		parsed, err := parseLog[testEntry]("test", damaged)
		requireNoError(t, err)
		isChanged := slices.ContainsFunc(parsed.entries, func(e testEntry) bool { return !slices.Contains(entries, e) })
		if isChanged || !parsed.isDamaged && !slices.Equal(parsed.entries, entries) {
			t.Fatalf("%q gives %+v, expected %v or a subset that is marked as damaged", damaged, parsed, entries)
		}
	}
}

func TestLinesOfAnOlderReleaseOpenWholeAndGetChecksums(t *testing.T) {
	options := Options{IsStore: true, Directory: t.TempDir()}
	path := filepath.Join(options.Directory, logFileName)
	content := []byte(logHeader + "\n")
	// The second round is an upgrade after a rollback, which has appended to lines with checksums.
	for expectedCount, id := range []string{"first", "second"} {
		requireNoError(t, os.WriteFile(path, fmt.Appendf(content, "\n{\"TokenID\":%q}\n", id), 0o600))
		list := openList(t, options)
		if list.GetEntryCount() != expectedCount+1 || !list.IsRevoked(id) || !list.file.wasComplete {
			t.Fatalf("log = %v, expected a complete log of %d entries with %q", list.log, expectedCount+1, id)
		}
		var err error
		content, err = os.ReadFile(path)
		requireNoError(t, err)
		if bytes.Count(content, []byte("crc32c")) != expectedCount+1 {
			t.Fatalf("file = %q, expected a checksum on each line", content)
		}
	}
}

func TestStoreReportsAWriteErrorAndStoresNothingAfterIt(t *testing.T) {
	list := openList(t, Options{IsStore: true, Directory: t.TempDir()})
	requireNoError(t, os.Remove(list.file.path))
	firstErr := list.AddEntries([]testEntry{{"first"}})
	requireNoError(t, list.file.replaceEntries(nil))
	if err := list.AddEntries([]testEntry{{"second"}}); firstErr == nil || err == nil || list.IsSaved() {
		t.Errorf("errors = %v and %v, saved = %t, expected two errors and false", firstErr, err, list.IsSaved())
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if list.WaitForDiskError(ctx) == nil {
		t.Error("WaitForDiskError = nil, expected the write error")
	}
}

func TestReadinessWaitsForEveryStore(t *testing.T) {
	t.Parallel()
	nodes := newRegion(t, authtest.New(t).Keyring)
	failingMux := http.NewServeMux()
	failingMux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) })
	nodes[2].mux.Store(failingMux)
	nodes[0].start(t)
	nodes[1].start(t)
	storetest.WaitUntil(t, "two copied stores", func() bool { return nodes[0].stores.countSources().copied == 2 })
	if nodes[0].IsSynchronized() {
		t.Error("IsSynchronized = true while one store fails, expected false")
	}
	nodes[2].start(t)
	storetest.WaitUntil(t, "readiness with all stores", nodes[0].IsSynchronized)
}

func TestStalledDiskOfAMemberDoesNotBlockAWrite(t *testing.T) {
	t.Parallel()
	stores, relays := newRegionWithRelays(t, 1)
	for _, n := range append(stores, relays...) {
		n.serveList(t)
	}
	relay := relays[0]
	relay.copy.mutex.Lock() // As during an fsync.
	result := make(chan error, 1)
	go func() { result <- relay.WriteToRegion(t.Context(), testEntry{"stolen"}) }()
	select {
	case err := <-result:
		if err != nil || !relay.IsRevoked("stolen") {
			t.Errorf("err = %v, expected an enforced entry", err)
		}
	case <-time.After(30 * time.Second):
		t.Error("WriteToRegion waits for the disk")
	}
}

func TestStoreKeepsTheEntriesThatItAcceptsDuringACompaction(t *testing.T) {
	var isCompacting atomic.Bool
	var log *Log[string, testEntry]
	schema := Schema[testEntry]{Name: "test", StripEntry: func(entry testEntry) testEntry {
		if isCompacting.Swap(false) {
			result := make(chan error, 1)
			go func() { result <- log.AddEntries([]testEntry{{"during"}}) }()
			select {
			case err := <-result:
				requireNoError(t, err)
			case <-time.After(30 * time.Second):
				t.Fatal("AddEntries waits for the compaction")
			}
		}
		return entry
	}}
	options := Options{IsStore: true, Directory: t.TempDir(), Logger: quietLogger}
	log, err := Open(schema, options)
	requireNoError(t, err)
	requireNoError(t, log.AddEntries([]testEntry{{"before"}}))
	log.PublishEntry(testEntry{"before"}) // It supersedes the first version.
	isCompacting.Store(true)
	requireNoError(t, log.RemoveExpired(time.Now()))
	requireNoError(t, log.AddEntries([]testEntry{{"after"}}))
	reopened, err := Open(schema, options)
	requireNoError(t, err)
	expected := []testEntry{{"before"}, {"during"}, {"after"}}
	for _, log := range []*Log[string, testEntry]{log, reopened} {
		if entries := stripSequences(log.log); !slices.Equal(entries, expected) {
			t.Errorf("entries = %v, expected %v", entries, expected)
		}
	}
}
