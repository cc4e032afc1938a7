package cascade

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/isolation"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/ids"
)

// This file adds gateways, stores, node RPC, pauses and restarts to a fleet. It models only the network and gossip.

const (
	// machineCount machines of each region have a store, a relay and a gateway, as in deploy/liverelay.yaml.
	machineCount = 3
	// simulatedRemovalDelay is the least time after which gossip removes an unreachable member.
	simulatedRemovalDelay   = 6 * time.Second
	simulatedGossipInterval = 250 * time.Millisecond
	simulatedPingTimeout    = 500 * time.Millisecond
	socketBufferCount       = 256
)

var machineRoles = []membership.Role{membership.RoleStore, membership.RoleRelay, membership.RoleGateway}

type deployment struct {
	*fleet
	directory string
	backend   backend
	// processes maps each node RPC address to the latest *process there.
	processes sync.Map
	// isLinkCut, if set, cuts the traffic between two processes, in both directions.
	isLinkCut atomic.Pointer[func(a, b *process) bool]
	// regionCount is the number of regions in the configuration of the processes that start next.
	regionCount   int
	instanceCount atomic.Uint32
	// areWebhooksDisabled models gateways without a webhook URL.
	areWebhooksDisabled atomic.Bool
}

// process is one run of a node.
type process struct {
	*node
	processRoles
	deployment                *deployment
	regionIndex, machineIndex int
	peerRegions               map[string][]string
	mux                       *http.ServeMux
	client                    *rpc.Client
	tasks                     sync.WaitGroup
	inbox                     chan func()
	messageHandlers           sync.Map
	// resumed is set during a pause, and closed at its end.
	resumed atomic.Pointer[chan struct{}]
	// contactTimes is used only by updateMembers.
	contactTimes  map[ids.RelayID]time.Time
	departures    sync.Map
	departureFile *isolation.DepartureFile
	// viewer is set on a relay.
	viewer atomic.Pointer[Feed]
}

// runDeployment calls test in virtual time, once all nodes of regionCount regions are ready.
func runDeployment(t *testing.T, regionCount int, test func(t *testing.T, d *deployment)) {
	t.Helper()
	if testing.Short() {
		t.Skip("all deployments together take 5 minutes with the race detector, so make race runs one")
	}
	directory := t.TempDir()
	runFleet(t, DefaultFanOut, nil, func(t *testing.T, f *fleet) {
		d := &deployment{fleet: f, directory: directory, regionCount: regionCount}
		f.isBlocked.Store(new(func(a, b *node) bool {
			first, second := d.findProcess(a.member.NodeAddress), d.findProcess(b.member.NodeAddress)
			return first.isPaused() || !first.isConnected(second)
		}))
		for regionIndex := range regionCount {
			d.startRegion(regionIndex)
		}
		time.Sleep(10 * time.Second)
		test(t, d)
	})
}

func (d *deployment) startRegion(regionIndex int) {
	for _, role := range machineRoles {
		for machineIndex := range machineCount {
			d.startProcess(regionIndex, machineIndex, role)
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
		deployment: d, regionIndex: regionIndex, machineIndex: machineIndex, peerRegions: map[string][]string{},
		mux: http.NewServeMux(), inbox: make(chan func(), socketBufferCount), contactTimes: map[ids.RelayID]time.Time{},
		node: &node{fleet: d.fleet, member: membership.Member{
			Name: name, ID: ids.DeriveRelayID(name), Role: role, Region: fmt.Sprint("region-", regionIndex),
			NodeAddress: address.String(), GossipAddress: address, MediaAddresses: []netip.AddrPort{address},
			Capacity: simulatedCapacity, Instance: d.instanceCount.Add(1),
		}},
	}
	for otherIndex := range d.regionCount {
		if otherIndex != regionIndex {
			p.peerRegions[fmt.Sprint("region-", otherIndex)] = listAddresses(otherIndex, membership.RoleRelay)
		}
	}
	p.ctx, p.kill = context.WithCancel(d.ctx)
	p.client = rpc.NewClientWithTransport(p)
	p.snapshot.Store(membership.NewSnapshot([]membership.Member{p.member}, 1))
	loops := p.assembleRoles(filepath.Join(d.directory, name))
	d.processes.Store(p.member.NodeAddress, p)
	d.nodesByAddress.Store(p.member.NodeAddress, p.node)
	if role != membership.RoleStore {
		p.departureFile = isolation.OpenDepartureFile(filepath.Join(d.directory, name), p, discardLogger)
		loops = append(loops, p.runGossip, p.dispatchMessages, p.departureFile.Run)
	}
	for _, loop := range loops {
		p.tasks.Go(func() { loop(p.ctx) })
	}
	d.workers.Go(p.tasks.Wait)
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

// listProcesses returns the running processes that match, in the order of their addresses.
func (d *deployment) listProcesses(matches func(*process) bool) (processes []*process) {
	for _, value := range d.processes.Range {
		if p := value.(*process); p.ctx.Err() == nil && matches(p) {
			processes = append(processes, p)
		}
	}
	slices.SortFunc(processes, func(a, b *process) int { return a.member.GossipAddress.Compare(b.member.GossipAddress) })
	return processes
}

func (p *process) isRelay() bool   { return p.member.Role == membership.RoleRelay }
func (p *process) isGateway() bool { return p.member.Role == membership.RoleGateway }
func (p *process) isPaused() bool  { return p.resumed.Load() != nil }

func (p *process) sharesMachine(other *process) bool {
	return p.sharesRegion(other) && p.machineIndex == other.machineIndex
}

func (p *process) sharesRegion(other *process) bool { return p.regionIndex == other.regionIndex }

// stopProcesses kills the matching processes, and returns a function that restarts them with their disks.
func (d *deployment) stopProcesses(matches func(*process) bool) (restart func()) {
	stopped := d.listProcesses(matches)
	for _, p := range stopped {
		p.kill()
	}
	return func() {
		for _, p := range stopped {
			p.tasks.Wait()
			d.startProcess(p.regionIndex, p.machineIndex, p.member.Role)
		}
	}
}

// cutOffProcesses separates the matching processes from the others. All still reach the hosts and the backend.
func (d *deployment) cutOffProcesses(matches func(*process) bool) (heal func()) {
	d.isLinkCut.Store(new(func(a, b *process) bool { return matches(a) != matches(b) }))
	return func() { d.isLinkCut.Store(nil) }
}

// pauseProcess stops the periodic work and the traffic of p. Datagrams to it wait in its socket.
func (p *process) pauseProcess() (resume func()) {
	synctest.Wait()
	resumed := make(chan struct{})
	p.resumed.Store(&resumed)
	return func() {
		p.resumed.Store(nil)
		close(resumed)
	}
}

func (p *process) waitWhilePaused(ctx context.Context) {
	if resumed := p.resumed.Load(); resumed != nil {
		select {
		case <-*resumed:
		case <-ctx.Done():
		}
	}
}

func (p *process) isConnected(other *process) bool {
	isCut := p.deployment.isLinkCut.Load()
	return other != nil && p.ctx.Err() == nil && other.ctx.Err() == nil &&
		(isCut == nil || !(*isCut)(p, other) && !(*isCut)(other, p))
}

// RoundTrip carries the node RPCs of p.
func (p *process) RoundTrip(request *http.Request) (*http.Response, error) {
	p.waitWhilePaused(p.ctx)
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	callee := p.deployment.findProcess(request.URL.Host)
	recorder := httptest.NewRecorder()
	isAnswered := p.isConnected(callee)
	if isAnswered {
		delay := simulatedLocalDelay
		if !p.sharesRegion(callee) {
			delay = simulatedBackboneDelay
		}
		time.Sleep(delay)
		if callee.waitWhilePaused(ctx); ctx.Err() == nil {
			callee.mux.ServeHTTP(recorder, request.WithContext(ctx))
		}
		callee.waitWhilePaused(ctx)
		time.Sleep(delay)
		p.waitWhilePaused(p.ctx)
	}
	if !isAnswered || !p.isConnected(callee) || ctx.Err() != nil {
		<-ctx.Done()
		return nil, errUnreachable
	}
	return recorder.Result(), nil
}

func (p *process) HandleMessages(kind byte, handle func([]byte)) {
	p.messageHandlers.Store(kind, handle)
}

func (p *process) SendMessage(to ids.RelayID, kind byte, payload []byte) {
	member := p.GetSnapshot().FindMember(to)
	if member == nil || p.isPaused() {
		return
	}
	receiver := p.deployment.findProcess(member.NodeAddress)
	if !p.isConnected(receiver) {
		return
	}
	time.AfterFunc(simulatedLocalDelay, func() {
		select {
		case receiver.inbox <- func() {
			if handle, found := receiver.messageHandlers.Load(kind); found {
				handle.(func([]byte))(payload)
			}
		}:
		default:
		}
	})
}

func (p *process) dispatchMessages(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case dispatch := <-p.inbox:
			p.waitWhilePaused(ctx)
			dispatch()
		}
	}
}

func (p *process) runGossip(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(simulatedGossipInterval) {
		p.waitWhilePaused(ctx)
		p.updateMembers()
	}
}

// updateMembers adds a member as soon as it answers. It removes silent ones one after the other.
func (p *process) updateMembers() {
	var members []membership.Member
	previous := p.GetSnapshot()
	for _, value := range p.deployment.processes.Range {
		other := value.(*process)
		id, known := other.member.ID, previous.FindMember(other.member.ID)
		switch {
		case !p.sharesRegion(other) || other.member.Role == membership.RoleStore:
		case p.isConnected(other) && !other.isPaused():
			p.contactTimes[id] = time.Now()
			p.departures.Delete(id)
			members = append(members, other.GetSelf())
		case known == nil:
		case time.Since(p.contactTimes[id]) < simulatedRemovalDelay+time.Duration(id%8)*time.Second:
			members = append(members, *known)
		default:
			p.departures.Store(id, membership.Departure{Name: known.Name, Role: known.Role, Time: time.Now()})
		}
	}
	if next := membership.NewSnapshot(members, previous.TopologyVersion+1); p.ctx.Err() == nil &&
		!reflect.DeepEqual(next.Members, previous.Members) {
		p.snapshot.Store(next)
	}
}

func (p *process) ListDepartures() (departures []membership.Departure) {
	for _, value := range p.departures.Range {
		departures = append(departures, value.(membership.Departure))
	}
	slices.SortFunc(departures, func(a, b membership.Departure) int { return strings.Compare(a.Name, b.Name) })
	return departures
}

// ListMissingSeeds takes the first relays for the seeds.
func (p *process) ListMissingSeeds() []string {
	missingSeeds := slices.DeleteFunc(listAddresses(p.regionIndex, membership.RoleRelay), func(address string) bool {
		return slices.ContainsFunc(p.GetSnapshot().Members, func(m membership.Member) bool { return m.NodeAddress == address })
	})
	if 2*len(missingSeeds) <= machineCount {
		return nil
	}
	return missingSeeds
}

func (p *process) HasInputBacklog() bool { return p.isPaused() }

func (p *process) Ping(peer *membership.Member) bool {
	p.waitWhilePaused(p.ctx)
	if other := p.deployment.findProcess(peer.NodeAddress); !p.isConnected(other) || other.isPaused() {
		time.Sleep(simulatedPingTimeout)
		return false
	}
	return p.GetSnapshot().FindMember(peer.ID) != nil
}
