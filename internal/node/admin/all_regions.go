package admin

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

const (
	// allRegionsTimeout lets a backend's call finish within a second although a region is silent.
	allRegionsTimeout = 850 * time.Millisecond
	// peerHedgeDelay is the time after which a call also goes to a region's next peer.
	peerHedgeDelay = 200 * time.Millisecond
)

type regionResult[Response any] struct {
	name     string
	response Response
	err      error
}

// listRegionNames starts with this node's region.
func (r *Region) listRegionNames() []string {
	return append([]string{r.Name}, slices.Sorted(maps.Keys(r.PeerRegions))...)
}

// callPeerRegion returns the first answer of the region's peers.
func callPeerRegion[Response, Request any](
	ctx context.Context, r *Region, name, path string, request Request, hedgeDelay time.Duration,
) (Response, error) {
	return rpc.CallHedged[Request, Response](ctx, r.RPCClient, r.PeerRegions[name], path, request, hedgeDelay)
}

// callAllRegions concurrently runs handle for this region, and calls path in each other.
func callAllRegions[Response, Request any](ctx context.Context, r *Region, path string, request Request,
	handle func(context.Context, Request) (Response, error),
) []regionResult[Response] {
	names := r.listRegionNames()
	results := make([]regionResult[Response], len(names))
	var calls sync.WaitGroup
	for index, name := range names {
		result := &results[index]
		result.name = name
		calls.Go(func() {
			if name == r.Name {
				result.response, result.err = handle(ctx, request)
			} else {
				result.response, result.err = callPeerRegion[Response](ctx, r, name, path, request, peerHedgeDelay)
			}
		})
	}
	calls.Wait()
	return results
}
