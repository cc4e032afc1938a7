package route

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rendezvous"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/support/netdelay"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	// hubCount relays link to the region's first, and share the other members: 24 each in a region of 400.
	hubCount = 16
	// A member tries up to maxHigherCandidates relays above it. If none answers, it tries lowerCandidateCount below it.
	maxHigherCandidates = 2 * hubCount
	lowerCandidateCount = 3
	// rankingKey gives the one order of a region's relays. Links lead from lower ranks to higher ones.
	rankingKey rendezvous.ShowHash = 0

	updateInterval = 100 * time.Millisecond
	sweepInterval  = time.Minute
)

// Options configures an Exchange.
type Options struct {
	Members   membership.Region
	RPCClient *rpc.Client
	// PeerRegions maps each other region to the node RPC addresses of a few of its relays.
	PeerRegions map[string][]string
	Logger      *slog.Logger
}

// Exchange keeps a Table current.
type Exchange struct {
	table   *Table
	options Options
	delay   *netdelay.Meter
	// lifetime ends when Run returns.
	lifetime      context.Context
	endLifetime   context.CancelFunc
	sentByteCount atomic.Uint64
	// workSemaphore has an item during runExclusively.
	workSemaphore chan struct{}

	mutex  sync.Mutex
	local  *follower
	remote map[string]*follower
	// candidates are those of local at topologyVersion. The first higherCount rank above this node.
	candidates      []string
	higherCount     int
	topologyVersion uint64
}

// NewExchange returns an Exchange without links. Call RegisterHandlers and Run next.
func NewExchange(table *Table, options Options) *Exchange {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	e := &Exchange{table: table, options: options, remote: map[string]*follower{}, workSemaphore: make(chan struct{}, 1)}
	e.delay = options.RPCClient.GetDelayMeter()
	e.lifetime, e.endLifetime = context.WithCancel(context.Background())
	e.local = newFollower(e, failoverDelay, localLinkTimeout)
	for region := range options.PeerRegions {
		e.remote[region] = newFollower(e, remoteFailoverDelay, remoteLinkTimeout)
	}
	return e
}

// RegisterHandlers accepts the links of other nodes on the node RPC server.
func (e *Exchange) RegisterHandlers(mux *http.ServeMux) {
	rpc.HandleStream(mux, streamPath, func(stream *rpc.Stream) {
		_ = e.runLink(e.lifetime, stream, servedLinkTimeout, func(attemptState) {}) // The follower logs the failure.
	})
}

// Run maintains this node's links and heartbeats until ctx ends.
func (e *Exchange) Run(ctx context.Context) {
	defer e.endLifetime()
	go periodic.Run(ctx, HeartbeatInterval, func() { e.table.recordHeartbeat(time.Now(), e.delay.GetDelay(time.Now())) })
	go periodic.Run(ctx, sweepInterval, func() { e.table.removeExpired(time.Now()) })
	periodic.Run(ctx, updateInterval, func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.updateFollowers(time.Now())
	})
}

// GetSentByteCount returns the size of all messages that this node has sent.
func (e *Exchange) GetSentByteCount() uint64 { return e.sentByteCount.Load() }

// CountUnlinkedRegions returns how many regions this node should have a link to, and has none. Its own counts too.
func (e *Exchange) CountUnlinkedRegions() (count int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, follower := range e.remote {
		if len(follower.attempts) > 0 && !follower.isLinked() {
			count++
		}
	}
	if len(e.candidates) > 0 && !e.local.isLinked() {
		count++
	}
	return count
}

// updateFollowers requires mutex. A node that reaches no higher rank links to the other regions.
func (e *Exchange) updateFollowers(now time.Time) {
	if e.lifetime.Err() != nil {
		return
	}
	if snapshot := e.options.Members.GetSnapshot(); snapshot.TopologyVersion != e.topologyVersion {
		self := e.options.Members.GetSelf()
		e.topologyVersion = snapshot.TopologyVersion
		e.candidates, e.higherCount = listCandidates(&self, snapshot.Members)
	}
	isRoot := e.local.update(now, e.candidates, e.higherCount) >= e.higherCount
	for region, follower := range e.remote {
		if isRoot {
			follower.update(now, e.options.PeerRegions[region], len(e.options.PeerRegions[region]))
		} else {
			follower.update(now, nil, 0)
		}
	}
}

// listCandidates returns the addresses that self may follow, in order of preference. A change of membership changes the
// first only for the followers of that member, or of one that enters or leaves the hubs.
func listCandidates(self *membership.Member, members []membership.Member) (addresses []string, higherCount int) {
	ranked := rankingKey.RankMembers(members, rendezvous.AllRanks, func(member *membership.Member) bool {
		return member.IsActiveRelay() && member.ID != self.ID
	})
	rank := len(ranked)
	if self.IsActiveRelay() {
		rank = rankingKey.FindRank(ranked, self.ID)
	}
	if rank == 0 {
		return nil, 0
	}
	higherCount = min(rank, maxHigherCandidates)
	// Each whole group of hubCount relays shares its followers.
	ownKey := rendezvous.HashShow(self.Name)
	for group := range slices.Chunk(ranked[:higherCount/hubCount*hubCount], hubCount) {
		slices.SortFunc(group, func(a, b *membership.Member) int {
			return cmp.Compare(ownKey.Score(b.ID), ownKey.Score(a.ID))
		})
	}
	for _, member := range slices.Concat(ranked[:higherCount], ranked[rank:min(len(ranked), rank+lowerCandidateCount)]) {
		addresses = append(addresses, member.NodeAddress)
	}
	return addresses, higherCount
}
