package admin

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

const (
	overviewPath = "/v1/admin/overview"
	// maxOverviewShowCount is the number of the shows with the most viewers that an overview lists.
	maxOverviewShowCount = 100
)

type regionList struct {
	Regions []string `json:"regions"`
}

// overview is what the status page shows of one region.
type overview struct {
	nodeList
	Down  []membership.Departure `json:"down,omitempty"`
	Shows []showSummary          `json:"shows"`
	// LiveShowCount includes the shows that Shows omits.
	LiveShowCount int    `json:"live_show_count"`
	Feeds         []feed `json:"feeds"`
}

// IsProvisional also covers the seconds until gossip tells a peer that it is cut off.
func (o overview) IsProvisional() bool {
	return len(o.Unreachable) > len(o.Nodes) || o.partialResult.IsProvisional()
}

// RegisterHandlers serves the calls of other regions on the node RPC server.
func (r *Region) RegisterHandlers(mux *http.ServeMux) {
	rpc.Handle(mux, overviewPath, func(ctx context.Context, show string) (overview, error) { return r.fetchOverview(ctx, show), nil })
}

func (r *Region) listRegions(*http.Request) (any, error) {
	return regionList{r.listRegionNames()}, nil
}

func (r *Region) getOverview(request *http.Request) (any, error) {
	name, show := request.PathValue("name"), request.URL.Query().Get("show")
	if name == r.Name {
		return r.fetchOverview(request.Context(), show), nil
	}
	if _, isKnown := r.PeerRegions[name]; !isKnown {
		return nil, rpc.NewError(http.StatusNotFound, "region %q was not found in the configuration", name)
	}
	return rpc.CallHedged[string, overview](request.Context(), r.RPCClient, r.PeerRegions[name], overviewPath, show, nodeTimeout)
}

// fetchOverview includes the feeds of show. Its two queries run concurrently, so a silent node delays it once.
func (r *Region) fetchOverview(ctx context.Context, show string) (result overview) {
	counts, liveCount := r.listRegionCounts(ctx)
	roster := r.Audience.GetRoster(ctx)
	var query sync.WaitGroup
	query.Go(func() { result.nodeList = r.fetchNodes(ctx, roster) })
	var filter feedFilter
	if len(counts) > maxOverviewShowCount {
		names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
		filter.Shows = append(names[:maxOverviewShowCount], show)
	}
	feeds, _ := r.fetchFeeds(ctx, filter)
	result.Down, result.Shows, result.Feeds = roster.Down, r.summarizeShows(feeds), append([]feed{}, feeds[show]...)
	result.LiveShowCount = liveCount
	query.Wait()
	return result
}
