package cascade

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/relaylink"
	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/cluster/rpc/rpctest"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/shows/registry/registrytest"
	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/shows/succession"
	"github.com/liverelay/liverelay/internal/support/netdelay"
	"github.com/liverelay/liverelay/internal/support/periodic"
	"github.com/liverelay/liverelay/internal/transport"
)

// This file runs real Managers, route tables, load tables and a registry in virtual time. It models the rest: datagram delay,
// media sessions, and the moment at which each node learns of a failure.

const (
	simulatedLocalDelay        = 250 * time.Microsecond
	simulatedBackboneDelay     = 75 * time.Millisecond
	simulatedKeepaliveInterval = 50 * time.Millisecond
	simulatedCapacity          = 6000
	stutterPeriod              = 600 * time.Millisecond
	// startDuration covers the first links and the election, and ends between two ticks.
	startDuration      = 3*time.Second + time.Millisecond
	simulatedPeerCount = 3
)

type fleet struct {
	t        *testing.T
	ctx      context.Context
	workers  sync.WaitGroup
	keyring  *auth.Keyring
	fanOut   int
	regions  [][]*node
	network  rpctest.Network
	registry *registrytest.Registry
	// maxCacheSize applies to the nodes that start later.
	maxCacheSize int
	// isSmallShowVariant makes checkTree allow DefaultFanOut children.
	isSmallShowVariant bool
	// nodesByAddress maps a media address, as a string, to the latest *node there.
	nodesByAddress sync.Map
	// isBlocked, if set, cuts the traffic between two nodes.
	isBlocked atomic.Pointer[func(a, b *node) bool]
	// isBackboneMediaCut cuts only the subscriptions between regions.
	isBackboneMediaCut atomic.Bool
	// isCongested, if set, makes a parent suspend the video of a child, or end its subscription if that is redundant.
	isCongested atomic.Pointer[func(parent, child *node, demand relaylink.Demand) bool]
	// isStuttering, if set, makes a parent send to a child only in the first simulatedKeepaliveInterval of each
	// stutterPeriod.
	isStuttering atomic.Pointer[func(parent, child *node) bool]
	// endTime, if not 0, ends every show for the tokens issued up to then.
	endTime    atomic.Int64
	tokenCount atomic.Uint64
	// offerTimes holds each result of NewOfferTime, in Unix microseconds.
	offerTimes sync.Map

	mutex sync.Mutex
	// sessions holds each upstream's admitted sessions.
	sessions map[*upstream][]*simulatedSession
}

type node struct {
	delay netdelay.Meter
	*Manager
	fleet    *fleet
	member   membership.Member
	ctx      context.Context
	kill     context.CancelFunc
	snapshot atomic.Pointer[membership.Snapshot]
	routes   *route.Table
	handlers [256]func([]byte)
	// keptLinks has the arguments of keepLink as its keys.
	keptLinks sync.Map

	isMarkedIsolated, isDraining    atomic.Bool
	sentMessageCount, sentByteCount atomic.Int64
	// hostDelay is the time.Duration from capture to this node, and videoDelay that from this node to its children.
	hostDelay, videoDelay atomic.Int64

	loadMutex    sync.Mutex
	loads        *membership.LoadTable
	loadsChanged bool
}

// runFleet calls test with regions of the given sizes, in virtual time. Their relays are in each of zones in turn.
func runFleet(t *testing.T, fanOut int, regionSizes []int, test func(t *testing.T, f *fleet), zones ...string) {
	t.Helper()
	keyring := authtest.New(t).Keyring
	runFleetWithKeyring(t, func() *auth.Keyring { return keyring }, fanOut, regionSizes, test, zones...)
}

// runFleetWithKeyring calls loadKeyring in virtual time.
func runFleetWithKeyring(
	t *testing.T, loadKeyring func() *auth.Keyring, fanOut int, regionSizes []int, test func(t *testing.T, f *fleet), zones ...string,
) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		f := &fleet{t: t, ctx: ctx, keyring: loadKeyring(), fanOut: fanOut, sessions: map[*upstream][]*simulatedSession{}}
		f.startNetwork()
		f.regions = make([][]*node, len(regionSizes))
		for regionIndex, size := range regionSizes {
			members := makeMembers(regionIndex, size)
			for index := range min(len(zones), 1) * size {
				members[index].Zone = zones[index%len(zones)]
			}
			snapshot := membership.NewSnapshot(slices.Clone(members), 1)
			for _, member := range members {
				f.regions[regionIndex] = append(f.regions[regionIndex], f.startNode(member, snapshot))
			}
		}
		defer func() {
			cancel()
			f.workers.Wait()
			time.Sleep(time.Minute) // Messages in flight arrive.
		}()
		time.Sleep(startDuration)
		test(t, f)
	})
}

// runLargeFleet is runFleet after keepShowLarge.
func runLargeFleet(t *testing.T, fanOut int, regionSizes []int, test func(t *testing.T, f *fleet)) {
	t.Helper()
	runFleet(t, fanOut, regionSizes, func(t *testing.T, f *fleet) {
		f.keepShowLarge()
		test(t, f)
	})
}

// runLargeAndSmallFleet is runLargeFleet, and then runs test with the tree of a small show and DefaultFanOut.
func runLargeAndSmallFleet(t *testing.T, fanOut int, regionSizes []int, test func(t *testing.T, f *fleet)) {
	t.Helper()
	runLargeFleet(t, fanOut, regionSizes, test)
	runFleet(t, DefaultFanOut, regionSizes, func(t *testing.T, f *fleet) {
		t.Log("small show")
		f.isSmallShowVariant = true
		test(t, f)
	})
}

// keepShowLarge makes testShow large in every region, whatever its audience. It returns once no relay has a feed.
func (f *fleet) keepShowLarge() {
	notice := membership.EncodeJSON(map[string]string{"show": testShow})
	go periodic.Run(f.ctx, time.Second, func() {
		for _, n := range f.nodesByAddress.Range {
			n.(*node).handlers[membership.KindLargeShow](notice)
		}
	})
	time.Sleep(lingerDuration + 2*time.Second)
}

// startNetwork connects the nodes to each other and to the registry, which only the death of a node separates from it.
func (f *fleet) startNetwork() {
	f.network.IsCut = func(from, to string) bool {
		first, second := f.findNode(from), f.findNode(to)
		return first != nil && second != nil && !first.canReach(second)
	}
	f.network.GetDelay = func(from, to string) time.Duration {
		if first, second := f.findNode(from), f.findNode(to); first != nil && second != nil && first.member.Region != second.member.Region {
			return simulatedBackboneDelay
		}
		return simulatedLocalDelay
	}
	f.registry = registrytest.Start(f.ctx, &f.network, []string{"voter:1"})
}

func makeMembers(regionIndex, count int) []membership.Member {
	members := make([]membership.Member, count)
	for index := range members {
		name := fmt.Sprintf("relay-%d-%d", regionIndex, index)
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(regionIndex)}), uint16(1+index))
		members[index] = membership.Member{
			Name: name, ID: ids.DeriveRelayID(name), Role: membership.RoleRelay, Region: fmt.Sprint("region-", regionIndex),
			MediaAddresses: []netip.AddrPort{address}, NodeAddress: address.String(), Capacity: simulatedCapacity,
			Load: membership.Load{PublisherCapacity: simulatedCapacity},
		}
	}
	return members
}

func (f *fleet) startNode(member membership.Member, snapshot *membership.Snapshot) *node {
	n := &node{fleet: f, member: member, loads: membership.NewLoadTable(member.ID)}
	n.ctx, n.kill = context.WithCancel(f.ctx)
	n.snapshot.Store(snapshot)
	for index := range snapshot.Members {
		n.loads.AddMember(snapshot.Members[index].ID)
	}
	peers := map[string][]string{}
	for regionIndex := range f.regions {
		for _, peer := range makeMembers(regionIndex, simulatedPeerCount) {
			peers[peer.Region] = append(peers[peer.Region], peer.NodeAddress)
		}
	}
	delete(peers, member.Region)
	endpoint, logger := f.network.AddNode(n.ctx, member.NodeAddress), slog.New(slog.DiscardHandler)
	endpoint.Client.SetDelayMeter(&n.delay)
	n.routes = route.NewTable(member)
	exchange := route.NewExchange(n.routes, route.Options{Members: n, RPCClient: endpoint.Client, PeerRegions: peers, Logger: logger})
	n.Manager = newManager(Options{
		Members: n, Keyring: f.keyring, Routes: n.routes, PeerRegions: peers, RPCClient: endpoint.Client, FanOut: f.fanOut, Logger: logger,
		MaxCacheSize: f.maxCacheSize, Delay: &n.delay,
		Registry: f.registry.StartClient(n.ctx, endpoint.Client, state.Node{Name: member.Name, Region: member.Region}),
		FindEnd: func(_ string, issuedAt int64) (succession.End, bool) {
			return succession.End{}, f.endTime.Load() != 0 && issuedAt <= f.endTime.Load()
		},
	}, n)
	exchange.RegisterHandlers(endpoint.Mux)
	n.RegisterHandlers(endpoint.Mux)
	f.nodesByAddress.Store(member.NodeAddress, n)
	f.workers.Go(func() { n.Run(n.ctx) })
	f.workers.Go(func() { exchange.Run(n.ctx) })
	return n
}

func (f *fleet) findNode(address string) *node {
	value, _ := f.nodesByAddress.Load(address)
	found, _ := value.(*node)
	return found
}

// NewOfferTime never repeats another node's result. In virtual time many offers arrive in the same microsecond, and
// 1 in 256 pairs of them would get one connection ID.
func (n *node) NewOfferTime() time.Time {
	for {
		offerTime := n.Manager.NewOfferTime()
		if _, isUsed := n.fleet.offerTimes.LoadOrStore(offerTime.UnixMicro(), nil); !isUsed {
			return offerTime
		}
	}
}

func (n *node) canReach(other *node) bool {
	if other == nil || n.ctx.Err() != nil || other.ctx.Err() != nil {
		return false
	}
	isBlocked := n.fleet.isBlocked.Load()
	return isBlocked == nil || (!(*isBlocked)(n, other) && !(*isBlocked)(other, n))
}

// setMembers replaces the node's view of its region.
func (n *node) setMembers(nodes []*node) {
	members := make([]membership.Member, len(nodes))
	for index, other := range nodes {
		members[index] = other.member
	}
	n.loadMutex.Lock()
	defer n.loadMutex.Unlock()
	n.snapshot.Store(n.loads.ApplyCounts(membership.NewSnapshot(members, n.GetSnapshot().TopologyVersion+1)))
}

func (n *node) getViewerCount() int { return n.balancer.ViewerCount() }

// gossipLoads runs the rounds of membership.List.
func (n *node) gossipLoads() {
	random := rand.New(rand.NewPCG(uint64(n.member.ID), 0))
	time.Sleep(time.Duration(random.IntN(10)) * membership.LoadGossipInterval / 10)
	for ; n.ctx.Err() == nil; time.Sleep(membership.LoadGossipInterval) {
		viewerCount := n.getViewerCount()
		n.loadMutex.Lock()
		if n.loads.SetLoad(membership.Load{ViewerCount: viewerCount}) || n.loadsChanged {
			n.loadsChanged = false
			n.snapshot.Store(n.loads.ApplyCounts(n.GetSnapshot()))
		}
		payloads := n.loads.TakeRound()
		n.loadMutex.Unlock()
		members := n.GetSnapshot().Members
		target := members[random.IntN(len(members))].ID
		for _, payload := range payloads {
			n.sendDatagram(target, payload, func(receiver *node) {
				receiver.loadMutex.Lock()
				defer receiver.loadMutex.Unlock()
				receiver.loadsChanged = receiver.loads.MergePayload(payload) || receiver.loadsChanged
			})
		}
	}
}

func (n *node) sendDatagram(to ids.RelayID, payload []byte, deliver func(receiver *node)) {
	n.sentMessageCount.Add(1)
	n.sentByteCount.Add(int64(len(payload)))
	members := n.GetSnapshot().Members
	for index := range members {
		if members[index].ID != to {
			continue
		}
		if receiver := n.fleet.findNode(members[index].NodeAddress); n.canReach(receiver) {
			time.AfterFunc(simulatedLocalDelay, func() { deliver(receiver) })
		}
	}
}

func (n *node) GetSelf() membership.Member {
	self := n.member
	self.Isolated, self.Draining = n.isMarkedIsolated.Load(), n.isDraining.Load()
	return self
}

func (n *node) GetSnapshot() *membership.Snapshot             { return n.snapshot.Load() }
func (n *node) HandleMessages(kind byte, handle func([]byte)) { n.handlers[kind] = handle }

func (n *node) SendMessage(to ids.RelayID, kind byte, payload []byte) {
	n.sendDatagram(to, payload, func(receiver *node) { receiver.handlers[kind](payload) })
}

func (n *node) openSession(request relaylink.Request) parentSession {
	s := &simulatedSession{
		request: request, child: n, parent: n.fleet.findNode(request.Parent.String()),
		upstream: request.Subscriber.(*subscription).upstream, wake: make(chan struct{}, 1),
		openTime: time.Now(), delay: simulatedLocalDelay,
	}
	if s.parent.member.Region != n.member.Region {
		s.delay = simulatedBackboneDelay
	}
	var ctx context.Context
	ctx, s.cancel = context.WithCancel(n.ctx)
	go s.run(ctx)
	return s
}

func (n *node) keepLink(parent netip.AddrPort) { n.keptLinks.Store(parent, true) }

func (*node) runLinks(context.Context) error { return errors.ErrUnsupported }

// simulatedSession takes two round trips to its first frame, and then copies frames from the parent's
// cache after the one-way delay.
type simulatedSession struct {
	request       relaylink.Request
	child, parent *node
	upstream      *upstream
	wake          chan struct{}
	cancel        context.CancelFunc
	openTime      time.Time
	admissionTime time.Time
	nextFrameTime time.Time
	delay         time.Duration
	feed          *Feed
	unsubscribe   func()
	positions     [media.TrackCount]media.Position
	err           error
}

func (s *simulatedSession) run(ctx context.Context) {
	defer s.leaveParent()
	for timer := time.NewTimer(0); s.err == nil; timer.Reset(time.Until(s.findDeadline(time.Now()))) {
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
		case <-timer.C:
		}
		isCut := s.child.fleet.isBackboneMediaCut.Load() && s.child.member.Region != s.parent.member.Region
		if now := time.Now(); now.Sub(s.openTime) >= 2*s.delay && !isCut && s.child.canReach(s.parent) && !s.isPaused(now) {
			s.request.Subscriber.HandleKeepalive(now)
			s.receiveFrames(now)
		}
	}
	s.request.Subscriber.HandleEnd(time.Now())
}

func (s *simulatedSession) isPaused(now time.Time) bool {
	isStuttering := s.child.fleet.isStuttering.Load()
	phase := time.Duration((uint64(now.UnixNano()) + uint64(s.parent.member.ID)>>1) % uint64(stutterPeriod))
	return isStuttering != nil && (*isStuttering)(s.parent, s.child) && phase >= simulatedKeepaliveInterval
}

// receiveFrames delivers all that has arrived by now.
func (s *simulatedSession) receiveFrames(now time.Time) {
	if s.feed == nil && now.Sub(s.openTime) >= 3*s.delay {
		s.requestAdmission()
	}
	if s.feed == nil || now.Sub(s.openTime) < 4*s.delay {
		return
	}
	s.nextFrameTime = time.Time{}
	s.feed.SetViewerCount(s.request.Subscriber.ViewerCount())
	isCongested := s.child.fleet.isCongested.Load()
	isSuspended := isCongested != nil && (*isCongested)(s.parent, s.child, s.feed.Demand())
	if isSuspended && s.feed.Demand().IsRedundant {
		s.err = errors.New("redundant")
		return
	}
	if isSuspended || s.feed.IsSuspended() {
		s.request.Subscriber.HandleSuspension(now)
	}
	for track := range media.Track(media.TrackCount) {
		if isSuspended && track.IsVideo() {
			continue
		}
		for frame := s.findNextFrame(track); frame != nil; frame = s.findNextFrame(track) {
			arrivalTime := frame.ArrivalTime.Add(s.delay)
			if track.IsVideo() {
				arrivalTime = arrivalTime.Add(time.Duration(s.parent.videoDelay.Load()))
			}
			if arrivalTime.After(now) {
				if track == media.HeartbeatTrack { // Each is a keyframe, and the next would replace the one in flight.
					s.positions[track] = frame.Position - 1
				}
				s.nextFrameTime = transport.PickEarlier(s.nextFrameTime, arrivalTime)
				break
			}
			if min(now.Sub(frame.ArrivalTime), now.Sub(s.admissionTime)) > relaylink.MaxHopDelay+3*s.delay {
				s.request.Subscriber.HandleLateness(now)
			}
			s.positions[track] = frame.Position
			s.request.Subscriber.HandleFrame(now, &media.Frame{
				Track: track, Keyframe: frame.Keyframe, Generation: frame.Generation, Position: frame.Position,
				CaptureTime: frame.CaptureTime, Data: frame.Data, ArrivalTime: now,
			})
		}
	}
}

func (s *simulatedSession) findNextFrame(track media.Track) *media.Frame {
	if frame := s.feed.Stream.GetFrame(track, s.positions[track]+1); frame != nil {
		return frame
	}
	latest := s.feed.Stream.GetLatestKeyframe(track)
	if latest == nil || latest.Position <= s.positions[track] {
		return nil
	}
	// Like sender.Sender, start a new child at the earliest keyframe of the last 3 s.
	if previous := s.feed.Stream.GetFrame(track, latest.Position-gopFrameCount); previous != nil && track.IsVideo() &&
		previous.Position > s.positions[track] && time.Since(previous.ArrivalTime) < 3*time.Second {
		return previous
	}
	return latest
}

func (s *simulatedSession) requestAdmission() {
	if s.feed, s.err = s.parent.AdmitChild(s.request.Show, s.request.Token); s.err != nil {
		return
	}
	for track := range media.Track(media.TrackCount) {
		if latest := s.request.Stream.GetLatest(track); latest != nil {
			s.positions[track] = latest.Position
		}
	}
	s.admissionTime = time.Now()
	wake := s.wake
	s.unsubscribe = s.feed.Stream.Subscribe(func() {
		select {
		case wake <- struct{}{}:
		default:
		}
	})
	f := s.child.fleet
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isDownstream(s.feed.state.upstream.Load(), s.upstream) {
		f.t.Errorf("%s closes a forwarding loop by pulling from %s", s.child.member.Name, s.parent.member.Name)
		return
	}
	f.sessions[s.upstream] = append(f.sessions[s.upstream], s)
}

// isDownstream reports whether a chain of admitted sessions leads from u up to ancestor.
func (f *fleet) isDownstream(u, ancestor *upstream) bool {
	return u == ancestor || slices.ContainsFunc(f.sessions[u], func(s *simulatedSession) bool {
		return f.isDownstream(s.feed.state.upstream.Load(), ancestor)
	})
}

func (s *simulatedSession) findDeadline(now time.Time) time.Time {
	if elapsed := now.Sub(s.openTime); elapsed < 4*s.delay {
		return now.Add(s.delay - elapsed%s.delay)
	}
	if s.nextFrameTime.After(now) {
		return s.nextFrameTime
	}
	return now.Add(simulatedKeepaliveInterval)
}

func (s *simulatedSession) leaveParent() {
	if s.feed == nil {
		return
	}
	s.unsubscribe()
	s.feed.Release()
	f := s.child.fleet
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.sessions[s.upstream] = slices.DeleteFunc(f.sessions[s.upstream], func(other *simulatedSession) bool { return other == s })
}

func (s *simulatedSession) RequestKeyframe(track media.Track) { s.feed.Stream.RequestKeyframe(track) }
func (s *simulatedSession) Close()                            { s.cancel() }
