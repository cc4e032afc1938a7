package admin

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/shows/state"
)

// BenchmarkGlobalList lists 20,000 shows with viewers on six relays of two regions. Its CPU time is that of all nodes.
func BenchmarkGlobalList(b *testing.B) {
	const showCount = 20_000
	d, counts := startDeployment(b.Context(), b), map[string]int{}
	var imported []state.ImportedShow
	for index := range showCount {
		show := fmt.Sprint("seller-", index*7919)
		counts[show] = 1 + index%9
		imported = append(imported, state.ImportedShow{Show: show, Latest: state.Event{Type: "show.live", Sequence: 1}})
	}
	for chunk := range slices.Chunk(imported, 500) {
		if err := d.registry.ImportShows(b.Context(), chunk); err != nil {
			b.Fatal(err)
		}
	}
	for name := range d.nodes {
		if strings.Contains(name, "relay") {
			d.setCounts(name, counts)
		}
	}
	listShows := func() {
		if body := d.requireResponse("GET /v1/shows?scope=global&limit=50000", "", http.StatusOK, `"is_complete":true`); strings.Count(body, `"show"`) != showCount {
			b.Fatalf("the list has %d shows, expected %d", strings.Count(body, `"show"`), showCount)
		}
	}
	readCPUTime := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	startTime := time.Now()
	listShows()
	firstCallTime, startCPUTime := time.Since(startTime), readCPUTime()
	for b.Loop() {
		listShows()
	}
	b.ReportMetric((readCPUTime()-startCPUTime).Seconds()/float64(b.N), "CPU-s/op")
	b.ReportMetric(firstCallTime.Seconds(), "first-call-s")
}
