package runner

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/loadtest/record"
)

// feedKey is one show on one relay.
type feedKey struct {
	relay record.NodeIndex
	show  int
}

type feed struct {
	parent     *node
	childCount int
}

// feedTree holds the feeds that have a parent.
type feedTree map[feedKey]feed

// fetchOwnFeeds asks this host's relays for their feeds. It leaves out those that do not answer within timeout.
func (e *execution) fetchOwnFeeds(timeout time.Duration) feedTree {
	ctx, cancel := context.WithTimeout(e.ctx, timeout)
	defer cancel()
	query := feedQuery{tree: feedTree{}}
	for _, n := range e.listOwnNodes() {
		query.requests.Go(func() {
			feeds := e.fetchRelayFeeds(ctx, n)
			query.mutex.Lock()
			defer query.mutex.Unlock()
			maps.Copy(query.tree, feeds)
		})
	}
	query.requests.Wait()
	return query.tree
}

// fetchFeeds returns the feeds that this host's viewers watch and those of show 1 on its relays, with their ancestors
// on any host. On one machine it returns all. It leaves out the relays that do not answer within timeout.
func (e *execution) fetchFeeds(timeout time.Duration) feedTree {
	if e.HostPlan == nil {
		return e.fetchOwnFeeds(timeout)
	}
	ctx, cancel := context.WithTimeout(e.ctx, timeout)
	defer cancel()
	query := feedQuery{tree: feedTree{}}
	for _, n := range e.nodes {
		query.fetchers = append(query.fetchers, sync.OnceValue(func() feedTree { return e.fetchRelayFeeds(ctx, n) }))
	}
	for _, relay := range slices.Concat(e.service.Relays...) {
		shows := relay.ListWatchedShows()
		if relay.Host == e.result.HostIndex {
			shows = append(shows, 1)
		}
		for _, show := range shows {
			query.requests.Go(func() { query.addChain(feedKey{relay.Index, show}) })
		}
	}
	query.requests.Wait()
	return query.tree
}

// feedQuery is the state of one call of fetchFeeds.
type feedQuery struct {
	// fetchers is indexed by node. Each asks its relay at most once.
	fetchers []func() feedTree
	requests sync.WaitGroup
	mutex    sync.Mutex
	tree     feedTree
}

// addChain adds the feed and those above it, up to the first that the tree has.
func (q *feedQuery) addChain(key feedKey) {
	current, exists := q.fetchers[key.relay]()[key]
	if !exists {
		return
	}
	q.mutex.Lock()
	_, isKnown := q.tree[key]
	q.tree[key] = current
	q.mutex.Unlock()
	if !isKnown && !current.parent.record.Ingest {
		q.addChain(feedKey{current.parent.index, key.show})
	}
}

func (e *execution) fetchRelayFeeds(ctx context.Context, relay *node) feedTree {
	if relay.relay == nil || !relay.isUp() {
		return nil
	}
	body, err := relay.process.CallAdmin(ctx, http.MethodGet, "/v1/nodes/"+relay.record.Name+"/feeds", nil)
	if err != nil {
		return nil
	}
	var answer struct{ Feeds []cascade.ShowStatus }
	e.check(json.Unmarshal(body, &answer))
	feeds := feedTree{}
	for _, status := range answer.Feeds {
		if parent := e.nodesByName[status.ParentName]; parent != nil && !status.IsTransit {
			feeds[feedKey{relay.index, e.showRanks[status.Show]}] = feed{parent, status.ChildCount}
		}
	}
	return feeds
}

// findOrigin returns the node at the top of the feed's chain of parents, or nil if it has no parent or
// the chain is a cycle.
func (t feedTree) findOrigin(key feedKey) (origin *node) {
	for range len(t) + 1 {
		if t[key].parent == nil {
			return origin
		}
		origin = t[key].parent
		key.relay = origin.index
	}
	return nil
}

// hasAncestor reports whether the feed's frames pass through ancestor. Answers from different moments
// can form a cycle, so the walk is bounded.
func (t feedTree) hasAncestor(key feedKey, ancestor *node) bool {
	for range t {
		parent := t[key].parent
		if parent == nil || parent == ancestor {
			return parent != nil
		}
		key.relay = parent.index
	}
	return false
}
