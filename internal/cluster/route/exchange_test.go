package route

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc/rpctest"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/support/netdelay"
)

const (
	localDelay    = 250 * time.Microsecond
	backboneDelay = 75 * time.Millisecond
	peerCount     = 3
	// propagationLimit covers 4 hops in two regions and the backbone, each with one batch interval.
	propagationLimit = backboneDelay + 6*minBatchInterval
)

// testFleet runs real tables and exchanges in virtual time. Gossip never removes a member.
type testFleet struct {
	*testing.T
	network rpctest.Network
	regions [][]*testNode
	isCut   atomic.Pointer[func(from, to string) bool]
	// getQueueDelay, if set, returns what a node adds to the delay of all that it sends.
	getQueueDelay atomic.Pointer[func(address string) time.Duration]
}

type testNode struct {
	membership.Region
	*Table
	self     membership.Member
	snapshot *membership.Snapshot
	endpoint *rpctest.Node
	exchange *Exchange
	delay    netdelay.Meter
	ctx      context.Context
	kill     context.CancelFunc
}

func (n *testNode) GetSelf() membership.Member        { return n.self }
func (n *testNode) GetSnapshot() *membership.Snapshot { return n.snapshot }

func formatAddress(regionIndex, index int) string {
	return fmt.Sprintf("region-%d:%d", regionIndex, index)
}

func parseRegion(address string) string {
	region, _, _ := strings.Cut(address, ":")
	return region
}

func makeMembers(regionIndex, count int) (members []membership.Member) {
	for index := range count {
		address := formatAddress(regionIndex, index)
		members = append(members, membership.Member{
			Name: address, ID: ids.DeriveRelayID(address), Role: membership.RoleRelay, Region: parseRegion(address),
			NodeAddress: address, MediaAddresses: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:443")},
		})
	}
	return members
}

func runFleet(t *testing.T, regionSizes []int, test func(f *testFleet)) {
	synctest.Test(t, func(t *testing.T) {
		f := &testFleet{T: t, regions: make([][]*testNode, len(regionSizes))}
		f.network.GetDelay = func(from, to string) time.Duration {
			delay := backboneDelay
			if parseRegion(from) == parseRegion(to) {
				delay = localDelay
			}
			if getQueueDelay := f.getQueueDelay.Load(); getQueueDelay != nil {
				delay += (*getQueueDelay)(from)
			}
			return delay
		}
		f.network.IsCut = func(from, to string) bool {
			isCut := f.isCut.Load()
			return isCut != nil && (*isCut)(from, to)
		}
		for regionIndex, size := range regionSizes {
			members := makeMembers(regionIndex, size)
			snapshot := membership.NewSnapshot(slices.Clone(members), 1)
			for _, member := range members {
				f.regions[regionIndex] = append(f.regions[regionIndex], f.startNode(member, snapshot))
			}
		}
		defer func() {
			for _, n := range f.listNodes() {
				n.kill()
			}
			time.Sleep(time.Minute)
		}()
		time.Sleep(2 * time.Second)
		test(f)
	})
}

func (f *testFleet) startNode(self membership.Member, snapshot *membership.Snapshot) *testNode {
	n := &testNode{Table: NewTable(self), self: self, snapshot: snapshot}
	n.ctx, n.kill = context.WithCancel(f.Context())
	n.endpoint = f.network.AddNode(n.ctx, self.NodeAddress)
	n.endpoint.Client.SetDelayMeter(&n.delay)
	peerRegions := map[string][]string{}
	for regionIndex := range f.regions {
		for _, peer := range makeMembers(regionIndex, peerCount) {
			peerRegions[peer.Region] = append(peerRegions[peer.Region], peer.NodeAddress)
		}
	}
	delete(peerRegions, self.Region)
	n.exchange = NewExchange(n.Table, Options{
		Members: n, RPCClient: n.endpoint.Client, PeerRegions: peerRegions, Logger: slog.New(slog.DiscardHandler),
	})
	n.exchange.RegisterHandlers(n.endpoint.Mux)
	go n.exchange.Run(n.ctx)
	return n
}

func (f *testFleet) listNodes() []*testNode {
	return slices.DeleteFunc(slices.Concat(f.regions...), func(n *testNode) bool { return n.ctx.Err() != nil })
}

func (n *testNode) startShow(show string) Entry {
	now, previous := time.Now(), n.Find(show)
	generation := max(media.Position(now.UnixMilli()), previous.ComputePositionLimit(now))
	return n.Publish(now, Entry{StartTime: now, Route: Route{Show: show, Generation: media.Generation(generation)}})
}

func (f *testFleet) requireRoute(phase string, expected Entry, isLive bool) {
	f.Helper()
	for _, n := range f.listNodes() {
		entry := n.Find(expected.Show)
		if entry.Supersedes(&expected.Route) || expected.Supersedes(&entry.Route) || entry.IsLive(time.Now()) != isLive ||
			*entry.Origin != *expected.Origin {
			f.Fatalf("%s: %s has %+v, expected %+v with live = %t", phase, n.self.Name, entry, expected, isLive)
		}
	}
}

func (f *testFleet) measureSentBytes(duration time.Duration) (byteCount int64) {
	for _, n := range f.listNodes() {
		n.endpoint.SentByteCount.Store(0)
	}
	time.Sleep(duration)
	for _, n := range f.listNodes() {
		byteCount += n.endpoint.SentByteCount.Load()
	}
	return byteCount
}

func TestEachChangeReachesEveryNodeAndExpiresWithItsOrigin(t *testing.T) {
	runFleet(t, []int{40, 20, 3}, func(f *testFleet) {
		origin := f.regions[0][30]
		ending, staying := origin.startShow("ending"), origin.startShow("staying")
		time.Sleep(propagationLimit)
		f.requireRoute("start", ending, true)
		ending.HasEnded = true
		ending = origin.Publish(time.Now(), ending)
		time.Sleep(propagationLimit)
		f.requireRoute("end", ending, false)
		time.Sleep(3 * Lifetime)
		f.requireRoute("heartbeats", staying, true)
		origin.kill()
		time.Sleep(Lifetime + time.Second)
		f.requireRoute("origin dead", staying, false)
	})
}

func TestSteadyTrafficDoesNotDependOnTheNumberOfShows(t *testing.T) {
	runFleet(t, []int{20, 5}, func(f *testFleet) {
		var byteCounts []int64
		for _, showCount := range []int{200, 4000} {
			for index := range showCount {
				f.regions[0][index%20].startShow(fmt.Sprint(showCount, "-", index))
			}
			time.Sleep(5 * time.Second)
			byteCounts = append(byteCounts, f.measureSentBytes(10*time.Second))
		}
		if byteCounts[1] > byteCounts[0]*12/10 {
			f.Errorf("sent bytes = %v at 200 and 4,200 shows, expected a difference of at most 20%%", byteCounts)
		}
	})
}

func TestNewLinkCarriesOnlyWhatIsMissing(t *testing.T) {
	runFleet(t, []int{10}, func(f *testFleet) {
		const showCount = 5000
		var last Entry
		for index := range showCount {
			last = f.regions[0][0].startShow(fmt.Sprint("show-", index))
		}
		snapshotSize := f.measureSentBytes(time.Second) / 9
		f.isCut.Store(new(func(_, _ string) bool { return true }))
		time.Sleep(10 * time.Second)
		f.isCut.Store(nil)
		if byteCount := f.measureSentBytes(10 * time.Second); byteCount > snapshotSize/2 {
			f.Errorf("new links carried %d bytes, expected far less than one snapshot of %d", byteCount, snapshotSize)
		}
		restarted := f.regions[0][1]
		restarted.kill()
		f.regions[0][1] = f.startNode(restarted.self, restarted.snapshot)
		time.Sleep(3 * time.Second)
		if f.requireRoute("restart", last, true); f.regions[0][1].CountRoutes() != showCount {
			f.Errorf("the restarted node has %d routes, expected %d", f.regions[0][1].CountRoutes(), showCount)
		}
	})
}

func TestRoutesPassAThirdOfARegionThatHasDied(t *testing.T) {
	for seed := range uint64(4) {
		runFleet(t, []int{60, 30}, func(f *testFleet) {
			random := rand.New(rand.NewPCG(seed, 0))
			origin := f.regions[seed%2][5]
			earlier := origin.startShow("earlier")
			time.Sleep(time.Second)
			victims := slices.DeleteFunc(slices.Clone(f.regions[0]), func(n *testNode) bool { return n == origin })
			random.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
			for _, victim := range victims[:20] {
				victim.kill()
			}
			later := origin.startShow("later")
			time.Sleep(3 * time.Second)
			f.requireRoute(fmt.Sprint("seed ", seed), later, true)
			for range 2 * Lifetime / time.Second {
				f.requireRoute(fmt.Sprint("seed ", seed), earlier, true)
				time.Sleep(time.Second)
			}
		})
	}
}

func TestRoutesPassThroughAThirdRegionAndBesideDeadPeers(t *testing.T) {
	runFleet(t, []int{8, 8, 8}, func(f *testFleet) {
		f.isCut.Store(new(func(from, to string) bool { return parseRegion(from) == "region-0" && parseRegion(to) == "region-1" }))
		for _, peer := range f.regions[1][:peerCount] {
			peer.kill()
		}
		time.Sleep(5 * time.Second)
		entry := f.regions[0][7].startShow("show")
		time.Sleep(2 * propagationLimit)
		f.requireRoute("start", entry, true)
		time.Sleep(2 * Lifetime)
		f.requireRoute("later", entry, true)
	})
}

func TestTablesConvergeAfterRandomFaults(t *testing.T) {
	for seed := range uint64(5) {
		runFleet(t, []int{20, 6, 3}, func(f *testFleet) {
			random := rand.New(rand.NewPCG(seed, 1))
			for range 100 {
				region := f.regions[random.IntN(len(f.regions))]
				index := random.IntN(len(region))
				switch n := region[index]; random.IntN(8) {
				case 0:
					n.kill()
					region[index] = f.startNode(n.self, n.snapshot)
				case 1:
					salt, share := random.Uint64(), random.Uint64N(4)
					f.isCut.Store(new(func(from, to string) bool {
						return rankingKey.Score(ids.DeriveRelayID(from+to)^ids.RelayID(salt))%4 < share
					}))
				case 2:
					if !n.endpoint.IsPaused() {
						time.AfterFunc(time.Duration(random.IntN(8000))*time.Millisecond, n.endpoint.Pause())
					}
				default:
					entry := n.startShow(fmt.Sprint("show-", random.IntN(10)))
					entry.HasEnded = random.IntN(2) == 0
					n.Publish(time.Now(), entry)
				}
				time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
			}
			f.isCut.Store(nil)
			time.Sleep(Lifetime + 10*time.Second)
			for index := range 10 {
				if entry := f.regions[0][0].Find(fmt.Sprint("show-", index)); entry.Generation != 0 {
					hasOrigin := slices.ContainsFunc(f.listNodes(), func(n *testNode) bool { return n.Table.self.ID == entry.Origin.ID })
					f.requireRoute(fmt.Sprint("seed ", seed), entry, hasOrigin && !entry.HasEnded)
				}
			}
		})
	}
}

func TestDeadRoutesStayForTheRetentionAndReturnAfterALongerPartition(t *testing.T) {
	runFleet(t, []int{2, 2}, func(f *testFleet) {
		origin, remote := f.regions[0][0], f.regions[1][0]
		live, ended := origin.startShow("live"), origin.startShow("ended")
		ended.HasEnded = true
		ended = origin.Publish(time.Now(), ended)
		time.Sleep(time.Second)
		f.isCut.Store(new(func(from, to string) bool { return parseRegion(from) != parseRegion(to) }))
		time.Sleep(Retention - time.Minute)
		f.requireRoute("within the retention", ended, false)
		time.Sleep(time.Minute + 2*sweepInterval)
		if origin.CountRoutes() != 1 || remote.CountRoutes() != 0 {
			f.Errorf("the origin has %d routes and the other region %d, expected 1 and 0", origin.CountRoutes(), remote.CountRoutes())
		}
		f.isCut.Store(nil)
		time.Sleep(10 * time.Second)
		f.requireRoute("healed", live, true)
	})
}

func TestBatchesThatWaitDuringAPauseDoNotExtendARoute(t *testing.T) {
	for _, isKnownBefore := range []bool{true, false} {
		for pausedIndex := range 3 {
			runFleet(t, []int{4}, func(f *testFleet) {
				origin := f.regions[0][3]
				var entry Entry
				if isKnownBefore {
					entry = origin.startShow("show")
					time.Sleep(time.Second)
				}
				resume := f.regions[0][pausedIndex].endpoint.Pause()
				if !isKnownBefore {
					entry = origin.startShow("show")
				}
				time.Sleep(4 * time.Second)
				origin.kill()
				time.Sleep(time.Minute)
				resume()
				for range 100 {
					time.Sleep(100 * time.Millisecond)
					for _, n := range f.listNodes() {
						if found := n.Find(entry.Show); found.IsLive(time.Now()) {
							f.Fatalf("%s has the live route %+v a minute after its origin's death", n.self.Name, found)
						}
					}
				}
				f.requireRoute("after the pause", entry, false)
			})
		}
	}
}

func TestDepartureChangesFewFollowers(t *testing.T) {
	members := makeMembers(0, 400)
	findUpstream := func(self *membership.Member, members []membership.Member) string {
		addresses, _ := listCandidates(self, members)
		return append(addresses, "")[0]
	}
	changeCount := 0
	for departed := range 20 {
		remaining := slices.Delete(slices.Clone(members), departed, departed+1)
		for index := range remaining {
			if findUpstream(&remaining[index], members) != findUpstream(&remaining[index], remaining) {
				changeCount++
			}
		}
	}
	if changeCount > 20*5 {
		t.Errorf("20 departures changed %d links, expected at most 5 each on average", changeCount)
	}
}

// BenchmarkSnapshot is the work of both ends for a new node.
func BenchmarkSnapshot(b *testing.B) {
	members := makeMembers(0, 2)
	sender := &testNode{Table: NewTable(members[0])}
	for index := range 20_000 {
		sender.startShow(fmt.Sprint("seller-", index))
	}
	for b.Loop() {
		added, receiver := sender.addPeer(nil), NewTable(members[1])
		taken := sender.takeBatch(time.Now(), added)
		if err := receiver.applyBatch(time.Now(), receiver.addPeer(nil), &taken); err != nil {
			b.Fatal(err)
		}
		sender.removePeer(added)
	}
}
