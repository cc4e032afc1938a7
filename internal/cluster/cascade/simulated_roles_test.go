package cascade

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/isolation"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/cluster/showlog"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/webhook"
)

// This file assembles a process from the real components, as package node does.

const (
	probePath       = "/probe"
	audienceTimeout = 850 * time.Millisecond
)

var discardLogger = slog.New(slog.DiscardHandler)

type processRoles struct {
	log     *showlog.Log
	contact *isolation.ContactMonitor
	// operatorEndTime is that of the end that the process knows, in Unix seconds, or 0.
	operatorEndTime atomic.Int64
}

type loop = func(context.Context)

func isNeverEnded(string, auth.Identity) bool { return false }

func (p *process) findCoveringEndTime(_ string, issuedAt int64) time.Time {
	if endTime := p.operatorEndTime.Load(); endTime != 0 && issuedAt <= endTime {
		return time.Unix(endTime, 0)
	}
	return time.Time{}
}

// assembleRoles registers the handlers of p, and returns its loops.
func (p *process) assembleRoles(directory string) []loop {
	registry := isolation.RegistryClient{
		RPCClient: p.client, StoreAddresses: listAddresses(p.regionIndex, membership.RoleStore),
	}
	p.openLog(directory, registry.StoreAddresses)
	isolation.RegisterIndirectProbe(p.mux, isolation.RPCCaller{Client: p.client})
	rpc.Handle(p.mux, probePath, func(context.Context, struct{}) (struct{}, error) { return struct{}{}, nil })
	p.contact = &isolation.ContactMonitor{Members: p, Registry: registry, IsContinuous: p.isGateway()}
	switch p.member.Role {
	case membership.RoleStore:
		isolation.RegisterRegistry(p.mux)
		return []loop{p.log.Run}
	case membership.RoleGateway:
		return []loop{p.log.Run, p.contact.Run, p.runTracker, p.deliverEvents}
	}
	p.Manager = newManager(Options{
		Members: p, Keyring: p.fleet.keyring, PeerRegions: p.peerRegions, RPCClient: p.client, Logger: discardLogger,
		StoreAddresses: registry.StoreAddresses, FindCoveringEndTime: p.findCoveringEndTime,
		IsCutOff: func() bool {
			p.waitWhilePaused(p.ctx) // Each tick starts with this call.
			return p.contact.IsCutOff()
		},
	}, p.node)
	p.RegisterHandlers(p.mux)
	detector := isolation.NewDetector(isolation.Options{
		Members: p, StoreAddresses: registry.StoreAddresses, Registry: registry, Caller: isolation.RPCCaller{Client: p.client},
		RemoteAddresses: slices.Concat(slices.Collect(maps.Values(p.peerRegions))...),
		OnChange:        p.isMarkedIsolated.Store, Logger: discardLogger,
	})
	detector.RegisterHandlers(p.mux)
	return []loop{p.log.Run, p.contact.Run, p.Run, detector.Run}
}

func (p *process) openLog(directory string, storeAddresses []string) {
	options := replicated.Options{
		IsStore: p.member.Role == membership.RoleStore, FollowsOnDemand: p.isRelay(), Directory: directory,
		StoreAddresses: storeAddresses, PeerRegions: maps.Clone(p.peerRegions), RPCClient: p.client, Logger: discardLogger,
	}
	if options.IsStore {
		options.PeerRegions[p.member.Region] = listAddresses(p.regionIndex, membership.RoleRelay)
	} else {
		options.ListMemberAddresses = func() (addresses []string) {
			for _, member := range p.GetSnapshot().Members {
				if member.Role == membership.RoleGateway && member.ID != p.member.ID {
					addresses = append(addresses, member.NodeAddress)
				}
			}
			return addresses
		}
	}
	var err error
	if p.log, err = showlog.Open(options); err != nil {
		p.fleet.t.Fatal(err)
	}
	p.log.RegisterHandlers(p.mux)
	rpc.Handle(p.mux, origin.LoggedRecordsPath, p.log.HandleRecordLookup)
}

// pausingMembers stops a Tracker at the start of its next tick.
type pausingMembers struct{ *process }

func (m pausingMembers) GetSnapshot() *membership.Snapshot {
	m.waitWhilePaused(m.ctx)
	return m.process.GetSnapshot()
}

func (p *process) runTracker(ctx context.Context) {
	select {
	case <-p.log.Synchronized():
	case <-time.After(3 * time.Second):
	}
	probe := &webhook.RegionProbe{PeerRegions: p.peerRegions, ProbePeer: func(ctx context.Context, address string) error {
		_, err := rpc.Call[struct{}, struct{}](ctx, p.client, address, probePath, struct{}{})
		return err
	}}
	go probe.Run(ctx)
	webhook.NewTracker(webhook.TrackerOptions{
		Members: pausingMembers{p}, Log: p.log, Contact: p.contact, Regions: probe,
		IsShowEnded: func(show string, identity auth.Identity) bool {
			return !p.findCoveringEndTime(show, identity.IssuedAt).IsZero()
		},
		FindEndTime: func(string) time.Time { return time.Unix(p.operatorEndTime.Load(), 0) },

		HasRestoredGatewayDeparture: p.departureFile.HasRestoredGatewayDeparture,
	}).Run(ctx)
}

// fetchAudienceState returns the state in the answer of p to GET /v1/shows/{show}/audience.
func (p *process) fetchAudienceState() control.ShowState {
	ctx, cancel := context.WithTimeout(p.ctx, audienceTimeout)
	defer cancel()
	client := origin.DirectoryClient{
		Members: p, RPCClient: p.client, PeerRegions: p.peerRegions, IsCutOff: p.contact.IsCutOff,
		StoreAddresses: p.contact.Registry.StoreAddresses,
	}
	state, isPresumed, _ := client.FetchShowState(ctx, testShow, isNeverEnded)
	if isPresumed {
		return control.ShowStateUnknown
	}
	return state
}
