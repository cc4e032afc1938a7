package rpc

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"
)

// provisionalResponse is a response that can say that another peer may know more.
type provisionalResponse interface{ IsProvisional() bool }

// CallHedged returns the first answer of a region's peers. It calls addresses in random order, each after a failure or
// hedgeDelay after the previous one. It returns a provisional response only once every call has ended without a better one.
func CallHedged[Request, Response any](
	ctx context.Context, client *Client, addresses []string, path string, request Request, hedgeDelay time.Duration,
) (response Response, err error) {
	type result struct {
		response Response
		err      error
	}
	results := make(chan result, len(addresses))
	order := rand.Perm(len(addresses))
	failure := errors.New("no peer of the region answers")
	hasResponse := false
	for callCount, failureCount := 0, 0; failureCount < len(addresses); {
		var hedge <-chan time.Time
		if callCount < len(addresses) {
			hedge = time.After(hedgeDelay)
			address := addresses[order[callCount]]
			callCount++
			go func() {
				response, err := Call[Request, Response](ctx, client, address, path, request)
				results <- result{response, err}
			}()
		}
		select {
		case <-hedge:
		case next := <-results:
			if next.err == nil {
				if candidate, ok := any(next.response).(provisionalResponse); !ok || !candidate.IsProvisional() {
					return next.response, nil
				}
				response, hasResponse = next.response, true
			}
			failureCount++
			failure = errors.Join(failure, next.err)
		}
	}
	if hasResponse {
		return response, nil
	}
	return response, failure
}
