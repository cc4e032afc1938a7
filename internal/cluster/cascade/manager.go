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

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/placement"
	"github.com/liverelay/liverelay/internal/cluster/relaylink"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

// tickInterval is the period of feed maintenance, and the retransmission timeout of a watch.
const tickInterval = placement.TickInterval

// Membership is the part of *membership.List that this package uses.
type Membership = membership.Region

// Options configures a Manager.
type Options struct {
	// Members is the relay's *membership.List. The local member needs a media address.
	Members Membership
	Keyring *auth.Keyring
	// LocalAddress is the source IP address of upstream links. If unset, the kernel chooses.
	LocalAddress netip.Addr
	// PeerRegions maps each other region to the node RPC addresses of a few of its relays.
	PeerRegions map[string][]string
	// StoreAddresses are the node RPC addresses of the region's stores.
	StoreAddresses []string
	// RPCClient is required for PeerRegions and StoreAddresses.
	RPCClient *rpc.Client
	// RecordLookup is that of origin.CueTransfer. It may be nil.
	RecordLookup func(show string)
	// FollowCues is that of showlog.CueFollower. Without it, a host gets only the cues that are sent to its origin.
	FollowCues func(show string, addCues func([]cue.Cue)) (stop func())
	// CopyCue is that of showlog.Log. It is required for a CueList without IsStored.
	CopyCue func(ctx context.Context, show string, accepted cue.Cue) error
	// FanOut is the number of children per relay and show in a converged tree. It defaults to
	// DefaultFanOut, and should be the same on all relays of a region.
	FanOut int
	// MaxShowCount is the limit of HasCapacityForShow, and MaxCacheSize that of GetCacheSize. 0 is unlimited.
	MaxShowCount, MaxCacheSize int
	// IsShowEnded is that of origin.Relay. By default no show has ended.
	IsShowEnded func(show string, identity auth.Identity) bool
	// FindCoveringEndTime is that of revocation.List. By default it is zero.
	FindCoveringEndTime origin.EndTimeLookup
	// GetRegionTime is the clock of Manager.GetRegionTime. It defaults to time.Now.
	GetRegionTime func() time.Time
	// IsCutOff is that of isolation.ContactMonitor. By default it is false.
	IsCutOff func() bool
	Logger   *slog.Logger
}

// network is a Manager's I/O other than gossip. The simulation replaces it.
type network interface {
	// openSession subscribes to a parent. It does not call the subscriber itself.
	openSession(request relaylink.Request) parentSession
	// runLinks serves the sessions until ctx ends or a socket fails.
	runLinks(ctx context.Context) error
	callAnnounce(ctx context.Context, address string, request announceRequest) (struct{}, error)
	callTransit(ctx context.Context, address string, request transitRequest) (candidate, error)
}

// Manager owns a relay's feeds. It is safe for concurrent use, and only AddHost and Run block.
type Manager struct {
	options   Options
	members   Membership
	network   network
	self      origin.NodeID
	directory *origin.Directory
	regions   *peerRegions
	balancer  *placement.Balancer
	// originRelay is shared by the sources of all feeds.
	originRelay origin.Relay
	// restoreDeadline is the end of runRecordRestoration, or zero without stores.
	restoreDeadline time.Time

	// lifetime ends when Run returns. Workers may start before Run.
	lifetime    context.Context
	endLifetime context.CancelFunc
	workers     sync.WaitGroup

	openedLinkCount atomic.Uint64
	cacheSize       atomic.Int64
	isIsolated      atomic.Bool
	// isCutOff is the result of Options.IsCutOff in the latest tick.
	isCutOff atomic.Bool
	// recentCueImports has a cueImportKey for each import that may not be repeated yet.
	recentCueImports sync.Map

	mutex           sync.Mutex
	feeds           map[feedKey]*feedState
	topologyVersion uint64
	nextSweepTime   time.Time
}

// GetRegionTime returns the clock by which origins date cues, and from which players compute their ages.
func (m *Manager) GetRegionTime() time.Time { return m.options.GetRegionTime() }

func newManager(options Options, network network) *Manager {
	options.FanOut = cmp.Or(options.FanOut, DefaultFanOut)
	options.MaxShowCount = cmp.Or(options.MaxShowCount, math.MaxInt)
	options.MaxCacheSize = cmp.Or(options.MaxCacheSize, math.MaxInt)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	if options.IsShowEnded == nil {
		options.IsShowEnded = func(string, auth.Identity) bool { return false }
	}
	if options.FindCoveringEndTime == nil {
		options.FindCoveringEndTime = func(string, int64) time.Time { return time.Time{} }
	}
	if options.GetRegionTime == nil {
		options.GetRegionTime = time.Now
	}
	if options.IsCutOff == nil {
		options.IsCutOff = func() bool { return false }
	}
	self := options.Members.GetSelf()
	m := &Manager{
		options: options, members: options.Members, network: network,
		self: origin.NodeID{Region: self.Region, Relay: self.ID}, feeds: map[feedKey]*feedState{},
	}
	if len(options.StoreAddresses) > 0 {
		m.restoreDeadline = time.Now().Add(recordRestoreTimeout)
	}
	m.lifetime, m.endLifetime = context.WithCancel(context.Background())
	m.originRelay = origin.Relay{
		ID: m.self, Members: m.members, Lock: &m.mutex, IsShowEnded: options.IsShowEnded, Logger: options.Logger,
		GetRegionTime: options.GetRegionTime,
	}
	m.regions = newPeerRegions(m)
	// Messages arrive as soon as their handler is set, and the mutex holds them until m is complete.
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.directory = origin.NewDirectory(m.members, m.reportNewerRecord, m.startCueImport, options.FindCoveringEndTime)
	m.balancer = placement.NewBalancer(m.members, m)
	membership.HandleJSON(m.members, membership.KindOriginAnswer, m.handleAnswer)
	return m
}

// Run maintains the feeds until ctx ends, and then closes all subscriptions.
func (m *Manager) Run(ctx context.Context) {
	for region := range m.regions.changed {
		m.workers.Go(func() { m.regions.runAnnouncer(m.lifetime, region) })
	}
	if m.options.RPCClient != nil {
		m.workers.Go(func() { periodic.Run(ctx, lookupInterval, m.fetchUnconfirmedRecords) })
		m.workers.Go(func() { m.runRecordRestoration(ctx) })
	}
	periodic.Run(ctx, tickInterval, func() {
		m.isCutOff.Store(m.options.IsCutOff())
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

func (m *Manager) maintainFeeds() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	topologyVersion := m.members.GetSnapshot().TopologyVersion
	for _, feed := range m.feeds {
		feed.maintain(now, topologyVersion != m.topologyVersion)
	}
	m.topologyVersion = topologyVersion
	m.directory.HandOverRecords(now)
	if !now.Before(m.nextSweepTime) {
		m.nextSweepTime = now.Add(origin.RefreshInterval)
		m.directory.RemoveExpired(now)
	}
}

func (m *Manager) handleAnswer(now time.Time, answer origin.Announcement) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, transit := range [...]bool{false, true} {
		if feed := m.feeds[feedKey{answer.Show, transit}]; feed != nil {
			feed.handleAnswer(now, answer)
		}
	}
}

// reportNewerRecord tells another region of a record that supersedes the one from its origin.
func (m *Manager) reportNewerRecord(region string, record origin.Announcement) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sendRecord(region, record)
}

// sendRecord requires mutex.
func (m *Manager) sendRecord(region string, record origin.Announcement) {
	m.startWorker(func(ctx context.Context) {
		m.regions.deliverRecords(ctx, announceRequest{Region: region, Records: []origin.Announcement{record}})
	})
}

func (m *Manager) listOwnRecords() (records []origin.Announcement) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	for _, feed := range m.feeds {
		if feed.isOrigin() {
			records = append(records, feed.source.Record().MakeAnnouncement(now))
		}
	}
	return records
}

// Balancer returns the placement of this relay's viewers.
func (m *Manager) Balancer() *placement.Balancer { return m.balancer }

// FindOrigin implements placement.Feeds.
func (m *Manager) FindOrigin(show string) ids.RelayID {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if feed := m.feeds[feedKey{show: show}]; feed != nil {
		if record := feed.source.Record(); record.IsLive(time.Now()) && record.Origin.Region == m.self.Region {
			return record.Origin.Relay
		}
	}
	return 0
}

// PullAhead implements placement.Feeds.
func (m *Manager) PullAhead(show string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.getOrCreateFeed(time.Now(), feedKey{show: show})
}
