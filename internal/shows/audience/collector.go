package audience

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	// A query waits this long for a new node of its region, or for a new collector or peer. It thus ends within a second.
	nodeStartTimeout = 500 * time.Millisecond
	peerStartTimeout = 850 * time.Millisecond
	rosterInterval   = time.Second
)

// demand is a reason to follow streams.
type demand int

const (
	// demandRegion and demandGlobal are queries. The second also needs the other regions.
	demandRegion demand = iota
	demandGlobal
	// demandFollower is a node that follows this node's sums. This node then follows all nodes itself, so that no
	// count passes more than two streams.
	demandFollower
)

// demandLifetimes holds how long each demand outlasts its latest occurrence.
var demandLifetimes = [...]time.Duration{demandRegion: 5 * time.Minute, demandGlobal: 5 * time.Minute, demandFollower: time.Minute}

var errNoAnswer = errors.New("the node has not answered yet")

// Options describes the node of a Collector.
type Options struct {
	Name, Region string
	// PeerRegions and StoreAddresses hold node RPC addresses.
	PeerRegions    map[string][]string
	StoreAddresses []string
	RPCClient      *rpc.Client
	// GetMembers and ListDepartures are those of membership.List, and ListNodes is that of registry.Client.
	GetMembers     func() []membership.Member
	ListDepartures func() []membership.Departure
	ListNodes      func(ctx context.Context, region string) ([]state.Node, error)
}

// Collector follows the counts while they are in demand. It is safe for concurrent use.
type Collector struct {
	options Options
	ctx     context.Context

	mutex       sync.Mutex
	demandTimes [len(demandLifetimes)]time.Time
	// roster is nil while nothing is in demand.
	roster  *roster
	sources map[sourceID]*source
	// totals are the sums over this region's sources, and subscribers hold the changes that each has yet to get.
	totals      map[string]int
	subscribers map[*rpc.Stream]map[string]int
	// zeroTimers has the shows whose sum is 0, and whose entry in totals is the previous sum until that timer fires.
	zeroTimers       map[string]*time.Timer
	summary          summary
	isSummaryCurrent bool
	// changed is closed and replaced when a source or the roster gets its first answer.
	changed chan struct{}
}

// sourceID has the region of a peer or collector, the name of a relay or gateway in this region, or for a store neither.
type sourceID struct{ region, name, address string }

// source is the state of one stream.
type source struct {
	stop context.CancelFunc
	// startDeadline is zero once the first attempt has a result.
	startDeadline time.Time
	// err is nil while the stream works. counts, missing and nodes are empty otherwise.
	err     error
	counts  map[string]int
	missing []Failure
	nodes   *nodeReport
}

// NewCollector returns a Collector that runs until ctx ends. It costs nothing until the first query.
func NewCollector(ctx context.Context, options Options) *Collector {
	return &Collector{
		options: options, ctx: ctx, sources: map[sourceID]*source{}, totals: map[string]int{},
		subscribers: map[*rpc.Stream]map[string]int{}, zeroTimers: map[string]*time.Timer{}, changed: make(chan struct{}),
	}
}

// hasDemand requires mutex.
func (c *Collector) hasDemand(kind demand) bool {
	return time.Since(c.demandTimes[kind]) < demandLifetimes[kind]
}

// waitForSources renews a demand, and returns once no source or roster that it needs is within its start timeout.
func (c *Collector) waitForSources(ctx context.Context, kind demand) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isNew := !c.hasDemand(kind)
	c.demandTimes[kind] = time.Now()
	if isNew || c.roster == nil || c.roster.isOutdated(c.options.GetMembers()) {
		c.updateSources()
	}
	ctx, cancel := context.WithTimeout(ctx, peerStartTimeout)
	defer cancel()
	for ctx.Err() == nil && c.roster != nil {
		deadline, changed := c.roster.startDeadline, c.changed
		for id, s := range c.sources {
			if s.startDeadline.After(deadline) && c.isAwaited(id, kind) {
				deadline = s.startDeadline
			}
		}
		if time.Until(deadline) <= 0 {
			return
		}
		c.mutex.Unlock()
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(time.Until(deadline)):
		}
		c.mutex.Lock()
	}
}

// isAwaited reports whether a demand of kind would gain from the first answer of a source. It requires mutex.
func (c *Collector) isAwaited(id sourceID, kind demand) bool {
	switch id.region {
	case "":
		return true
	case c.options.Region:
		return len(c.findBestPeer(id.region, c.roster.collectors).missing) > 0
	default:
		return kind == demandGlobal && len(c.findBestPeer(id.region, c.options.PeerRegions[id.region]).missing) > 0
	}
}

// finishStart clears a start deadline. It requires mutex.
func (c *Collector) finishStart(deadline *time.Time) {
	if !deadline.IsZero() {
		*deadline = time.Time{}
		close(c.changed)
		c.changed = make(chan struct{})
	}
}

// followRoster updates the sources until the demand ends, or another roster replaces r.
func (c *Collector) followRoster(r *roster, needsRegistry bool) {
	for isCurrent := true; isCurrent; periodic.Sleep(c.ctx, rosterInterval) {
		registered, err := []state.Node(nil), errNoAnswer
		if needsRegistry {
			ctx, cancel := context.WithTimeout(c.ctx, rosterInterval)
			registered, err = c.options.ListNodes(ctx, c.options.Region)
			cancel()
		}
		c.mutex.Lock()
		if err == nil {
			r.registered, r.hasRegistered = registered, true
		}
		switch {
		case c.roster != r:
		case c.ctx.Err() == nil && (c.hasDemand(demandRegion) || c.hasDemand(demandGlobal) || c.hasDemand(demandFollower)):
			c.updateSources()
			c.summarizeRegion() // It notes a partition also between two queries.
		default:
			c.roster = nil
			c.replaceSources(nil)
		}
		isCurrent = c.roster == r
		c.finishStart(&r.startDeadline)
		c.mutex.Unlock()
	}
}

// updateSources requires mutex.
func (c *Collector) updateSources() {
	members := c.options.GetMembers()
	var collectors []string
	if !c.hasDemand(demandFollower) {
		collectors = selectCollectors(members, c.options.Name)
	}
	isCollector := collectors == nil
	if c.roster == nil || isCollector != (c.roster.collectors == nil) {
		if c.roster = (&roster{}); isCollector {
			c.roster.startDeadline = time.Now().Add(nodeStartTimeout)
		}
		go c.followRoster(c.roster, isCollector)
	}
	if c.roster.collectors = collectors; isCollector {
		c.roster.updateNodes(members, c.options.ListDepartures(), c.options.StoreAddresses)
	}
	timeouts := map[sourceID]time.Duration{}
	for id := range c.roster.nodes {
		timeouts[id] = nodeStartTimeout
	}
	for _, address := range collectors {
		timeouts[sourceID{region: c.options.Region, address: address}] = peerStartTimeout
	}
	for region, addresses := range c.options.PeerRegions {
		for _, address := range addresses {
			if c.hasDemand(demandGlobal) {
				timeouts[sourceID{region: region, address: address}] = peerStartTimeout
			}
		}
	}
	c.replaceSources(timeouts)
}

// replaceSources takes the start timeout of each source. It requires mutex.
func (c *Collector) replaceSources(timeouts map[sourceID]time.Duration) {
	c.isSummaryCurrent = false
	for id, s := range c.sources {
		if timeouts[id] == 0 {
			s.stop()
			c.clearSource(id, s, errNoAnswer)
			delete(c.sources, id)
		}
	}
	for id, timeout := range timeouts {
		if c.sources[id] == nil {
			ctx, stop := context.WithCancel(c.ctx)
			s := &source{stop: stop, startDeadline: time.Now().Add(timeout), err: errNoAnswer, counts: map[string]int{}}
			c.sources[id] = s
			go c.followSource(ctx, id, s)
		}
	}
}

func (c *Collector) followSource(ctx context.Context, id sourceID, s *source) {
	for ; ctx.Err() == nil; periodic.Sleep(ctx, redialDelay) {
		err := c.receiveUpdates(ctx, id, s)
		c.mutex.Lock()
		c.clearSource(id, s, err)
		c.mutex.Unlock()
	}
}

func (c *Collector) receiveUpdates(ctx context.Context, id sourceID, s *source) error {
	path := regionPath
	switch id.region {
	case "":
		path = nodePath
	case c.options.Region:
		path = collectorPath
	}
	stream, err := c.options.RPCClient.OpenStream(ctx, id.address, path)
	if err != nil {
		return err
	}
	defer stream.Close()
	// After a silence, the source lacks its counts. They return with the next message, which has only the changes.
	counts, nodes, messageTime := map[string]int{}, (*nodeReport)(nil), time.Now()
	silenceTimer := time.AfterFunc(silenceTimeout, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if time.Since(messageTime) >= silenceTimeout {
			c.clearSource(id, s, fmt.Errorf("stream from %s: the peer has sent nothing for %v", id.address, silenceTimeout))
		}
	})
	defer silenceTimer.Stop()
	for {
		var received update
		message, err := stream.Receive(streamTimeout)
		if err == nil {
			err = json.Unmarshal(message, &received)
		}
		if err != nil {
			return fmt.Errorf("stream from %s: %w", id.address, err)
		}
		if id.name != "" && received.Name != id.name {
			return fmt.Errorf("node %s has the address %s now", received.Name, id.address)
		}
		c.mutex.Lock()
		messageTime, nodes = time.Now(), cmp.Or(received.Nodes, nodes)
		silenceTimer.Reset(silenceTimeout)
		for show, count := range received.Changes {
			storeCount(counts, show, count)
		}
		if ctx.Err() == nil { // replaceSources has not removed s.
			if s.err != nil {
				received.Changes = counts
			}
			for show, count := range received.Changes {
				c.setCount(id, s, show, count)
			}
			c.isSummaryCurrent = c.isSummaryCurrent && s.err == nil
			s.err, s.missing, s.nodes = nil, received.Missing, nodes
			c.finishStart(&s.startDeadline)
		}
		c.mutex.Unlock()
	}
}

// clearSource requires mutex.
func (c *Collector) clearSource(id sourceID, s *source, err error) {
	s.err, s.missing, s.nodes, c.isSummaryCurrent = err, nil, nil, false
	for show := range s.counts {
		c.setCount(id, s, show, 0)
	}
	c.finishStart(&s.startDeadline)
}

// setCount requires mutex.
func (c *Collector) setCount(id sourceID, s *source, show string, count int) {
	change := count - s.counts[show]
	if storeCount(s.counts, show, count); id.region != "" || change == 0 {
		return
	}
	sum := c.totals[show] + change
	if timer := c.zeroTimers[show]; timer != nil {
		timer.Stop()
		delete(c.zeroTimers, show)
		sum = change
	}
	if sum > 0 || s.err != nil {
		c.setTotal(show, sum)
		return
	}
	// The viewers may have moved. Within silenceTimeout, their new relay has reported them or is listed as missing.
	var timer *time.Timer
	timer = time.AfterFunc(silenceTimeout, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.zeroTimers[show] == timer {
			delete(c.zeroTimers, show)
			c.setTotal(show, 0)
		}
	})
	c.zeroTimers[show] = timer
}

// setTotal requires mutex.
func (c *Collector) setTotal(show string, total int) {
	storeCount(c.totals, show, total)
	for _, changes := range c.subscribers {
		changes[show] = total
	}
}

func storeCount(counts map[string]int, show string, count int) {
	if counts[show] = count; count == 0 {
		delete(counts, show)
	}
}
