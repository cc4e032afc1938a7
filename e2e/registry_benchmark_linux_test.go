package e2e

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/loadtest/metrics"
	"github.com/liverelay/liverelay/internal/loadtest/nodenet"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/shows/registry"
	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/shows/succession"
	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/quorum"
)

var (
	benchmarkDuration = flag.Duration("registry-benchmark", 0, "duration of the cues in TestRegistryBenchmark, which 0 skips")
	benchmarkCueRate  = flag.Int("registry-cue-rate", 5000, "cues a second in TestRegistryBenchmark")
)

const (
	benchmarkRTT         = 80 * time.Millisecond
	benchmarkOriginCount = 20
	auctionCount         = 2000
	burstShowCount       = 20_000
	burstRate            = 1000
	redemptionRate       = 200
	baselineDuration     = 10 * time.Second
	// backendConnectionCount is twice the posts in flight at 5,000 a second and 300 ms.
	backendConnectionCount = 3000
	// electionWindow is how long after the leader's death a post counts as one during the election.
	electionWindow = 4 * time.Second
)

// registryBenchmark has five voters, a gateway and the origins in seven regions. The origins are real clients of the
// registry in this process, without media.
type registryBenchmark struct {
	*localcluster.Cluster
	t          *testing.T
	voters     []*localcluster.Node
	gateway    *localcluster.Node
	origins    []*registry.Client
	httpClient *http.Client
	// phase labels the samples of the operations that start now.
	phase atomic.Value
	// starts maps a show to the function to call at its first decision.
	starts sync.Map
	// watchedShowCount shows have viewers.
	watchedShowCount atomic.Int64

	mutex sync.Mutex
	// samples maps an operation, its phase and its result to durations in milliseconds.
	samples map[string][]float64
	// sampledCues are confirmed: all within electionWindow of the leader's death, and 1% of the others.
	sampledCues []int
}

// runAtRate starts operation for each index on schedule, however long the earlier ones take, and records its result.
func (b *registryBenchmark) runAtRate(ctx context.Context, name string, rate, count int, operation func(index int) (result string)) {
	var operations sync.WaitGroup
	defer operations.Wait()
	for index, startTime := 0, time.Now(); index < count && ctx.Err() == nil; index++ {
		dueTime := startTime.Add(time.Duration(index) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(dueTime))
		phase := b.phase.Load()
		operations.Go(func() { b.addSample(name, phase, operation(index), dueTime) })
	}
}

func (b *registryBenchmark) addSample(name string, phase any, result string, startTime time.Time) {
	key, duration := fmt.Sprintf("%s, %s, %s", name, phase, result), time.Since(startTime)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.samples[key] = append(b.samples[key], duration.Seconds()*1000)
}

// postBid returns the status. Half of the bids go to 1% of the auctions.
func (b *registryBenchmark) postBid(index, amount int) string {
	show := rand.New(rand.NewPCG(1, uint64(index))).IntN(auctionCount)
	if index%2 == 0 {
		show %= auctionCount / 100
	}
	body := fmt.Sprintf(`{"id":"bid-%d","key":"bid","data":{"item":"lot-%d","amount_cents":%d,"currency":"USD","bidder":"user-%d"}}`, index, show, amount, index*7919)
	request, _ := http.NewRequestWithContext(b.t.Context(), http.MethodPost, fmt.Sprintf("%s/v1/shows/show-%d/cues", b.gateway.GetAdminURL(), show), strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+b.AdminToken)
	response, err := b.httpClient.Do(request)
	if err != nil {
		return "no response"
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body)
	return fmt.Sprint(response.StatusCode)
}

// startShow returns once the origin has the registry's decision.
func (b *registryBenchmark) startShow(index int) string {
	origin, show, decided := b.origins[index%len(b.origins)], fmt.Sprintf("show-%d", index), make(chan struct{})
	b.starts.Store(show, decided)
	now := origin.GetTime().UnixMicro()
	origin.Report(succession.Report{
		Show: show, Connection: succession.ConnectionID(now&^0x3ff | int64(index/len(b.origins))&0x3ff), StatusTime: now,
		Publisher: succession.Publisher{ID: succession.PublisherID(now), Token: succession.TokenDigest(index + 1), Subject: "seller-" + show},
	})
	select {
	case <-decided:
		return "decided"
	case <-time.After(waitTimeout):
		return "undecided"
	}
}

func (b *registryBenchmark) loadKeyring(region string) *auth.Keyring {
	keyring, err := auth.LoadKeyring(b.Keys.GetRegionPath(region))
	requireNoError(b.t, err)
	return keyring
}

// startRegistryBenchmark calls configure for each node, after it has marked those that cues do not need as spare.
func startRegistryBenchmark(t *testing.T, configure func(*localcluster.Node)) *registryBenchmark {
	var regions []localcluster.Region
	for _, name := range []string{"a", "b", "c", "d", "e", "backend", "origins"} {
		regions = append(regions, localcluster.Region{Name: name, RelayCount: 1, GatewayCount: 1})
	}
	b := &registryBenchmark{Cluster: newCluster(t, localcluster.Options{Regions: regions}), t: t, samples: map[string][]float64{}}
	b.gateway, b.httpClient = b.GetNode("backend-gateway-1"), &http.Client{Transport: &http.Transport{MaxConnsPerHost: backendConnectionCount, MaxIdleConnsPerHost: backendConnectionCount}}
	for _, node := range b.Nodes {
		node.IsSpare = node.Region == "origins" || node.Region != "backend" && node.Role != config.RoleStore
		if configure(node); node.Role == config.RoleStore && node.Config.FindVoterIndex() >= 0 {
			b.voters = append(b.voters, node)
		}
	}
	network, err := nodenet.Attach(b.Cluster, nodenet.Options{})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, network.Close()) })
	for region := range regions {
		for other := range region {
			network.Backbone.DegradePath(region+1, other+1, benchmarkRTT, 0)
		}
	}
	requireNoError(t, b.Start(newContext(t)))
	for index := range benchmarkOriginCount {
		node := state.Node{Name: fmt.Sprint("origin-", index), Region: "origins", Role: string(config.RoleRelay), Address: b.serveCounts(index)}
		origin := registry.NewClient(registry.ClientOptions{
			Node:      node,
			Voters:    b.GetNode("origins-relay-1").Config.ListVoterAddresses(),
			RPCClient: rpc.NewClient(b.loadKeyring("origins").GetClientTLSConfig()), GetRegionTime: time.Now, Logger: slog.New(slog.DiscardHandler),
		})
		origin.SetDecisionHandler(func(decision succession.Decision) {
			if decided, isWaiting := b.starts.LoadAndDelete(decision.Show); isWaiting {
				close(decided.(chan struct{}))
			}
		})
		go origin.Run(t.Context())
		b.origins = append(b.origins, origin)
	}
	return b
}

func (b *registryBenchmark) findLeader() (leader *localcluster.Node) {
	waitUntil(b.t, func() error {
		for _, leader = range b.voters {
			if text, _ := leader.CallAdmin(b.t.Context(), http.MethodGet, "/metrics", nil); strings.Contains(string(text), `voter_state{state="leader"}`) {
				return nil
			}
		}
		return fmt.Errorf("none of %d voters leads", len(b.voters))
	})
	return leader
}

// runRedemptions stops the last store of region, so that each redemption waits for the first, which may be a voter.
func (b *registryBenchmark) runRedemptions(ctx context.Context, name, region string) {
	options := quorum.ClientOptions{TLSConfig: b.loadKeyring(region).GetClientTLSConfig(), Logger: slog.New(slog.DiscardHandler)}
	stores := b.ListNodes(config.RoleStore, region)
	for index, replica := range stores {
		options.Addresses[index] = replica.Config.Store.Listen.String()
	}
	stores[2].Kill()
	client, expiry := quorum.NewClient(options), time.Now().Add(time.Hour).Truncate(time.Second)
	go func() { _ = client.Run(b.t.Context()) }()
	time.Sleep(time.Second)
	b.runAtRate(ctx, "issue and "+name, redemptionRate, 1<<30, func(int) string {
		var session ids.SessionID
		_, _ = cryptorand.Read(session[:])
		done := make(chan error, 1)
		request := store.RedeemRequest{Session: session, Epoch: 1, SessionExpiry: expiry, ThroughEpoch: 5, Expiry: expiry}
		client.Issue(store.IssueRequest{Session: session, ThroughEpoch: 4, Expiry: expiry}, func(generation uint64, err error) {
			request.Generation = generation
			done <- err
		})
		err := <-done
		if err == nil {
			startTime := time.Now()
			client.Redeem(request, func(err error) { done <- err })
			err = <-done
			b.addSample(name, b.phase.Load(), fmt.Sprint("error ", err), startTime)
		}
		return fmt.Sprint("error ", err)
	})
}

// TestRegistryBenchmark is described in docs/registry.md. It fails only for a lost cue, and prints all else.
func TestRegistryBenchmark(t *testing.T) {
	if *benchmarkDuration == 0 {
		t.Skip("a measurement that needs idle cores: select it with -registry-benchmark after a change of the registry (journal/consensus.md)")
	}
	// This process allocates for each post and emulated packet, and its collections would count as the stores' latency.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(8 << 30))
	b := startRegistryBenchmark(t, func(*localcluster.Node) {})
	b.phase.Store("0 setup")
	leader := b.findLeader()
	b.runAtRate(t.Context(), "start", burstRate, auctionCount, b.startShow)
	ctx, stopRedemptions := context.WithCancel(t.Context())
	var redemptions, load sync.WaitGroup
	b.phase.Store("1 idle")
	follower := b.voters[(slices.Index(b.voters, leader)+1)%len(b.voters)]
	redemptions.Go(func() { b.runRedemptions(ctx, "redeem at a follower", follower.Region) })
	redemptions.Go(func() { b.runRedemptions(ctx, "redeem at the leader", leader.Region) })
	// These stores share the machine and the disk with the voters, but not a process.
	redemptions.Go(func() { b.runRedemptions(ctx, "redeem without a voter", b.gateway.Region) })
	time.Sleep(baselineDuration)

	b.phase.Store("2 steady")
	deathTime := time.Now().Add(*benchmarkDuration * 2 / 3)
	load.Go(func() {
		b.runAtRate(ctx, "post", *benchmarkCueRate, *benchmarkCueRate*int(benchmarkDuration.Seconds()), func(index int) string {
			status := b.postBid(index, index)
			if status[0] == '2' && (index%101 == 0 || time.Until(deathTime).Abs() < electionWindow) {
				b.mutex.Lock()
				defer b.mutex.Unlock()
				b.sampledCues = append(b.sampledCues, index)
			}
			return status
		})
	})
	time.Sleep(*benchmarkDuration / 6)
	b.phase.Store("3 burst")
	b.runAtRate(ctx, "start", burstRate, burstShowCount, func(index int) string { return b.startShow(auctionCount + index) })
	b.phase.Store("2 steady")
	time.Sleep(time.Until(deathTime) - 4*benchmarkRTT)
	b.phase.Store("4 election") // It includes the posts that are in flight at the death.
	leader = b.findLeader()
	b.logProcess(leader, "the leader before its death")
	time.Sleep(time.Until(deathTime))
	leader.Kill()
	time.Sleep(electionWindow)
	b.phase.Store("5 rejoin")
	requireNoError(t, leader.Start())
	load.Wait()
	stopRedemptions()
	redemptions.Wait()

	b.logProcess(b.findLeader(), "the last leader")
	for _, node := range append(b.voters, b.gateway) {
		b.logProcess(node, "at the end")
	}
	b.phase.Store("6 check")
	b.runAtRate(t.Context(), "conflict", *benchmarkCueRate, len(b.sampledCues), func(index int) (status string) {
		for range 10 { // 503 says nothing of the ID.
			if status = b.postBid(b.sampledCues[index], -1); status != "503" {
				break
			}
		}
		return status
	})
	b.logSamples()
	if count := len(b.samples["conflict, 6 check, 409"]); count == 0 || count != len(b.sampledCues) {
		t.Errorf("the registry knows %d of %d confirmed cue IDs", count, len(b.sampledCues))
	}
}

func (b *registryBenchmark) logProcess(node *localcluster.Node, label string) {
	process, err := procfs.NewProc(node.GetPID())
	requireNoError(b.t, err)
	status, statusErr := process.NewStatus()
	statistics, err := process.Stat()
	requireNoError(b.t, errors.Join(statusErr, err))
	line := fmt.Sprintf("%s, %s: peak memory %d MiB, CPU %.0f s", node.Name, label, status.VmHWM>>20, statistics.CPUTime())
	for _, name := range []string{"applied_index", "leader_changes_total", "snapshots_total", "snapshot_bytes"} {
		if value, err := node.GetMetric(b.t.Context(), "liverelay_registry_"+name); err == nil {
			line += fmt.Sprintf(", %s %.0f", name, value)
		}
	}
	b.t.Log(line)
}

func (b *registryBenchmark) logSamples() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, key := range slices.Sorted(maps.Keys(b.samples)) {
		values := slices.Sorted(slices.Values(b.samples[key]))
		b.t.Logf("%-55s count %8d  p50 %7.1f  p99 %7.1f  max %7.1f ms", key, len(values),
			metrics.GetQuantile(values, 0.5), metrics.GetQuantile(values, 0.99), values[len(values)-1])
	}
}
