package relay

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/placement"
	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/loadtest/virtualtime"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/store/storesim"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// fleetTick is the resolution of the fleet's clock.
const fleetTick = udpio.ShortWakeInterval

// fleetSize counts the relays that serve viewers in each region, and each relay's initial viewers.
type fleetSize struct {
	relayCounts     [2]int
	viewersPerRelay int
}

// fleet is two regions in virtual time, with real relays, cascades, relay links, gossip, placement, stores and viewer
// engines. Each relay pays for its work with the time of a simulatedCPU. journal/fleet-simulation.md lists what is
// modelled.
//
// One goroutine drives all sans-I/O code in ticks. Gossip and the cascade run their own goroutines between two ticks,
// so a seed determines the workload and the faults, but the exact run only under scripts/run-fleet-seed.sh.
type fleet struct {
	*virtualtime.Scheduler
	ctx        context.Context
	workers    sync.WaitGroup
	random     *rand.Rand
	logger     *slog.Logger
	deployment *authtest.Deployment
	trust      *viewer.Trust
	network    *controlNetwork

	regions [2]*fleetRegion
	// relays includes origin, which is in the first region and serves no viewers.
	relays       []*fleetRelay
	origin       *fleetRelay
	shows        []*fleetShow
	viewers      []*fleetViewer
	viewerOutbox outbox

	attemptCounts map[control.Kind]int
	violations    map[error][]string
	// recovery is limited by recoveryLimit, and spareDegradation by spareDuration.
	recovery, spareDegradation worstCase
}

type fleetRegion struct {
	index   int
	name    string
	keyring *auth.Keyring
	store   storesim.Simulated
	// placer belongs to the region's gateway.
	placer        *placement.Placer
	servingRelays []*fleetRelay
	// audience holds the present viewers, except those of a surge.
	audience []*fleetViewer
}

func (r *fleetRegion) listEntries() (entries []netip.AddrPort) {
	for _, relay := range r.servingRelays {
		entries = append(entries, relay.address())
	}
	return entries
}

// runFleet calls test with a fleet whose initial viewers play.
func runFleet(t *testing.T, seed uint64, size fleetSize, test func(*testing.T, *fleet)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		time.Sleep(time.Until(storesim.New(scenario.NewRandom(0, 0)).GetTime()))
		f := &fleet{
			Scheduler: virtualtime.New(time.Now()), ctx: ctx, random: scenario.NewRandom(seed, 0),
			logger: slog.New(slog.DiscardHandler), deployment: authtest.New(t), network: newControlNetwork(),
			attemptCounts: map[control.Kind]int{}, violations: map[error][]string{},
		}
		if *isTracing {
			f.logger = slog.New(slog.NewTextHandler(t.Output(), nil))
		}
		defer func() {
			cancel()
			f.workers.Wait()
			time.Sleep(time.Minute) // Calls in progress time out.
		}()
		f.trust = must(viewer.NewTrust(f.deployment.Keyring.GetRootKeys()))
		for index, relayCount := range size.relayCounts {
			f.addRegion(index, relayCount)
		}
		f.origin = f.addRelay(f.regions[0])
		f.origin.member.OriginOnly = true
		for _, relay := range f.relays {
			relay.startProcess()
			f.runFor(f.drawDuration(0, quotaPeriod))
		}
		f.runFor(2 * time.Second)
		f.startShow("simulcast", 1400, 600, 200)
		f.runFor(f.drawDuration(time.Second, 3*time.Second))
		f.startShow("single", 1000)
		f.runFor(3 * time.Second)
		f.startAudience(size.viewersPerRelay)
		test(t, f)
	})
}

func (f *fleet) addRegion(index, relayCount int) {
	const gatewayIndex = 255
	name := fmt.Sprint("region-", index)
	region := &fleetRegion{
		index: index, name: name, keyring: f.deployment.GetKeyring(name),
		store: storesim.New(scenario.NewRandom(f.random.Uint64(), 0)),
	}
	f.regions[index] = region
	for range relayCount {
		region.servingRelays = append(region.servingRelays, f.addRelay(region))
	}
	gateway := membership.Member{Name: fmt.Sprint("gateway-", index), Role: membership.RoleGateway, Region: name}
	endpoint := f.network.addEndpoint(f.ctx, getNodeAddress(index, gatewayIndex))
	f.joinGossip(f.ctx, region, gateway, endpoint, func(members *membership.List) {
		region.placer = placement.NewPlacer(members, f.startRoutes(f.ctx, members, endpoint, nil))
	})
}

func (f *fleet) addRelay(region *fleetRegion) *fleetRelay {
	index := len(f.relays)
	name, address := fmt.Sprint("relay-", index), getNodeAddress(region.index, index)
	relay := &fleetRelay{fleet: f, region: region, index: index, cpu: simulatedCPU{speed: 1, quota: 1}}
	relay.member = membership.Member{
		Name: name, ID: ids.DeriveRelayID(name), Role: membership.RoleRelay, Region: region.name,
		MediaAddresses: []netip.AddrPort{address}, NodeAddress: address.String(),
		Capacity: fleetRelayCapacity,
	}
	f.relays = append(f.relays, relay)
	f.repeatEvent(usageInterval, relay.checkUsage)
	return relay
}

func (f *fleet) findRelay(address netip.AddrPort) *fleetRelay {
	return f.relays[address.Addr().As4()[3]]
}

// joinGossip runs a node's membership until ctx ends.
func (f *fleet) joinGossip(
	ctx context.Context, region *fleetRegion, self membership.Member, endpoint *controlEndpoint,
	onJoin func(*membership.List),
) {
	options := membership.Options{
		Self: self, Transport: endpoint, GetKeys: region.keyring.GetGossipKeys,
		Logger: f.logger.With("node", self.Name),
	}
	for _, entry := range region.listEntries() {
		options.Seeds = append(options.Seeds, entry.String())
	}
	joined := make(chan *membership.List, 1)
	f.workers.Go(func() {
		members := must(membership.Join(options))
		joined <- members
		<-ctx.Done()
		endpoint.isDown.Store(true)
		_ = members.Leave() // Fails only if the transport's Shutdown does.
	})
	pollResult(f, joined, onJoin)
}

// startRoutes returns a table that stays current until ctx ends.
func (f *fleet) startRoutes(
	ctx context.Context, members *membership.List, endpoint *controlEndpoint, peerRegions map[string][]string,
) *route.Table {
	table := route.NewTable(members.GetSelf())
	exchange := route.NewExchange(table, route.Options{
		Members: members, RPCClient: endpoint.Client, PeerRegions: peerRegions, Logger: f.logger,
	})
	exchange.RegisterHandlers(endpoint.Mux)
	f.workers.Go(func() { exchange.Run(ctx) })
	return table
}

// pollResult calls handle in the first tick in which a result is ready. The fleet's goroutine must never block.
func pollResult[T any](f *fleet, results <-chan T, handle func(T)) {
	if len(results) > 0 {
		handle(<-results)
	} else {
		f.ScheduleEvent(fleetTick, func() { pollResult(f, results, handle) })
	}
}

// startAudience adds the initial viewers, and then replaces one viewer of each region in every churnInterval.
func (f *fleet) startAudience(viewersPerRelay int) {
	const arrivalDuration, settleDuration, churnInterval = 3 * time.Second, 3 * time.Second, time.Second
	for _, region := range f.regions {
		for range viewersPerRelay * len(region.servingRelays) {
			f.ScheduleEvent(f.drawDuration(0, arrivalDuration), func() {
				region.audience = append(region.audience, f.addViewer(region))
			})
		}
	}
	f.runFor(arrivalDuration + settleDuration)
	clear(f.attemptCounts)
	f.repeatEvent(churnInterval, func() {
		for _, region := range f.regions {
			if len(region.audience) > 0 {
				index := f.random.IntN(len(region.audience))
				region.audience[index].leave()
				region.audience[index] = f.addViewer(region)
			}
		}
	})
}

func (f *fleet) repeatEvent(interval time.Duration, run func()) {
	f.ScheduleEvent(interval, func() {
		run()
		f.repeatEvent(interval, run)
	})
}

func (f *fleet) runFor(duration time.Duration) {
	for end := f.Elapsed() + duration; f.Elapsed() < end; {
		time.Sleep(fleetTick)
		synctest.Wait()
		f.AdvanceTime(fleetTick)
		if !f.Now().Equal(time.Now()) {
			panic("the fleet's goroutine has blocked, and its clock trails that of synctest")
		}
		f.runTick(f.Now())
	}
}

func (f *fleet) runTick(now time.Time) {
	for _, region := range f.regions {
		region.store.AdvanceTime(fleetTick)
	}
	if f.origin.isRunning() {
		for _, show := range f.shows {
			show.publishFrames(now)
		}
	}
	for _, v := range f.viewers {
		if !v.wakeTime.IsZero() && !now.Before(v.wakeTime) {
			v.runStep(now)
		}
	}
	for _, relay := range f.relays {
		if relay.isRunning() {
			relay.process.runTick(now)
		}
		relay.recordUsage(now)
	}
}

func (f *fleet) drawFloat(low, high float64) float64 { return low + (high-low)*f.random.Float64() }

func (f *fleet) drawDuration(low, high time.Duration) time.Duration {
	return time.Duration(f.drawFloat(float64(low), float64(high))).Truncate(fleetTick)
}
