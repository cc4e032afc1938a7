package cascade

import (
	"cmp"
	"context"
	"log/slog"
	"math"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/placement"
	"github.com/liverelay/liverelay/internal/cluster/relaylink"
	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows/succession"
	"github.com/liverelay/liverelay/internal/support/netdelay"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

// tickInterval is the period of feed maintenance.
const tickInterval = placement.TickInterval

// Membership is the part of *membership.List that this package uses.
type Membership = membership.Region

// Registry is the part of *registry.Client that this package uses.
type Registry interface {
	origin.Registry
	SetDecisionHandler(func(succession.Decision))
	FetchBackendInput(ctx context.Context, show string) (succession.Decision, error)
	FetchStates(ctx context.Context, shows []string) ([]control.ShowState, error)
}

// Options configures a Manager.
type Options struct {
	// Members is the node's *membership.List. A member that is no relay only pulls shows, and feeds nobody.
	Members Membership
	Keyring *auth.Keyring
	// Routes defaults to a table that only this Manager writes.
	Routes *route.Table
	// Registry is required.
	Registry Registry
	// LocalAddress is the source IP address of upstream links. If unset, the kernel chooses.
	LocalAddress netip.Addr
	// PeerRegions maps each other region to the node RPC addresses of a few of its relays. It requires RPCClient.
	PeerRegions map[string][]string
	RPCClient   *rpc.Client
	// FanOut is the number of children per relay and show in a converged tree. It defaults to
	// DefaultFanOut, and should be the same on all relays of a region.
	FanOut int
	// MaxShowCount is the limit of HasCapacityForShow, and MaxCacheSize that of GetCacheSize. 0 is unlimited.
	MaxShowCount, MaxCacheSize int
	// FindEnd is that of origin.Relay. By default no show has ended.
	FindEnd origin.EndLookup
	// GetRegionTime is the clock of Manager.GetRegionTime. It defaults to time.Now.
	GetRegionTime func() time.Time
	// Delay, if set, extends the timeouts of parents.
	Delay  *netdelay.Meter
	Logger *slog.Logger
}

// network is a Manager's media I/O. The simulation replaces it.
type network interface {
	// openSession subscribes to a parent. It does not call the subscriber itself.
	openSession(request relaylink.Request) parentSession
	// keepLink opens the link to parent, or postpones its idle timeout.
	keepLink(parent netip.AddrPort)
	// runLinks serves the sessions until ctx ends or a socket fails.
	runLinks(ctx context.Context) error
}

// Manager owns a relay's feeds. It is safe for concurrent use, and only Run and RunLinks block.
type Manager struct {
	options Options
	members Membership
	network network
	self    route.NodeID
	zone    string
	// isLeaf means that this node forwards only the shows of its own publishers.
	isLeaf       bool
	balancer     *placement.Balancer
	suspects     suspectSet
	searchBudget *rate.Limiter
	// regionCallDurations maps each other region to the time.Duration of the latest request for a transit parent.
	regionCallDurations sync.Map
	// originRelay is shared by the sources of all feeds.
	originRelay origin.Relay

	// lifetime ends when Run returns. Workers may start before Run.
	lifetime    context.Context
	endLifetime context.CancelFunc
	workers     sync.WaitGroup

	openedLinkCount  atomic.Uint64
	pulledByteCounts [DistanceCount]atomic.Uint64
	cacheSize        atomic.Int64
	isIsolated       atomic.Bool
	cutOffShows      atomic.Pointer[availability.ShowSet]

	mutex sync.Mutex
	feeds map[feedKey]*feedState
	// heartbeatFeeds have a publisher and a subscriber at this relay. runHeartbeats runs while there are any.
	heartbeatFeeds      map[*feedState]struct{}
	isRunningHeartbeats bool
	// wasNetworkLate is the result of Options.Delay.IsLate at the latest tick.
	wasNetworkLate   bool
	isQueryingStates bool
}

// GetRegionTime returns the clock by which origins date cues, and from which players compute their ages.
func (m *Manager) GetRegionTime() time.Time { return m.options.GetRegionTime() }

// GetDelayMeter returns Options.Delay.
func (m *Manager) GetDelayMeter() *netdelay.Meter { return m.options.Delay }

func newManager(options Options, network network) *Manager {
	self := options.Members.GetSelf()
	options.FanOut = cmp.Or(options.FanOut, DefaultFanOut)
	options.MaxShowCount = cmp.Or(options.MaxShowCount, math.MaxInt)
	options.MaxCacheSize = cmp.Or(options.MaxCacheSize, math.MaxInt)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.Routes = cmp.Or(options.Routes, route.NewTable(self))
	if options.FindEnd == nil {
		options.FindEnd = func(string, int64) (succession.End, bool) { return succession.End{}, false }
	}
	if options.GetRegionTime == nil {
		options.GetRegionTime = time.Now
	}
	m := &Manager{
		options: options, members: options.Members, network: network,
		self: route.NodeID{Region: self.Region, Relay: self.ID}, zone: self.Zone,
		isLeaf: self.OriginOnly || self.Role != membership.RoleRelay,
		feeds:  map[feedKey]*feedState{}, heartbeatFeeds: map[*feedState]struct{}{},
		searchBudget: rate.NewLimiter(searchRate, searchBurst),
	}
	m.cutOffShows.Store(new(availability.ShowSet))
	m.lifetime, m.endLifetime = context.WithCancel(context.Background())
	m.originRelay = origin.Relay{
		ID: m.self, Routes: options.Routes, Registry: options.Registry, FindEnd: options.FindEnd,
		GetRegionTime: options.GetRegionTime, Logger: options.Logger,
	}
	// Messages arrive as soon as their handler is set, and the mutex holds them until m is complete.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.balancer = placement.NewBalancer(m.members, options.Routes, m)
	options.Routes.Subscribe(m.handleRouteChanges)
	options.Registry.SetDecisionHandler(m.handleDecision)
	return m
}

// Run maintains the feeds until ctx ends, and then closes all subscriptions.
func (m *Manager) Run(ctx context.Context) {
	if !m.isLeaf {
		m.workers.Go(func() { m.runOriginLinks(ctx) })
	}
	periodic.Run(ctx, tickInterval, func() {
		m.SetIsolated(m.members.GetSelf().Isolated)
		m.maintainFeeds()
		m.balancer.SmoothViewerCount()
		m.trimCaches()
	})
	m.mutex.Lock()
	m.endLifetime()
	m.mutex.Unlock()
	m.workers.Wait()
}

// RunLinks receives from the relay's parents until ctx ends or the socket fails.
func (m *Manager) RunLinks(ctx context.Context) error { return m.network.runLinks(ctx) }

// startWorker requires mutex, which orders it against the end of Run.
func (m *Manager) startWorker(work func(context.Context)) context.CancelFunc {
	ctx, cancel := context.WithCancel(m.lifetime)
	if ctx.Err() == nil {
		m.workers.Go(func() {
			defer cancel()
			work(ctx)
		})
	}
	return cancel
}

// lock takes mutex, and returns the time. After a pause of this process, any call may come before the next tick.
func (m *Manager) lock() time.Time {
	m.mutex.Lock()
	now := time.Now()
	m.originRelay.RecordTick(now)
	return now
}

func (m *Manager) maintainFeeds() {
	now := m.lock()
	defer m.mutex.Unlock()
	m.suspects.removeExpired(now)
	m.updateLateNetwork(now)
	var cutOff, stateless []*feedState
	for _, feed := range m.feeds {
		if !feed.maintain(now) {
			continue
		}
		if feed.isCutOff.Load() && !feed.transit {
			cutOff = append(cutOff, feed)
		}
		if feed.needsStateQuery(now) {
			stateless = append(stateless, feed)
		}
	}
	m.publishCutOffShows(cutOff)
	m.queryStates(stateless)
}

func (m *Manager) handleRouteChanges(shows []string) {
	now := m.lock()
	defer m.mutex.Unlock()
	for _, show := range shows {
		for _, transit := range [...]bool{false, true} {
			if feed := m.feeds[feedKey{show, transit}]; feed != nil {
				feed.source.Update(now)
			}
		}
	}
}

func (m *Manager) handleDecision(decision succession.Decision) {
	now := m.lock()
	defer m.mutex.Unlock()
	if feed := m.feeds[feedKey{show: decision.Show}]; feed != nil {
		feed.source.ApplyDecision(now, decision)
	}
}

// Balancer returns the placement of this relay's viewers.
func (m *Manager) Balancer() *placement.Balancer { return m.balancer }

// PullAhead implements placement.Feeds.
func (m *Manager) PullAhead(show string) {
	now := m.lock()
	defer m.mutex.Unlock()
	if m.hasCapacityForShow(show) {
		m.getOrCreateFeed(now, feedKey{show: show}).extendLife(now, lingerDuration)
	}
}

// CountViewers implements placement.Feeds.
func (m *Manager) CountViewers(show string) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if feed := m.feeds[feedKey{show: show}]; feed != nil {
		return feed.holderCounts[holderViewer]
	}
	return 0
}

// ListViewerCounts returns the audience of each show that has one on this relay.
func (m *Manager) ListViewerCounts() map[string]int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	counts := map[string]int{}
	for _, feed := range m.feeds {
		if count := feed.countAudience(); count > 0 {
			counts[feed.show] = count
		}
	}
	return counts
}
