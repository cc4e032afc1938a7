package rpc

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"
)

// provisionalResponse is a response that can say that another peer may know more.
type provisionalResponse interface{ IsProvisional() bool }

// Hedging has the timeouts of CallInOrder.
type Hedging struct {
	// Delay is the longest time between the starts of two calls.
	Delay time.Duration
	// ProvisionalTimeout, unless it is 0, is how long a provisional response waits for a better one.
	ProvisionalTimeout time.Duration
}

// CallHedged returns the first answer of a region's peers. It is CallInOrder with addresses in random order.
func CallHedged[Request, Response any](
	ctx context.Context, client *Client, addresses []string, path string, request Request, hedgeDelay time.Duration,
) (Response, error) {
	order := slices.Clone(addresses)
	rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	response, _, err := CallInOrder[Request, Response](ctx, client, order, path, request, Hedging{Delay: hedgeDelay})
	return response, err
}

// CallInOrder returns the first answer and its address. It calls each of addresses after a failure or hedging.Delay after
// the previous one. It returns a provisional response only once every call has ended without a better one, or after
// hedging.ProvisionalTimeout.
func CallInOrder[Request, Response any](
	ctx context.Context, client *Client, addresses []string, path string, request Request, hedging Hedging,
) (response Response, address string, err error) {
	type result struct {
		response Response
		address  string
		err      error
	}
	results := make(chan result, len(addresses))
	failure := errors.New("no peer of the region answers")
	var provisionalTimer <-chan time.Time
	for callCount, failureCount := 0, 0; failureCount < len(addresses); {
		var hedge <-chan time.Time
		if callCount < len(addresses) {
			hedge = time.After(hedging.Delay)
			address := addresses[callCount]
			callCount++
			go func() {
				response, err := Call[Request, Response](ctx, client, address, path, request)
				results <- result{response, address, err}
			}()
		}
		select {
		case <-hedge:
		case <-provisionalTimer:
			return response, address, nil
		case next := <-results:
			if next.err == nil {
				if candidate, ok := any(next.response).(provisionalResponse); !ok || !candidate.IsProvisional() {
					return next.response, next.address, nil
				}
				if response, address = next.response, next.address; provisionalTimer == nil && hedging.ProvisionalTimeout > 0 {
					provisionalTimer = time.After(hedging.ProvisionalTimeout)
				}
			}
			failureCount++
			failure = errors.Join(failure, next.err)
		}
	}
	if address != "" {
		return response, address, nil
	}
	return response, "", failure
}
