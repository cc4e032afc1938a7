package admin

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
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

// callPeerRegion tries the peers of the region name in random order.
func callPeerRegion[Response, Request any](
	ctx context.Context, r *Region, name, path string, request Request,
) (response Response, err error) {
	addresses := r.PeerRegions[name]
	failure := errors.New("no peer of the region answers")
	for _, index := range rand.Perm(len(addresses)) {
		response, err = rpc.Call[Request, Response](ctx, r.RPCClient, addresses[index], path, request)
		if err == nil {
			return response, nil
		}
		failure = errors.Join(failure, err)
	}
	return response, failure
}

// callAllRegions concurrently runs handle for this region, and calls path in each other.
func callAllRegions[Response, Request any](ctx context.Context, r *Region, path string, request Request,
	handle func(context.Context, Request) (Response, error),
) []regionResult[Response] {
	ctx, cancel := context.WithTimeout(ctx, rpc.DefaultTimeout)
	defer cancel()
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
				result.response, result.err = callPeerRegion[Response](ctx, r, name, path, request)
			}
		})
	}
	calls.Wait()
	return results
}
