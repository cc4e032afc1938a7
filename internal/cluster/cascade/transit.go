package cascade

import (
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
)

// A root that cannot reach the origin pulls through a third region, which names the relay for that.

const (
	transitPath = "/v1/cascade/transit"
	// regionCallTimeout covers TCP, TLS and the request at a round trip of 300 ms, with one retransmission.
	regionCallTimeout = 2 * time.Second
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

// findTransitParents stores in result a relay of each of the third regions that answer first.
func (m *Manager) findTransitParents(source *route.Route, result *atomic.Pointer[[]candidate]) {
	answers := make(chan candidate, len(m.options.PeerRegions))
	for region := range m.options.PeerRegions {
		if region != source.Origin.Region {
			go func() {
				if parent, err := m.fetchTransitParent(source.Show, region); err == nil {
					answers <- parent
				}
			}()
		}
	}
	ctx, cancel := context.WithTimeout(m.lifetime, regionCallTimeout)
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
func (m *Manager) updateTransitParent(show, region string, result *atomic.Pointer[[]candidate]) {
	parent, err := m.fetchTransitParent(show, region)
	previous := result.Load()
	if err != nil || previous == nil || slices.Contains(*previous, parent) {
		return
	}
	others := slices.DeleteFunc(slices.Clone(*previous), func(other candidate) bool { return other.Node.Region == region })
	result.CompareAndSwap(previous, new(append(others, parent)))
}

// fetchTransitParent asks all peers of region at once, because viewers are waiting.
func (m *Manager) fetchTransitParent(show, region string) (candidate, error) {
	ctx, cancel := context.WithTimeout(m.lifetime, regionCallTimeout)
	defer cancel()
	parent, err := rpc.CallHedged[transitRequest, candidate](
		ctx, m.options.RPCClient, m.options.PeerRegions[region], transitPath, transitRequest{show}, 0)
	parent.minSilence = transitDelay
	return parent, err
}
