package admin

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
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

// callPeerRegion returns the first answer of the region's peers. It calls them in random order, each after a failure
// or hedgeDelay after the previous one.
func callPeerRegion[Response, Request any](
	ctx context.Context, r *Region, name, path string, request Request, hedgeDelay time.Duration,
) (response Response, err error) {
	addresses := r.PeerRegions[name]
	results := make(chan regionResult[Response], len(addresses))
	order := rand.Perm(len(addresses))
	failure := errors.New("no peer of the region answers")
	for callCount, failureCount := 0, 0; failureCount < len(addresses); {
		if callCount < len(addresses) {
			address := addresses[order[callCount]]
			callCount++
			go func() {
				response, err := rpc.Call[Request, Response](ctx, r.RPCClient, address, path, request)
				results <- regionResult[Response]{name, response, err}
			}()
		}
		select {
		case <-time.After(hedgeDelay):
		case result := <-results:
			if result.err == nil {
				return result.response, nil
			}
			failureCount++
			failure = errors.Join(failure, result.err)
		}
	}
	return response, failure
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
