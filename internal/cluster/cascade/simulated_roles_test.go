package cascade

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/isolation"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows/audience"
	"github.com/liverelay/liverelay/internal/shows/registry"
	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/shows/succession"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

// This file assembles a process from the real components, as package node does. It models only the revocations.

const (
	// adminTimeout is that of the admin API's calls to the registry.
	adminTimeout      = 850 * time.Millisecond
	endReplayInterval = 250 * time.Millisecond
)

type processRoles struct {
	// client is nil on a store that is no voter.
	client *registry.Client
	// counts is set on a gateway, and viewer on a relay.
	counts *audience.Collector
	viewer atomic.Pointer[Feed]
	// end is the latest end of testShow in the revocations of the process, which copies none while ignoresEnds is set.
	end         atomic.Pointer[succession.End]
	ignoresEnds atomic.Bool
}

// assembleRoles registers the handlers of p, and returns its loops. previous is the node's earlier run, or nil.
func (p *process) assembleRoles(previous *process) (loops []func(context.Context)) {
	d, rpcClient, mux, logger := p.deployment, p.endpoint.Client, p.endpoint.Mux, slog.New(slog.DiscardHandler)
	stores, peers := listAddresses(p.regionIndex, membership.RoleStore), map[string][]string{}
	for otherIndex := range d.regionCount {
		if otherIndex != p.regionIndex {
			peers[fmt.Sprint("region-", otherIndex)] = listAddresses(otherIndex, membership.RoleRelay)
		}
	}
	options := registry.ClientOptions{Voters: d.registry.Addresses, RPCClient: rpcClient, GetRegionTime: d.makeClock(), Logger: logger}
	options.NearVoters = slices.DeleteFunc(slices.Clone(stores), func(address string) bool { return !slices.Contains(options.Voters, address) })
	if !isStore(p) {
		options.Node = state.Node{Name: p.member.Name, Region: p.member.Region, Role: string(p.member.Role), Address: p.member.NodeAddress}
	}
	if !isStore(p) || p.isVoter() {
		p.client = registry.NewClient(options)
		loops = append(loops, p.client.Run)
	}
	isolation.RegisterIndirectProbe(mux, isolation.RPCCaller{Client: rpcClient})
	var listCounts func() map[string]int
	switch p.member.Role {
	case membership.RoleStore:
		if isolation.RegisterRegistry(mux); previous != nil {
			p.end.Store(previous.end.Load())
		}
		if p.isVoter() {
			loops = append(loops, p.replayEnds)
		}
	case membership.RoleGateway:
		p.counts = audience.NewCollector(p.ctx, audience.Options{
			Name: p.member.Name, Region: p.member.Region, StoreAddresses: stores, RPCClient: rpcClient, ListDepartures: p.listDepartures,
			GetMembers: func() []membership.Member { return p.GetSnapshot().Members }, ListNodes: p.client.ListNodes,
		})
		p.counts.ServeRegion(p.ctx, mux)
		if !d.areWebhooksDisabled {
			loops = append(loops, func(ctx context.Context) { p.client.DeliverEvents(ctx, 2, p.deliverEvent) })
		}
	default:
		p.routes = route.NewTable(p.member)
		exchange := route.NewExchange(p.routes, route.Options{Members: p, RPCClient: rpcClient, PeerRegions: peers, Logger: logger})
		p.Manager = newManager(Options{
			Members: pausingMembers{p}, Keyring: d.keyring, Routes: p.routes, Registry: p.client, PeerRegions: peers,
			RPCClient: rpcClient, FindEnd: p.findEnd, GetRegionTime: options.GetRegionTime, Logger: logger,
		}, p.node)
		detector := isolation.NewDetector(isolation.Options{
			Members: p, StoreAddresses: stores, Registry: isolation.RegistryClient{RPCClient: rpcClient, StoreAddresses: stores},
			Caller: isolation.RPCCaller{Client: rpcClient}, RemoteAddresses: slices.Concat(slices.Collect(maps.Values(peers))...),
			OnChange: p.isMarkedIsolated.Store, Logger: logger,
		})
		exchange.RegisterHandlers(mux)
		p.RegisterHandlers(mux)
		detector.RegisterHandlers(mux)
		if listCounts, loops = p.ListViewerCounts, append(loops, p.Run, exchange.Run); d.relayCount == 0 {
			loops = append(loops, detector.Run)
		}
	}
	audience.ServeNode(p.ctx, mux, p.member.Name, listCounts)
	return loops
}

// pausingMembers stops a Manager at the start of its next tick.
type pausingMembers struct{ *process }

func (m pausingMembers) GetSelf() membership.Member {
	m.endpoint.WaitWhilePaused(m.ctx)
	return m.process.GetSelf()
}

func (p *process) findEnd(_ string, issuedAt int64) (succession.End, bool) {
	if end := p.end.Load(); end != nil {
		return *end, issuedAt <= end.Cutoff
	}
	return succession.End{}, false
}

// copyEnd takes the latest end of all processes that p reaches.
func (p *process) copyEnd() {
	for _, value := range p.deployment.processes.Range {
		other := value.(*process)
		if own, end := p.end.Load(), other.end.Load(); end != nil && (own == nil || end.Time > own.Time) &&
			p.isConnected(other) && !other.isPaused() && !p.ignoresEnds.Load() {
			p.end.CompareAndSwap(own, end)
		}
	}
}

func (p *process) sendEnd(end *succession.End, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(p.ctx, timeout)
	defer cancel()
	return p.client.EndShow(ctx, testShow, *end)
}

func (p *process) replayEnds(ctx context.Context) {
	var replayed *succession.End
	periodic.Run(ctx, endReplayInterval, func() {
		if end := p.end.Load(); end != replayed && end != nil && p.sendEnd(end, 5*time.Second) == nil {
			replayed = end
		}
	})
}

// endShowAt stores an operator's end of the tokens up to cutoff at the matching processes. One gateway tells the registry.
func (d *deployment) endShowAt(matches processFilter, cutoff int64) {
	end := &succession.End{Time: time.Now().UnixMicro(), Cutoff: cutoff}
	for _, p := range d.listProcesses(matches) {
		p.end.Store(end)
	}
	if gateways := d.listProcesses(matchBoth(matches, isGateway)); len(gateways) > 0 {
		go gateways[0].sendEnd(end, adminTimeout) //nolint:errcheck // The voters replay it.
	}
}

func (d *deployment) endShow() { d.endShowAt(isAny, time.Now().Unix()) }

// fetchAudienceState returns the state in the answer of p to GET /v1/shows/{show}/audience.
func (p *process) fetchAudienceState() control.ShowState {
	ctx, cancel := context.WithTimeout(p.ctx, adminTimeout)
	defer cancel()
	if info, err := p.client.FetchShow(ctx, testShow); err == nil && !info.IsOriginUnreachable {
		return info.State
	}
	return control.ShowStateUnknown
}
