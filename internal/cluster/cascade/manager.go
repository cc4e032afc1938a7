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
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/native/control"
)

// tickInterval is the period of feed maintenance, and the retransmission timeout of a first watch.
const tickInterval = 100 * time.Millisecond

// Options configures a Manager.
type Options struct {
	// Members is the relay's *membership.List. The local member needs a media address.
	Members Membership
	Keyring *auth.Keyring
	// LocalAddress is the source IP address of upstream links. If unset, the kernel chooses.
	LocalAddress netip.Addr
	// PeerRegions maps each other region to the node RPC addresses of a few of its relays.
	PeerRegions map[string][]string
	// RPCClient is required if there are PeerRegions.
	RPCClient *rpc.Client
	// FanOut is the number of children per relay and show in a converged tree. It defaults to
	// DefaultFanOut, and should be the same on all relays of a region.
	FanOut int
	// MaxShowCount is the limit of HasRoomForShow, and MaxCacheSize that of GetCacheSize. 0 is unlimited.
	MaxShowCount, MaxCacheSize int
	Logger                     *slog.Logger
}

// network is a Manager's I/O other than gossip. The simulation replaces it.
type network interface {
	openSession(now time.Time, config sessionConfig) parentSession
	// driveUpstream runs u until ctx ends, and then closes its links.
	driveUpstream(ctx context.Context, u *upstream) error
	callAnnounce(ctx context.Context, address string, request announceRequest) (struct{}, error)
	callTransit(ctx context.Context, address string, request transitRequest) (candidate, error)
}

// Manager owns a relay's feeds. It is safe for concurrent use, and only Publish and Run block.
type Manager struct {
	options   Options
	members   Membership
	network   network
	self      nodeID
	directory *directory
	regions   *peerRegions
	placer    *Placer

	// lifetime ends when Run returns. Workers may start before Run.
	lifetime    context.Context
	endLifetime context.CancelFunc
	workers     sync.WaitGroup

	openedLinkCount atomic.Uint64
	cacheSize       atomic.Int64
	isIsolated      atomic.Bool

	mutex       sync.Mutex
	feeds       map[feedKey]*feedState
	viewerCount int
	// smoothedViewerCount lags viewerCount by about a second, as the gossiped counts of other relays do.
	smoothedViewerCount float64
	topologyVersion     uint64
	nextSweepTime       time.Time
}

func newManager(options Options, network network) *Manager {
	options.FanOut = cmp.Or(options.FanOut, DefaultFanOut)
	options.MaxShowCount, options.MaxCacheSize = cmp.Or(options.MaxShowCount, math.MaxInt), cmp.Or(options.MaxCacheSize, math.MaxInt)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	self := options.Members.GetSelf()
	m := &Manager{
		options: options, members: options.Members, network: network, self: nodeID{self.Region, self.ID},
		directory: newDirectory(options.Members), placer: newPlacer(options.Members), feeds: map[feedKey]*feedState{},
	}
	m.lifetime, m.endLifetime = context.WithCancel(context.Background())
	m.regions = newPeerRegions(m)
	handleMessages(m.members, membership.KindOriginAnswer, m.handleAnswer)
	handleMessages(m.members, membership.KindLargeShow, m.handleLargeShow)
	return m
}

// Run maintains the feeds until ctx ends, and then closes all upstream links.
func (m *Manager) Run(ctx context.Context) {
	for region := range m.regions.addresses {
		m.workers.Go(func() { m.regions.runAnnouncer(m.lifetime, region) })
	}
	for ticks := time.Tick(tickInterval); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-ticks:
			m.SetIsolated(m.members.GetSelf().Isolated)
			m.maintainFeeds()
			m.trimCaches()
		}
	}
	m.mutex.Lock()
	m.endLifetime()
	m.mutex.Unlock()
	m.workers.Wait()
}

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
	now, topologyVersion := time.Now(), m.members.GetSnapshot().TopologyVersion
	for _, feed := range m.feeds {
		m.maintainFeed(now, feed, topologyVersion != m.topologyVersion)
	}
	m.topologyVersion = topologyVersion
	m.smoothedViewerCount += smoothingGain * (float64(m.viewerCount) - m.smoothedViewerCount)
	if !now.Before(m.nextSweepTime) {
		m.nextSweepTime = now.Add(refreshInterval)
		m.directory.removeExpired(now)
	}
}

func (m *Manager) handleAnswer(now time.Time, received announcement) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, transit := range [...]bool{false, true} {
		if feed := m.feeds[feedKey{received.Show, transit}]; feed != nil {
			m.applyAnnouncement(now, feed, received)
			if !feed.isAnswered {
				feed.isAnswered, feed.nextRefreshTime = true, now.Add(refreshInterval)
				close(feed.answered)
			}
		}
	}
}

func (m *Manager) listOwnRecords() (records []announcement) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	for _, feed := range m.feeds {
		if m.isOriginOf(feed) {
			records = append(records, feed.record.makeAnnouncement(now))
		}
	}
	return records
}

// Acquire returns the feed of show for one viewer, and pulls the show if necessary. The show need not
// have a host yet.
func (m *Manager) Acquire(show string) *Feed {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	feed := m.getOrCreateFeed(time.Now(), feedKey{show: show})
	feed.demand.joinCount++
	m.viewerCount++
	return m.holdFeed(feed, &feed.viewerCount)
}

// PlaceViewer decides whether a joining viewer should go to another relay. It creates no state, so it
// may run before authentication. If no other relay has room, it does not redirect.
func (m *Manager) PlaceViewer(show string, seed uint64) (target control.Relay, redirect bool) {
	request := m.makePlacement(show, seed)
	if member := request.pickRedirect(); member != nil {
		return describeRelay(member), true
	}
	return control.Relay{}, false
}

// PickAlternates returns up to count other relays with room, in an order that depends on seed.
func (m *Manager) PickAlternates(show string, seed uint64, count int) []control.Relay {
	request := m.makePlacement(show, seed)
	relays := make([]control.Relay, 0, count)
	for _, member := range request.pickRelays(count) {
		relays = append(relays, describeRelay(member))
	}
	return relays
}

func (m *Manager) makePlacement(show string, seed uint64) placement {
	now := time.Now()
	request := m.placer.makePlacement(now, show, seed)
	request.self = m.self.Relay
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if feed := m.feeds[feedKey{show: show}]; feed != nil && feed.record.isLive(now) && feed.record.Origin.Region == m.self.Region {
		request.origin = feed.record.Origin.Relay
	}
	request.viewerCount, request.earlierViewerCount = m.viewerCount, int(m.smoothedViewerCount)
	return request
}

func describeRelay(member *membership.Member) control.Relay {
	return control.Relay{ID: member.ID, Addresses: member.MediaAddresses}
}
