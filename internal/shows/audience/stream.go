// Package audience keeps the viewer counts of all shows in the memory of a node that is asked for them.
//
// A few collectors in each region follow a stream from each of its nodes. Any other node that is asked follows their
// sums, and those of the other regions' peers, which collect in the same way. So the number of streams is linear in
// the nodes. A stream has all counts once, and then only the changes. None needs a quorum.
// journal/viewer-counts.md gives the reasons.
package audience

import (
	"context"
	"encoding/json"
	"maps"
	"math"
	"net/http"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	nodePath   = "/v1/audience/node"
	regionPath = "/v1/audience/region"
	// collectorPath is regionPath with update.Nodes.
	collectorPath = "/v1/audience/collector"
	// A stream has a message in each pushInterval, and its counts are missing after silenceTimeout. So over two streams,
	// no count is older than 2 s.
	pushInterval   = 400 * time.Millisecond
	silenceTimeout = time.Second
	// streamTimeout closes a silent stream. It is longer, because a new handshake and all counts would slow a slow node further.
	streamTimeout = 3 * time.Second
	redialDelay   = 500 * time.Millisecond
)

// Failure names a node that is missing from a result.
type Failure struct {
	Node    string `json:"node"`
	Message string `json:"message"`
	// IsReporterCutOff means that the node that has computed the result is cut off from most of its region.
	IsReporterCutOff bool `json:"is_reporter_cut_off,omitempty"`
}

// update is one message of a stream.
type update struct {
	// Name is that of the sender, because another node may have taken an address.
	Name string `json:"name,omitempty"`
	// Changes has 0 for a show that has lost its last viewer.
	Changes map[string]int `json:"changes,omitempty"`
	// Missing are the relays that a region's counts lack.
	Missing []Failure `json:"missing,omitempty"`
	// Nodes is nil if it has not changed.
	Nodes *nodeReport `json:"nodes,omitempty"`
}

func pushUpdates(ctx context.Context, stream *rpc.Stream, makeUpdate func() update) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, stream.Close)
	go func() {
		defer cancel()
		_, _ = stream.Receive(math.MaxInt64) // The follower sends nothing, so this returns when it closes the stream.
	}()
	for ctx.Err() == nil {
		message, _ := json.Marshal(makeUpdate()) // An update is always encodable.
		if stream.Send(message) != nil {
			return
		}
		periodic.Sleep(ctx, pushInterval)
	}
}

// ServeNode serves a node's own counts until ctx ends. listCounts returns a new map. It is nil on a gateway or a store,
// whose stream only shows that it is reachable.
func ServeNode(ctx context.Context, mux *http.ServeMux, name string, listCounts func() map[string]int) {
	rpc.HandleStream(mux, nodePath, func(stream *rpc.Stream) {
		var sent map[string]int
		pushUpdates(ctx, stream, func() update {
			if listCounts == nil {
				return update{Name: name}
			}
			counts := listCounts()
			changes := map[string]int{}
			for _, shows := range []map[string]int{sent, counts} {
				for show := range shows {
					if counts[show] != sent[show] {
						changes[show] = counts[show]
					}
				}
			}
			sent = counts
			return update{Name: name, Changes: changes}
		})
	})
}

// ServeRegion serves the sums of the node's region to the other nodes of all regions until ctx ends.
func (c *Collector) ServeRegion(ctx context.Context, mux *http.ServeMux) {
	for _, path := range []string{regionPath, collectorPath} {
		rpc.HandleStream(mux, path, func(stream *rpc.Stream) { c.serveFollower(ctx, stream, path == collectorPath) })
	}
}

func (c *Collector) serveFollower(ctx context.Context, stream *rpc.Stream, sendsNodes bool) {
	c.waitForSources(ctx, demandFollower)
	c.mutex.Lock()
	c.subscribers[stream] = maps.Clone(c.totals)
	c.mutex.Unlock()
	var sentNodes *nodeReport
	pushUpdates(ctx, stream, func() update {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.demandTimes[demandFollower] = time.Now()
		current := c.summarizeRegion()
		next := update{Changes: c.subscribers[stream], Missing: current.missing}
		c.subscribers[stream] = map[string]int{}
		if sendsNodes && current.nodes != sentNodes {
			next.Nodes, sentNodes = current.nodes, current.nodes
		}
		return next
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.subscribers, stream)
}
