package e2e

import (
	"encoding/base64"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/shows/audience"
)

// These benchmarks are described in docs/backend-reference.md. They fail only for a wrong answer, and print all else.

var runsBackendBenchmarks = flag.Bool("backend-benchmarks", false, "run TestBackendBenchmark and TestEndsBenchmark")

const (
	backendDelay = 100 * time.Millisecond
	// webhookCount is a minute of events at burstRate.
	webhookCount = 60 * burstRate
	listCount    = 30
)

// getViewerCount is the count of a watched show at one origin. Each show has viewers at three of them.
func getViewerCount(show, originIndex int) int {
	if (show+originIndex)%benchmarkOriginCount >= 3 {
		return 0
	}
	return 1 + 10_000/(1+show)
}

// serveCounts returns the node RPC address of an origin.
func (b *registryBenchmark) serveCounts(originIndex int) string {
	listener, err := new(net.ListenConfig).Listen(b.t.Context(), "tcp", "127.0.0.1:0")
	requireNoError(b.t, err)
	mux := http.NewServeMux()
	audience.ServeNode(b.t.Context(), mux, fmt.Sprint("origin-", originIndex), func() map[string]int {
		counts := map[string]int{}
		for show := range int(b.watchedShowCount.Load()) {
			if count := getViewerCount(show, originIndex); count > 0 {
				counts[fmt.Sprint("show-", show)] = count
			}
		}
		return counts
	})
	server := rpc.NewServer(b.loadKeyring("origins").GetServerTLSConfig(), mux)
	go func() { _ = server.ServeTLS(listener, "", "") }()
	b.t.Cleanup(func() { _ = server.Close() })
	return listener.Addr().String()
}

// listShows returns "complete" if the answer has each show's state and count.
func (b *registryBenchmark) listShows() string {
	var list struct {
		IsComplete bool `json:"is_complete"`
		Shows      []struct {
			Show, State string
			ViewerCount int `json:"viewer_count"`
		}
	}
	startTime := time.Now()
	body, err := b.gateway.CallAdmin(b.t.Context(), http.MethodGet, "/v1/shows?scope=global&limit=50000", nil)
	requireNoError(b.t, err)
	b.addSample("list", b.phase.Load(), "answered", startTime)
	requireNoError(b.t, json.Unmarshal(body, &list))
	if !list.IsComplete {
		return fmt.Sprintf("incomplete: %s", body[max(0, len(body)-500):])
	}
	for _, show := range list.Shows {
		var index int
		if _, _ = fmt.Sscanf(show.Show, "show-%d", &index); show.State != "live" || show.ViewerCount != 3*(1+10_000/(1+index)) {
			b.t.Fatalf("a complete list has %+v", show)
		}
	}
	if len(list.Shows) != burstShowCount {
		b.t.Fatalf("a complete list has %d shows, expected %d", len(list.Shows), burstShowCount)
	}
	return "complete"
}

// measureCPUTime returns the CPU time that nodes use in each of listCount calls of operation, 500 ms apart.
func (b *registryBenchmark) measureCPUTime(nodes []*localcluster.Node, operation func()) (seconds float64) {
	readCPUTime := func() (seconds float64) {
		for _, node := range nodes {
			process, err := procfs.NewProc(node.GetPID())
			requireNoError(b.t, err)
			statistics, err := process.Stat()
			requireNoError(b.t, err)
			seconds += statistics.CPUTime()
		}
		return seconds
	}
	initialTime := readCPUTime()
	for range listCount {
		next := time.After(500 * time.Millisecond)
		operation()
		<-next
	}
	return (readCPUTime() - initialTime) / listCount
}

func TestBackendBenchmark(t *testing.T) {
	if !*runsBackendBenchmarks {
		t.Skip("a measurement that needs idle cores: select it with -backend-benchmarks after a change of webhooks, counts or ends (journal/registry.md)")
	}
	var b *registryBenchmark
	var receivedIDs sync.Map
	var eventCount, duplicateCount atomic.Int64
	backend := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event struct{ Timestamp time.Time }
		_ = json.NewDecoder(request.Body).Decode(&event) // Without a timestamp, the delay is 2,000 years.
		if _, isDuplicate := receivedIDs.LoadOrStore(request.Header.Get("Webhook-Id"), true); isDuplicate {
			duplicateCount.Add(1)
		} else {
			b.addSample("webhook", b.phase.Load(), "received", event.Timestamp)
			eventCount.Add(1)
		}
		time.Sleep(backendDelay)
	}))
	t.Cleanup(backend.Close)
	secretPath := filepath.Join(t.TempDir(), "secret")
	requireNoError(t, os.WriteFile(secretPath, []byte(base64.StdEncoding.EncodeToString([]byte(webhookSecret))), 0o600))
	b = startRegistryBenchmark(t, func(node *localcluster.Node) {
		node.IsSpare = node.IsSpare && node.Role == config.RoleGateway
		node.Config.Gateway.WebhookURL, node.Config.Gateway.WebhookSecretFile = backend.URL, secretPath
	})
	leader := b.findLeader()
	startShows := func(phase string, firstIndex, count int) {
		b.phase.Store(phase)
		b.runAtRate(t.Context(), "start", burstRate, count, func(index int) string { return b.startShow(firstIndex + index) })
		endTime := time.Now()
		waitUntil(t, func() error {
			if received := int(eventCount.Load()); received != firstIndex+count {
				return fmt.Errorf("the backend has %d events, expected %d", received, firstIndex+count)
			}
			return nil
		})
		t.Logf("%s: the last of %d events came %.2f s after the last start; %d duplicates so far",
			phase, count, time.Since(endTime).Seconds(), duplicateCount.Load())
	}
	startShows("1 steady", 0, burstShowCount)

	b.watchedShowCount.Store(burstShowCount)
	b.phase.Store("2 first list")
	t.Logf("the first list is %s", b.listShows())
	time.Sleep(3 * time.Second)
	b.phase.Store("3 later lists")
	// No other node has work for a list. The peer of the origins' region only pushes their changes.
	nodes := []*localcluster.Node{b.gateway, leader, b.GetNode("origins-relay-1")}
	idleTime := b.measureCPUTime(nodes, func() {})
	listTime := b.measureCPUTime(nodes, func() {
		if result := b.listShows(); result != "complete" {
			t.Errorf("a list is %s", result)
		}
	})
	t.Logf("the gateway, the leader and a peer use %.3f CPU-seconds in 500 ms with a list, and %.3f without", listTime, idleTime)

	time.AfterFunc(10*time.Second, leader.Kill)
	startShows("4 leader's death", burstShowCount, webhookCount-burstShowCount)
	b.logSamples()
}

// writeMonthOfEnds stores 100,000 ends for each of the last 30 days, as a store would have.
func writeMonthOfEnds(t *testing.T, directory string) {
	const dayCount, dailyCount = 30, 100_000
	list, err := revocation.Open(replicated.Options{IsStore: true, Directory: directory, Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	for day := range dayCount {
		dayTime, ends := time.Now().Add(time.Duration(day-dayCount)*24*time.Hour-time.Hour), make([]revocation.Entry, dailyCount)
		for index := range ends {
			ends[index] = revocation.NewEndEntry(fmt.Sprint("show-", day, "-", index), "", dayTime.Add(time.Duration(index)*24*time.Hour/dailyCount))
		}
		requireNoError(t, list.AddEntries(ends))
		requireNoError(t, list.RemoveExpired(dayTime.Add(25*time.Hour)))
	}
}

func TestEndsBenchmark(t *testing.T) {
	if !*runsBackendBenchmarks {
		t.Skip("a measurement that needs idle cores: select it with -backend-benchmarks after a change of webhooks, counts or ends (journal/registry.md)")
	}
	options := localcluster.Options{Regions: []localcluster.Region{{Name: "eu", RelayCount: 2, GatewayCount: 1}}}
	empty, full := startCluster(t, options), newCluster(t, options)
	stores := full.ListNodes(config.RoleStore, "eu")
	directory := filepath.Join(stores[0].Config.Store.Directory, "revocations")
	writeMonthOfEnds(t, directory)
	for _, store := range stores[1:] {
		requireNoError(t, os.CopyFS(filepath.Join(store.Config.Store.Directory, "revocations"), os.DirFS(directory)))
	}
	requireNoError(t, full.Start(newContext(t)))
	relays := slices.Concat(empty.ListNodes(config.RoleRelay, "eu")[:1], full.ListNodes(config.RoleRelay, "eu"))
	relays[2].Kill()
	requireNoError(t, relays[2].Start())
	requireNoError(t, full.WaitUntilReady(newContext(t)))
	for _, path := range []string{"/v1/revocations", "/v1/shows/shoes/end"} {
		startTime := time.Now()
		body := map[string]any{"/v1/revocations": map[string]string{"subject": "user-1"}}[path]
		_, err := full.ListNodes(config.RoleGateway, "eu")[0].CallAdmin(newContext(t), http.MethodPost, path, body)
		requireNoError(t, err)
		t.Logf("POST %s takes %v", path, time.Since(startTime))
	}
	// The runtime collects at least every 2 minutes.
	for elapsed := time.Duration(0); elapsed <= 5*time.Minute; elapsed += 30 * time.Second {
		var sizes []uint64
		for _, relay := range relays {
			process, err := procfs.NewProc(relay.GetPID())
			requireNoError(t, err)
			status, err := process.NewStatus()
			requireNoError(t, err)
			sizes = append(sizes, status.VmRSS/1e6, status.VmHWM/1e6)
		}
		t.Logf("after %v, resident and peak MB: without ends %v, after a first copy %v, after a restart %v", elapsed, sizes[:2], sizes[2:4], sizes[4:])
		time.Sleep(30 * time.Second)
	}
}
