package cascade

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

const (
	announcePath = "/v1/cascade/announce"
	transitPath  = "/v1/cascade/transit"
	// regionCallTimeout covers TCP, TLS and the request at a round trip of 300 ms, with one retransmission.
	regionCallTimeout = 2 * time.Second
	// detourCount is how many third regions are tried when two regions cannot reach each other.
	detourCount = 2
	// minAnnounceInterval batches the changes of an origin at which many hosts start together.
	minAnnounceInterval = 20 * time.Millisecond
)

// announceRequest carries all records of one origin to Region. A relay of another region forwards it once.
type announceRequest struct {
	Region    string                `json:"region"`
	Forwarded bool                  `json:"forwarded,omitempty"`
	Records   []origin.Announcement `json:"records"`
}

type transitRequest struct {
	Show string `json:"show"`
}

// peerRegions is a relay's control traffic with other regions.
type peerRegions struct {
	manager   *Manager
	addresses map[string][]string
	// changed has an item for each other region, and one for this region's stores.
	changed map[string]chan struct{}
}

func newPeerRegions(manager *Manager) *peerRegions {
	r := &peerRegions{manager, maps.Clone(manager.options.PeerRegions), map[string]chan struct{}{}}
	delete(r.addresses, manager.self.Region)
	for region := range r.addresses {
		r.changed[region] = make(chan struct{}, 1)
	}
	if len(manager.options.StoreAddresses) > 0 {
		r.changed[manager.self.Region] = make(chan struct{}, 1)
	}
	return r
}

// RegisterHandlers serves the calls of other nodes on the node RPC server.
func (m *Manager) RegisterHandlers(mux *http.ServeMux) {
	rpc.Handle(mux, announcePath, m.regions.handleAnnounce)
	rpc.Handle(mux, origin.ExchangePath, m.handleExchange)
	rpc.Handle(mux, origin.LookupPath, m.makeDirectoryClient().HandleLookup)
	rpc.Handle(mux, transitPath, m.regions.handleTransit)
}

func (r *peerRegions) notifyChange() {
	for _, changed := range r.changed {
		select {
		case changed <- struct{}{}:
		default:
		}
	}
}

// runAnnouncer sends this origin's records to region after every change, and periodically. Records
// merge in any order, so a slow call does not hold back the next.
func (r *peerRegions) runAnnouncer(ctx context.Context, region string) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.changed[region]:
		case <-time.After(origin.RemoteRefreshInterval):
		}
		if records := r.manager.listOwnRecords(); len(records) > 0 {
			r.manager.workers.Go(func() { r.deliverRecords(ctx, announceRequest{Region: region, Records: records}) })
			time.Sleep(minAnnounceInterval)
		}
	}
}

func (r *peerRegions) deliverRecords(ctx context.Context, request announceRequest) {
	if request.Region == r.manager.self.Region {
		r.manager.sendRecordsToStores(ctx, request.Records)
		return
	}
	err := r.callAnnounce(ctx, request.Region, request)
	if err == nil || ctx.Err() != nil {
		return
	}
	r.manager.options.Logger.Warn("region is unreachable for origin records", "region", request.Region, "error", err)
	detours := slices.DeleteFunc(slices.Collect(maps.Keys(r.addresses)), func(region string) bool {
		return region == request.Region
	})
	for _, detour := range detours[:min(len(detours), detourCount)] {
		if r.callAnnounce(ctx, detour, request) == nil {
			return
		}
	}
}

func (r *peerRegions) callAnnounce(ctx context.Context, region string, request announceRequest) error {
	_, err := callAny(ctx, r.addresses[region], request, r.manager.network.callAnnounce)
	return err
}

func (r *peerRegions) handleAnnounce(ctx context.Context, request announceRequest) (struct{}, error) {
	if region := r.manager.self.Region; request.Region != region {
		if request.Forwarded {
			return struct{}{}, fmt.Errorf("records for region %q reached region %q", request.Region, region)
		}
		request.Forwarded = true
		return struct{}{}, r.callAnnounce(ctx, request.Region, request)
	}
	for _, record := range request.Records {
		r.manager.directory.Announce(record)
	}
	return struct{}{}, nil
}

func (r *peerRegions) handleTransit(_ context.Context, request transitRequest) (candidate, error) {
	ranked := rendezvous.HashShow(request.Show).RankMembers(
		r.manager.members.GetSnapshot().Members, 1, (*membership.Member).IsServingRelay)
	if len(ranked) == 0 {
		return candidate{}, errors.New("region has no serving relay")
	}
	parent := makeCandidate(ranked[0], ranked[0].PickBackboneAddress())
	parent.Transit = true
	return parent, nil
}

// findTransitParents stores in result a relay of each of the third regions that answer first.
func (r *peerRegions) findTransitParents(record *origin.Record, result *atomic.Pointer[[]candidate]) {
	answers := make(chan candidate, len(r.addresses))
	for region := range r.addresses {
		if region != record.Origin.Region {
			go func() {
				if parent, err := r.fetchTransitParent(record.Show, region); err == nil {
					answers <- parent
				}
			}()
		}
	}
	ctx, cancel := context.WithTimeout(r.manager.lifetime, regionCallTimeout)
	defer cancel()
	for parents := []candidate{}; len(parents) < detourCount; {
		select {
		case <-ctx.Done():
			return
		case parent := <-answers:
			parents = append(parents, parent)
			result.Store(new(parents))
		}
	}
}

// updateTransitParent replaces the relay of region in result, if that region now names another one.
func (r *peerRegions) updateTransitParent(show, region string, result *atomic.Pointer[[]candidate]) {
	parent, err := r.fetchTransitParent(show, region)
	previous := result.Load()
	if err != nil || previous == nil || slices.Contains(*previous, parent) {
		return
	}
	others := slices.DeleteFunc(slices.Clone(*previous), func(other candidate) bool { return other.Node.Region == region })
	result.CompareAndSwap(previous, new(append(others, parent)))
}

func (r *peerRegions) fetchTransitParent(show, region string) (candidate, error) {
	parent, err := callAny(r.manager.lifetime, r.addresses[region], transitRequest{show}, r.manager.network.callTransit)
	parent.minSilence = transitDelay
	return parent, err
}

// callAny calls all addresses at once, and returns the first success or else all errors.
func callAny[Request, Response any](ctx context.Context, addresses []string, request Request,
	call func(context.Context, string, Request) (Response, error),
) (Response, error) {
	type result struct {
		response Response
		err      error
	}
	results := make(chan result, len(addresses))
	for _, address := range addresses {
		go func() {
			// The slower calls finish too: the fastest relay may have just started, and know no other member.
			ctx, cancel := context.WithTimeout(ctx, regionCallTimeout)
			defer cancel()
			response, err := call(ctx, address, request)
			results <- result{response, err}
		}()
	}
	failure := result{err: fmt.Errorf("none of %d addresses answered", len(addresses))}
	for range addresses {
		next := <-results
		if next.err == nil {
			return next.response, nil
		}
		failure.err = errors.Join(failure.err, next.err)
	}
	return failure.response, failure.err
}
