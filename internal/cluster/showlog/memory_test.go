package showlog

import (
	"encoding/json"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/cluster/replicated/replicatedtest"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

func measureLiveHeapSize() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// This test must not be parallel, because it measures the process's heap.
func TestFullLogFitsTheMemoryRequestOfAGateway(t *testing.T) {
	const cueCount, requestedMiB = 10_000, 256 // From deploy/kubernetes/gateway.yaml.
	log, err := Open(replicatedtest.NewNodes(t, authtest.New(t).Keyring, 3)[0].Options)
	if err != nil {
		t.Fatal(err)
	}
	initialSize := measureLiveHeapSize()
	entries := make([]Entry, cueCount)
	for index := range entries {
		added, err := cue.New(time.Now(), fmt.Sprint(index), json.RawMessage("1"), time.Hour)
		if err != nil {
			t.Fatal(err)
		}
		entries[index] = Entry{Show: fmt.Sprint("show-", index/10), Cue: &added}
	}
	if err := log.AddEntries(entries); err != nil {
		t.Fatal(err)
	}
	if fullMiB := (measureLiveHeapSize() - initialSize) / log.GetEntryCount() * maxEntryCount >> 20; fullMiB > requestedMiB {
		err = fmt.Errorf("a full log has %d MiB of live heap, expected at most %d", fullMiB, requestedMiB)
	}
	testtool.ExpectFailure(t, "a full show log exceeds the memory request", err)
}
