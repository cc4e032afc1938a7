package runner

import (
	"context"
	"encoding/json"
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

// fetchFeeds asks each relay for its feeds, and leaves out those that do not answer within timeout.
func (e *execution) fetchFeeds(timeout time.Duration) feedTree {
	ctx, cancel := context.WithTimeout(e.ctx, timeout)
	defer cancel()
	answers := make([]struct{ Feeds []cascade.ShowStatus }, len(e.nodes))
	var requests sync.WaitGroup
	for _, n := range e.nodes {
		if n.relay != nil && n.isUp() {
			requests.Go(func() {
				if body, err := n.process.CallAdmin(ctx, http.MethodGet, "/v1/nodes/"+n.record.Name+"/feeds", nil); err == nil {
					e.check(json.Unmarshal(body, &answers[n.index]))
				}
			})
		}
	}
	requests.Wait()
	tree := feedTree{}
	for index, answer := range answers {
		for _, status := range answer.Feeds {
			parentIndex := slices.IndexFunc(e.nodes, func(n *node) bool { return n.record.Name == status.ParentName })
			if parentIndex >= 0 && !status.IsTransit {
				tree[feedKey{record.NodeIndex(index), slices.Index(e.showNames, status.Show) + 1}] = feed{e.nodes[parentIndex], status.ChildCount}
			}
		}
	}
	return tree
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
