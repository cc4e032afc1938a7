package cascade

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/rpc/rpctest"
	"github.com/liverelay/liverelay/internal/consensus/consensustest"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/shows/registry/registrytest"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

// This file adds machines, gateways, voters, pauses and restarts to a fleet. It models the network and gossip.

const (
	// machineCount machines of each region have a store, a relay and a gateway, as in deploy/liverelay.yaml.
	machineCount = 3
	// simulatedRemovalDelay is the least time after which gossip removes an unreachable member.
	simulatedRemovalDelay   = 6 * time.Second
	simulatedGossipInterval = 250 * time.Millisecond
	simulatedPingTimeout    = 500 * time.Millisecond
)

var machineRoles = []membership.Role{membership.RoleStore, membership.RoleRelay, membership.RoleGateway}

// voterCountsByRegionCount is the placement of localcluster.
var voterCountsByRegionCount = [][]int{1: {3}, 2: {3}, 3: {2, 2, 1}, 4: {2, 1, 1, 1}}

type layout struct {
	regionCount int
	// voterRegion has the most voters. Of two regions it has all.
	voterRegion int
	// relayCount, if not 0, leaves only the voters and that many relays in each region, which never evict a publisher.
	relayCount int
}

func (l layout) String() string {
	return fmt.Sprintf("%d regions, voters in %d", l.regionCount, l.voterRegion)
}

// listLayouts returns the placements of the voters that differ for a publisher in region 0.
func listLayouts(regionCount int) (layouts []layout) {
	for voterRegion := range min(regionCount, 2) {
		layouts = append(layouts, layout{regionCount: regionCount, voterRegion: voterRegion})
	}
	return layouts
}

type deployment struct {
	*fleet
	// layout, clockOffset and areWebhooksDisabled apply to the processes that start next.
	layout
	clockOffset         atomic.Int64
	areWebhooksDisabled bool
	backend             backend
	// processes maps each node RPC address to the latest *process there.
	processes sync.Map
	// isLinkCut, if set, cuts the traffic between two processes, in both directions.
	isLinkCut     atomic.Pointer[func(a, b *process) bool]
	instanceCount atomic.Uint32
}

// process is one run of a node.
type process struct {
	*node
	processRoles
	deployment                *deployment
	regionIndex, machineIndex int
	// voterIndex is -1 on a process that is no voter.
	voterIndex int
	endpoint   *rpctest.Node
	// contactTimes is used only by updateMembers.
	contactTimes map[ids.RelayID]time.Time
	departures   sync.Map
}

type processFilter = func(*process) bool

// The heaps are small, so that the default would spend a quarter of the time on collections.
var _ = debug.SetGCPercent(400)

// runDeployment calls test in virtual time, once all nodes are ready.
func runDeployment(t *testing.T, shape layout, test func(d *deployment)) {
	t.Helper()
	if testing.Short() {
		t.Skip("all deployments together take minutes with the race detector, so make race runs a few")
	}
	t.Parallel()
	keyring := authtest.New(t).Keyring
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		d := &deployment{layout: shape, fleet: &fleet{t: t, ctx: ctx, keyring: keyring, sessions: map[*upstream][]*simulatedSession{}}}
		defer func() {
			cancel()
			d.workers.Wait()
			time.Sleep(2 * sessionTimeout) // Messages in flight arrive, and sessions time out.
		}()
		d.startNetwork()
		for regionIndex := range shape.regionCount {
			d.startRegion(regionIndex)
		}
		time.Sleep(10*time.Second + time.Millisecond) // The test acts between two ticks.
		test(d)
	})
}

// runLayouts runs test in each of listLayouts.
func runLayouts(t *testing.T, regionCount int, test func(d *deployment)) {
	t.Parallel()
	for _, shape := range listLayouts(regionCount) {
		t.Run(shape.String(), func(t *testing.T) { runDeployment(t, shape, test) })
	}
}

func (d *deployment) startNetwork() {
	d.isBlocked.Store(new(func(a, b *node) bool {
		first, second := d.findProcess(a.member.NodeAddress), d.findProcess(b.member.NodeAddress)
		return first.isPaused() || !first.isConnected(second)
	}))
	d.network.IsCut = func(from, to string) bool {
		first, second := d.findProcess(from), d.findProcess(to)
		return first != nil && second != nil && !first.isConnected(second)
	}
	d.network.GetDelay = func(from, to string) time.Duration {
		if from[:len("10.0.0")] != to[:len("10.0.0")] {
			return simulatedBackboneDelay
		}
		return simulatedLocalDelay
	}
	var voters []string
	for index, count := range voterCountsByRegionCount[d.regionCount] {
		voters = append(voters, listAddresses((d.voterRegion+index)%d.regionCount, membership.RoleStore)[:count]...)
	}
	d.registry = registrytest.Start(d.ctx, &d.network, voters, func(_ int, options *registrytest.Options) {
		options.GetRegionTime = d.makeClock()
	})
}

func (d *deployment) makeClock() func() time.Time {
	offset := time.Duration(d.clockOffset.Load())
	return func() time.Time { return time.Now().Add(offset) }
}

func (d *deployment) startRegion(regionIndex int) {
	for machineIndex := range machineCount {
		if d.relayCount == 0 || regionIndex == d.voterRegion {
			d.startProcess(regionIndex, machineIndex, membership.RoleStore)
		}
	}
	for machineIndex := range cmp.Or(d.relayCount, machineCount) {
		if d.startProcess(regionIndex, machineIndex, membership.RoleRelay); d.relayCount == 0 {
			d.startProcess(regionIndex, machineIndex, membership.RoleGateway)
		}
	}
}

func makeAddress(regionIndex, machineIndex int, role membership.Role) netip.AddrPort {
	ip := netip.AddrFrom4([4]byte{10, 0, byte(regionIndex), byte(machineIndex)})
	return netip.AddrPortFrom(ip, uint16(1+slices.Index(machineRoles, role)))
}

// listAddresses returns those of the nodes with role on a region's first machines.
func listAddresses(regionIndex int, role membership.Role) (addresses []string) {
	for machineIndex := range machineCount {
		addresses = append(addresses, makeAddress(regionIndex, machineIndex, role).String())
	}
	return addresses
}

func (d *deployment) startProcess(regionIndex, machineIndex int, role membership.Role) *process {
	name, address := fmt.Sprintf("%s-%d-%d", role, regionIndex, machineIndex), makeAddress(regionIndex, machineIndex, role)
	p := &process{
		deployment: d, regionIndex: regionIndex, machineIndex: machineIndex, contactTimes: map[ids.RelayID]time.Time{},
		voterIndex: slices.Index(d.registry.Addresses, address.String()),
		node: &node{fleet: d.fleet, member: membership.Member{
			Name: name, ID: ids.DeriveRelayID(name), Role: role, Region: fmt.Sprint("region-", regionIndex),
			NodeAddress: address.String(), GossipAddress: address, MediaAddresses: []netip.AddrPort{address},
			Capacity: simulatedCapacity, Instance: d.instanceCount.Add(1),
		}},
	}
	if p.isVoter() {
		if d.registry.GetVoter(p.voterIndex).Context.Err() != nil {
			d.registry.Start(p.voterIndex)
		}
		voter := d.registry.GetVoter(p.voterIndex)
		p.ctx, p.kill, p.endpoint = voter.Context, func() { d.registry.Kill(p.voterIndex) }, voter.Node
	} else {
		p.ctx, p.kill = context.WithCancel(d.ctx)
		p.endpoint = d.network.AddNode(p.ctx, p.member.NodeAddress)
	}
	p.snapshot.Store(membership.NewSnapshot([]membership.Member{p.member}, 1))
	loops := append(p.assembleRoles(d.findProcess(p.member.NodeAddress)), p.runGossip)
	d.processes.Store(p.member.NodeAddress, p)
	d.nodesByAddress.Store(p.member.NodeAddress, p.node)
	for _, loop := range loops {
		d.workers.Go(func() { loop(p.ctx) })
	}
	return p
}

func (d *deployment) findProcess(address string) *process {
	value, _ := d.processes.Load(address)
	found, _ := value.(*process)
	return found
}

func (d *deployment) getProcess(regionIndex, machineIndex int, role membership.Role) *process {
	return d.findProcess(makeAddress(regionIndex, machineIndex, role).String())
}

func (d *deployment) getRelay(regionIndex, machineIndex int) *process {
	return d.getProcess(regionIndex, machineIndex, membership.RoleRelay)
}

// listProcesses returns the running processes that match, in the order of their addresses.
func (d *deployment) listProcesses(matches processFilter) (processes []*process) {
	for _, value := range d.processes.Range {
		if p := value.(*process); p.ctx.Err() == nil && matches(p) {
			processes = append(processes, p)
		}
	}
	slices.SortFunc(processes, func(a, b *process) int { return a.member.GossipAddress.Compare(b.member.GossipAddress) })
	return processes
}

func isAny(*process) bool       { return true }
func isRelay(p *process) bool   { return p.member.Role == membership.RoleRelay }
func isGateway(p *process) bool { return p.member.Role == membership.RoleGateway }
func isStore(p *process) bool   { return p.member.Role == membership.RoleStore }

func matchNot(matches processFilter) processFilter {
	return func(p *process) bool { return !matches(p) }
}

func matchBoth(first, second processFilter) processFilter {
	return func(p *process) bool { return first(p) && second(p) }
}

func (p *process) isVoter() bool                     { return p.voterIndex >= 0 }
func (p *process) isPaused() bool                    { return p.endpoint.IsPaused() }
func (p *process) sharesAddress(other *process) bool { return p.member.ID == other.member.ID }
func (p *process) sharesRegion(other *process) bool  { return p.regionIndex == other.regionIndex }

func (p *process) sharesMachine(other *process) bool {
	return p.sharesRegion(other) && p.machineIndex == other.machineIndex
}

func (p *process) isConnected(other *process) bool {
	isCut := p.deployment.isLinkCut.Load()
	return other != nil && p.ctx.Err() == nil && other.ctx.Err() == nil &&
		(isCut == nil || !(*isCut)(p, other) && !(*isCut)(other, p))
}

// reachesMajority reports whether p runs, and reaches most voters.
func (p *process) reachesMajority() bool {
	voters := p.deployment.listProcesses(func(other *process) bool { return other.isVoter() && !other.isPaused() && p.isConnected(other) })
	return !p.isPaused() && 2*len(voters) > len(p.deployment.registry.Addresses)
}

// stopProcesses cuts the power of the matching processes, and returns a function that restarts them with their disks.
func (d *deployment) stopProcesses(matches processFilter) (restart func()) {
	stopped := d.listProcesses(matches)
	for _, p := range stopped {
		p.kill()
	}
	return func() {
		synctest.Wait()
		for _, p := range stopped {
			d.startProcess(p.regionIndex, p.machineIndex, p.member.Role)
		}
	}
}

// eraseDisks empties those of all stopped processes.
func (d *deployment) eraseDisks() {
	for _, value := range d.processes.Range {
		if p := value.(*process); p.ctx.Err() != nil {
			if p.end.Store(nil); p.isVoter() {
				d.registry.Disks[p.voterIndex] = &consensustest.Disk{}
			}
		}
	}
}

// cutOffProcesses separates the matching processes from the others. All still reach the publishers and the backend.
func (d *deployment) cutOffProcesses(matches processFilter) {
	d.isLinkCut.Store(new(func(a, b *process) bool { return matches(a) != matches(b) }))
}

func (d *deployment) healNetwork() { d.isLinkCut.Store(nil) }

// pauseProcess stops the traffic of p and the timers of its Manager. The data of its streams waits in its sockets.
func (p *process) pauseProcess() (resume func()) {
	synctest.Wait()
	resumeTraffic := p.endpoint.Pause()
	if !isRelay(p) {
		return resumeTraffic
	}
	// The heartbeats' timer ends without feeds, and no other starts while isRunningHeartbeats is set.
	withMutex := func(change func()) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		change()
	}
	withMutex(func() { clear(p.heartbeatFeeds) })
	time.AfterFunc(origin.HeartbeatPollInterval+time.Microsecond, func() { withMutex(func() { p.isRunningHeartbeats = true }) })
	return func() {
		withMutex(func() {
			p.isRunningHeartbeats = false
			for _, feed := range p.feeds {
				feed.updateHeartbeats()
			}
		})
		resumeTraffic()
	}
}

func (p *process) runGossip(ctx context.Context) {
	exchange := func() {
		p.endpoint.WaitWhilePaused(ctx)
		if p.copyEnd(); !isStore(p) {
			p.updateMembers()
		}
	}
	exchange()
	periodic.Run(ctx, simulatedGossipInterval, exchange)
}

// updateMembers adds a member as soon as it answers. It removes silent ones one after the other.
func (p *process) updateMembers() {
	previous, hasChanged := p.GetSnapshot(), false
	members := make([]membership.Member, 0, len(previous.Members))
	for _, value := range p.deployment.processes.Range {
		other := value.(*process)
		id, known := other.member.ID, previous.FindMember(other.member.ID)
		switch {
		case !p.sharesRegion(other) || isStore(other):
		case p.isConnected(other) && !other.isPaused():
			self := other.GetSelf()
			if known == nil || known.Instance != self.Instance || known.Isolated != self.Isolated || known.Draining != self.Draining {
				hasChanged = true
				p.departures.Delete(id)
			}
			p.contactTimes[id], members = time.Now(), append(members, self)
		case known == nil:
		case time.Since(p.contactTimes[id]) < simulatedRemovalDelay+time.Duration(id%8)*time.Second:
			members = append(members, *known)
		default:
			hasChanged = true
			p.departures.Store(id, membership.Departure{Name: known.Name, Role: known.Role, NodeAddress: known.NodeAddress, Time: time.Now()})
		}
	}
	if hasChanged && p.ctx.Err() == nil {
		p.snapshot.Store(membership.NewSnapshot(members, previous.TopologyVersion+1))
	}
}

func (p *process) listDepartures() (departures []membership.Departure) {
	for _, value := range p.departures.Range {
		departures = append(departures, value.(membership.Departure))
	}
	return departures
}

func (p *process) HasInputBacklog() bool { return p.isPaused() }

func (p *process) Ping(peer *membership.Member) bool {
	p.endpoint.WaitWhilePaused(p.ctx)
	if other := p.deployment.findProcess(peer.NodeAddress); !p.isConnected(other) || other.isPaused() {
		time.Sleep(simulatedPingTimeout)
		return false
	}
	return p.GetSnapshot().FindMember(peer.ID) != nil
}
