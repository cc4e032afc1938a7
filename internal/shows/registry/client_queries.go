package registry

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

// This file has the calls that one voter answers, without a majority.

const (
	// The time between the calls to two voters is twice the previous query's duration, within these bounds. So slow voters
	// get no more calls than fast ones.
	minHedgeDelay = 100 * time.Millisecond
	maxHedgeDelay = 400 * time.Millisecond
	// startHedgeDelay reaches all voters within succession.InputTimeout, and keeps a connection to a second one open.
	startHedgeDelay = 50 * time.Millisecond
	// nearVoterRetryInterval is how long a voter of another region stays the first.
	nearVoterRetryInterval = 10 * time.Second
	// maxInputTimeout replaces succession.InputTimeout while a voter is alive.
	maxInputTimeout = 3 * time.Second
	// clockTolerance is the error of a clockEstimate on a symmetric path.
	clockTolerance = 10 * time.Millisecond
)

// orderVoters returns the near voters and then the others, each in random order.
func orderVoters(options *ClientOptions) []string {
	order := slices.Clone(options.Voters)
	rand.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	isNear := func(address string) bool { return slices.Contains(options.NearVoters, address) }
	near := slices.DeleteFunc(slices.Clone(order), func(address string) bool { return !isNear(address) })
	return append(near, slices.DeleteFunc(order, isNear)...)
}

// FetchStates returns the state of each show.
func (c *Client) FetchStates(ctx context.Context, shows []string) ([]control.ShowState, error) {
	answer, err := c.queryVoter(ctx, localQuery{Shows: shows})
	if err == nil && len(answer.States) != len(shows) {
		return nil, fmt.Errorf("a voter has returned %d states, expected %d", len(answer.States), len(shows))
	}
	return answer.States, err
}

// FetchBackendInput returns a decision with only the Cues and the Patch of show. A publisher's start waits for it, so it
// fails after succession.InputTimeout unless a voter is known to be alive.
func (c *Client) FetchBackendInput(ctx context.Context, show string) (succession.Decision, error) {
	ctx, cancel := context.WithTimeout(ctx, maxInputTimeout)
	defer cancel()
	startTime := time.Now()
	c.mutex.Lock()
	if c.isConnected && !c.isPingUnanswered {
		c.queuePing(startTime)
	}
	c.mutex.Unlock()
	defer time.AfterFunc(succession.InputTimeout, func() {
		if !c.isVoterAlive(startTime) {
			cancel()
		}
	}).Stop()
	answer, err := c.queryVoter(ctx, localQuery{StartingShow: show})
	if err != nil {
		return succession.Decision{}, err
	}
	return succession.Decision{Show: show, Cues: answer.Cues, Patch: answer.Patch}, nil
}

// isVoterAlive reports whether the leader has spoken since startTime, or is too slow for that, or a voter redirects this client.
func (c *Client) isVoterAlive(startTime time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isConnected {
		return time.Since(c.redirectTime) < maxInputTimeout
	}
	return c.isLeaderSlow() || c.leaderTime.After(c.clock.convertTime(startTime).Add(clockTolerance))
}

// isLeaderSlow requires mutex.
func (c *Client) isLeaderSlow() bool {
	return c.isConnected && c.pingDuration > succession.InputTimeout/2
}

// ListNodes returns the nodes of region whose session is open or has expired within an hour.
func (c *Client) ListNodes(ctx context.Context, region string) ([]state.Node, error) {
	answer, err := c.queryVoter(ctx, localQuery{Region: region})
	return answer.Nodes, err
}

// queryVoter prefers a voter that has a leader. It asks the same voter first for as long as that is fast, because a call to
// any other needs a new connection.
func (c *Client) queryVoter(ctx context.Context, query localQuery) (localAnswer, error) {
	ctx, cancel := context.WithTimeout(ctx, rpc.DefaultTimeout)
	defer cancel()
	c.mutex.Lock()
	if time.Since(c.orderTime) > nearVoterRetryInterval && len(c.options.NearVoters) > 0 && !slices.Contains(c.options.NearVoters, c.voterOrder[0]) {
		c.voterOrder = orderVoters(&c.options)
	}
	order, hedging := c.voterOrder, rpc.Hedging{Delay: min(max(2*c.queryDuration, minHedgeDelay), maxHedgeDelay)}
	if query.StartingShow != "" && !c.isLeaderSlow() {
		hedging.Delay = startHedgeDelay
	}
	if !c.isConnected { // No voter with a leader may be reachable.
		hedging.ProvisionalTimeout = succession.InputTimeout / 2
	}
	c.mutex.Unlock()
	startTime := time.Now()
	answer, address, err := rpc.CallInOrder[localQuery, localAnswer](ctx, c.options.RPCClient, order, localQueryPath, query, hedging)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queryDuration = time.Since(startTime)
	if err != nil {
		c.voterOrder = orderVoters(&c.options)
	} else if address != order[0] {
		others := slices.DeleteFunc(orderVoters(&c.options), func(other string) bool { return other == address })
		c.voterOrder, c.orderTime = append([]string{address}, others...), time.Now()
	}
	return answer, err
}
