package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/shows/registry"
	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

var (
	fleetDuration         = flag.Duration("registry-fleet-benchmark", 0, "duration of the cues in TestRegistryFleetBenchmark, which 0 skips")
	killsFleetLeader      = flag.Bool("registry-kill-leader", false, "kill the leader in TestRegistryFleetBenchmark after 10 s")
	fleetProfileDirectory = flag.String("registry-profile-directory", "", "where TestRegistryFleetBenchmark saves the leader's profiles")
)

// The clients of scenarios/big-night.toml at the scale fleet.
const (
	fleetRelayCount   = 600
	fleetOriginCount  = 129
	fleetGatewayCount = 125
	fleetShowCount    = 20_000
	// fleetCallTimeout is that of the admin API.
	fleetCallTimeout = 850 * time.Millisecond
	fleetPhaseLength = 5 * time.Second
)

// startClients returns clients with TLS connections of their own, and without the backbone's delay.
func (b *registryBenchmark) startClients(name string, role config.Role, count int) (clients []*registry.Client) {
	var addresses []string
	for _, voter := range b.voters {
		addresses = append(addresses, voter.Config.RPC.Listen.String())
	}
	tlsConfig := b.loadKeyring("origins").GetClientTLSConfig()
	for index := range count {
		client := registry.NewClient(registry.ClientOptions{
			Node:   state.Node{Name: fmt.Sprint("fleet-", name, "-", index), Region: "fleet", Role: string(role)},
			Voters: addresses, RPCClient: rpc.NewClient(tlsConfig), GetRegionTime: time.Now, Logger: slog.New(slog.DiscardHandler),
		})
		client.SetDecisionHandler(func(decision succession.Decision) {
			if decided, isWaiting := b.starts.LoadAndDelete(decision.Show); isWaiting {
				close(decided.(chan struct{}))
			}
		})
		go client.Run(b.t.Context())
		clients = append(clients, client)
		time.Sleep(5 * time.Millisecond)
	}
	return clients
}

func describeCallResult(unconfirmedRegion string, err error) string {
	if refusal, isRefusal := errors.AsType[*rpc.Error](err); isRefusal {
		return fmt.Sprintf("%d %.32s", refusal.Status, refusal.Message)
	}
	if unconfirmedRegion != "" {
		return "202"
	}
	return "204"
}

// readProcessCounters returns the CPU time in seconds, and the number of system calls that read and that write.
func (b *registryBenchmark) readProcessCounters(node *localcluster.Node) [3]float64 {
	process, err := procfs.NewProc(node.GetPID())
	requireNoError(b.t, err)
	statistics, statisticsErr := process.Stat()
	calls, err := process.IO()
	requireNoError(b.t, errors.Join(statisticsErr, err))
	return [3]float64{statistics.CPUTime(), float64(calls.SyscR), float64(calls.SyscW)}
}

// TestRegistryFleetBenchmark is described in docs/registry.md. It only prints.
func TestRegistryFleetBenchmark(t *testing.T) {
	if *fleetDuration == 0 {
		t.Skip("a measurement that needs idle cores: select it with -registry-fleet-benchmark after a change of the registry's clients (journal/registry-at-fleet-size.md)")
	}
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	b := startRegistryBenchmark(t, func(node *localcluster.Node) {
		node.IsSpare, node.Config.Admin.Pprof = node.IsSpare || node.Region == "backend", true
	})
	b.phase.Store("0 setup")
	leader := b.findLeader()
	b.startClients("relay", config.RoleRelay, fleetRelayCount)
	b.origins = b.startClients("origin", config.RoleRelay, fleetOriginCount)
	gateways := b.startClients("gateway", config.RoleGateway, fleetGatewayCount)
	for _, gateway := range gateways {
		go gateway.DeliverEvents(t.Context(), 8, func(context.Context, state.Event) error { return nil })
	}
	b.runAtRate(t.Context(), "start", 2*burstRate, fleetShowCount, b.startShow)

	var load sync.WaitGroup
	b.phase.Store("from 000 s")
	load.Go(func() {
		b.runAtRate(t.Context(), "post", *benchmarkCueRate, *benchmarkCueRate*int(fleetDuration.Seconds()), func(index int) string {
			ctx, cancel := context.WithTimeout(t.Context(), fleetCallTimeout)
			defer cancel()
			added, _ := cue.New(time.Now(), fmt.Sprint("bid-", index), fmt.Appendf(nil, `{"bidder":"%0100d"}`, index), time.Minute)
			added.Key = "bid"
			return describeCallResult(gateways[rand.N(len(gateways))].PostCue(ctx, fmt.Sprint("show-", rand.N(fleetShowCount)), added))
		})
	})
	if *fleetProfileDirectory != "" {
		load.Go(func() {
			time.Sleep(fleetPhaseLength)
			for _, name := range []string{"goroutine", "profile?seconds=4"} {
				profile, err := leader.CallAdmin(t.Context(), http.MethodGet, "/debug/pprof/"+name, nil)
				if err := errors.Join(err, os.WriteFile(filepath.Join(*fleetProfileDirectory, name[:7]), profile, 0o600)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	for elapsed := time.Duration(0); elapsed < *fleetDuration; elapsed += fleetPhaseLength {
		if *killsFleetLeader && elapsed == 2*fleetPhaseLength {
			leader.Kill()
			leader = b.voters[(slices.Index(b.voters, leader)+1)%len(b.voters)]
		}
		phase, before, startTime := fmt.Sprintf("from %03.0f s", elapsed.Seconds()), b.readProcessCounters(leader), time.Now()
		b.phase.Store(phase)
		load.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), fleetCallTimeout)
			defer cancel()
			_, err := gateways[0].ListShows(ctx, "", registry.MaxPageSize)
			b.addSample("list", "all phases", describeCallResult("", err), startTime)
		})
		time.Sleep(fleetPhaseLength)
		after, seconds := b.readProcessCounters(leader), time.Since(startTime).Seconds()
		t.Logf("%s, %s: %.2f cores, %.0f reads and %.0f writes a second", phase, leader.Name,
			(after[0]-before[0])/seconds, (after[1]-before[1])/seconds, (after[2]-before[2])/seconds)
	}
	load.Wait()
	b.logProcess(leader, "at the end")
	b.logSamples()
}
