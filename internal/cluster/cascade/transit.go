package cascade

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/support/netdelay"
)

// A root that cannot reach the origin pulls through a third region, which names the relay for that.

const (
	transitPath = "/v1/cascade/transit"
	// regionCallTimeout covers TCP, TLS and the request at a round trip of 300 ms, with one retransmission.
	regionCallTimeout = 2 * time.Second
	// regionHedgeDelay covers a call on an open connection to any region.
	regionHedgeDelay = 400 * time.Millisecond
	// detourCount is how many third regions are tried when two regions cannot reach each other.
	detourCount = 2
)

type transitRequest struct {
	Show string `json:"show"`
}

// RegisterHandlers serves the calls of other nodes on the node RPC server.
func (m *Manager) RegisterHandlers(mux *http.ServeMux) { rpc.Handle(mux, transitPath, m.handleTransit) }

func (m *Manager) handleTransit(_ context.Context, request transitRequest) (candidate, error) {
	ranked := rendezvous.HashShow(request.Show).RankMembers(m.members.GetSnapshot().Members, 1, (*membership.Member).IsServingRelay)
	if len(ranked) == 0 {
		return candidate{}, errors.New("region has no serving relay")
	}
	parent := makeCandidate(ranked[0], ranked[0].PickBackboneAddress())
	parent.Transit = true
	return parent, nil
}

// orderThirdRegions returns the regions by the duration of their latest call. Those without one are first.
func (m *Manager) orderThirdRegions(originRegion string) (regions []string) {
	durations := map[string]time.Duration{}
	for region := range m.options.PeerRegions {
		if value, _ := m.regionCallDurations.LoadOrStore(region, time.Duration(0)); region != originRegion {
			regions, durations[region] = append(regions, region), value.(time.Duration)
		}
	}
	slices.SortFunc(regions, func(a, b string) int { return cmp.Compare(durations[a], durations[b]) })
	return regions
}

// findTransitParents stores in result a relay of each of detourCount third regions. It asks a further region only if one
// fails or is slow, because all roots of a silent origin's shows ask at once.
func (m *Manager) findTransitParents(source *route.Route, result *atomic.Pointer[[]candidate]) {
	regions := m.orderThirdRegions(source.Origin.Region)
	answers := make(chan *candidate, len(regions))
	callNextRegion := func() {
		if len(regions) == 0 {
			return
		}
		go func(region string) {
			if parent, err := m.fetchTransitParent(source.Show, region); err == nil {
				answers <- &parent
			} else {
				answers <- nil
			}
		}(regions[0])
		regions = regions[1:]
	}
	for range detourCount {
		callNextRegion()
	}
	ctx, cancel := m.options.Delay.WithTimeout(m.lifetime, regionCallTimeout, netdelay.DatagramRoundTrips)
	defer cancel()
	for parents := []candidate{}; len(parents) < detourCount; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(m.options.Delay.Extend(time.Now(), regionHedgeDelay, netdelay.DatagramRoundTrips)):
			callNextRegion()
		case parent := <-answers:
			if parent == nil {
				callNextRegion()
				continue
			}
			parents = append(parents, *parent)
			result.Store(new(parents))
		}
	}
}

// updateTransitParent replaces the relay of region in result, if that region now names another one.
func (m *Manager) updateTransitParent(show, region string, result *atomic.Pointer[[]candidate]) {
	parent, err := m.fetchTransitParent(show, region)
	previous := result.Load()
	if err != nil || previous == nil || slices.Contains(*previous, parent) {
		return
	}
	others := slices.DeleteFunc(slices.Clone(*previous), func(other candidate) bool { return other.Node.Region == region })
	result.CompareAndSwap(previous, new(append(others, parent)))
}

// fetchTransitParent asks all peers of region at once unless the network is late, because viewers are waiting.
func (m *Manager) fetchTransitParent(show, region string) (candidate, error) {
	ctx, cancel := m.options.Delay.WithTimeout(m.lifetime, regionCallTimeout, netdelay.DatagramRoundTrips)
	defer cancel()
	startTime := time.Now()
	parent, err := rpc.CallHedged[transitRequest, candidate](ctx, m.options.RPCClient, m.options.PeerRegions[region],
		transitPath, transitRequest{show}, m.options.Delay.Extend(startTime, 0, netdelay.DatagramRoundTrips))
	duration := time.Since(startTime)
	if err != nil {
		duration = regionCallTimeout
	}
	m.regionCallDurations.Store(region, duration)
	parent.minSilence = transitDelay
	return parent, err
}
