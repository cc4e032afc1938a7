package storesim

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/quorum"
)

var (
	seedCount = flag.Uint64("seeds", 200, "number of seeds that TestSimulation runs")
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestSimulation")
)

var errNotLinearizable = errors.New("history is not linearizable")

// acknowledgedCall is a successful issue (Epoch 0) or redemption, with its generation.
type acknowledgedCall = store.RedeemRequest

// ticketModel is the sequential specification of one session in one generation. Its state is the
// list of calls so far. A failed call promises nothing, so histories hold only successful ones.
var ticketModel = porcupine.Model{
	Partition: func(history []porcupine.Operation) [][]porcupine.Operation {
		partitions := map[acknowledgedCall][]porcupine.Operation{}
		for _, operation := range history {
			call := operation.Input.(acknowledgedCall)
			key := acknowledgedCall{Session: call.Session, Generation: call.Generation}
			partitions[key] = append(partitions[key], operation)
		}
		return slices.Collect(maps.Values(partitions))
	},
	Init: func() any { return []acknowledgedCall(nil) },
	Step: func(state, input, _ any) (bool, any) {
		earlierCalls, call := state.([]acknowledgedCall), input.(acknowledgedCall)
		isIssued := slices.ContainsFunc(earlierCalls, func(earlier acknowledgedCall) bool { return earlier.ThroughEpoch >= call.Epoch })
		isSpent := slices.ContainsFunc(earlierCalls, func(earlier acknowledgedCall) bool { return earlier.Epoch >= call.Epoch })
		return call.Epoch == 0 || isIssued && !isSpent, append(slices.Clip(earlierCalls), call)
	},
	Equal: func(a, b any) bool { return len(a.([]acknowledgedCall)) == len(b.([]acknowledgedCall)) }, // Porcupine compares only states of the same calls.
}

type simulation struct {
	*cluster
	history     []porcupine.Operation
	unused      []store.RedeemRequest // The first ticket of each acknowledged window that was not yet presented.
	presented   []store.RedeemRequest
	reserved    []store.RedeemRequest // Long-lived tickets of sessions that only the final check uses.
	eventCounts map[string]int
	// sessionExpiries holds the expiry of each session's first window, so that refreshes outlive records.
	sessionExpiries map[ids.SessionID]time.Time
}

// runSimulation draws the fault rates from the seed, runs a workload under them, and then checks
// that the healed store is available and has lost nothing.
func runSimulation(seed uint64, injected defect) *simulation {
	const faultDuration = 4 * time.Second
	random := rand.New(rand.NewPCG(seed, 0))
	s := &simulation{cluster: newCluster(random, injected, pickRandom(random, store.DefaultTimeout, 3*time.Second)), eventCounts: map[string]int{}}
	s.sessionExpiries = map[ids.SessionID]time.Time{}
	s.clientFaults = networkFaults{pickRandom(random, 0, 0.05, 0.3), pickRandom(random, 0, 0.1, 0.5), pickRandom(random, 0, 0.1, 0.4)}
	s.peerFaults = networkFaults{pickRandom(random, 0, 0, 0.05), pickRandom(random, 0, 0.5), pickRandom(random, 0, 0, 0.1)}
	s.maxFsyncDuration = pickRandom(random, time.Millisecond, 5*time.Millisecond, 30*time.Millisecond)
	if random.IntN(2) == 0 { // Unequal links let a whole recovery fit between two grants of one call.
		for client := store.ReplicaCount; client < simulatedNodeCount; client++ {
			for index := range store.ReplicaCount {
				s.linkDelays[client][index] = pickRandom(random, 0, s.drawDuration(time.Second))
			}
		}
	}
	for range 150 {
		s.ScheduleEvent(s.drawDuration(faultDuration), s.startRandomOperation)
	}
	// A few kinds per seed reach deeper states than all kinds at once, which mostly keep the store down.
	kinds := []string{"empty disk"}
	for range pickRandom(random, 1, 2, 4, 12) {
		kinds = append(kinds, pickRandom(random, faultKinds...))
	}
	for range pickRandom(random, 4, 16, 48) {
		s.ScheduleEvent(s.drawDuration(faultDuration), func() {
			if kind := pickRandom(random, kinds...); s.injectFault(kind) {
				s.eventCounts[kind]++
			}
		})
	}
	s.advanceTime(faultDuration)

	s.clientFaults, s.peerFaults = networkFaults{}, networkFaults{}
	clear(s.linkDelays[:])
	for index := range s.replicas {
		s.replicas[index].disk.failingOperation = 0
	}
	s.advanceTime(2 * maxMessageDelay)
	s.checkHealedStore()
	if !porcupine.CheckOperations(ticketModel, s.history) {
		s.recordError(errNotLinearizable)
	}
	return s
}

func (s *simulation) drawSession() (session ids.SessionID) {
	binary.BigEndian.PutUint64(session[:], s.random.Uint64())
	return session
}

func (s *simulation) drawExpiry() time.Time {
	return s.Now().Add(pickRandom(s.random, time.Second, 2*time.Second, time.Minute)).Truncate(time.Second)
}

func (s *simulation) startRandomOperation() {
	switch choice := s.random.IntN(20); {
	case choice == 0:
		s.issueWindow(store.IssueRequest{Session: s.drawSession(), ThroughEpoch: 8, Expiry: simulationStart.Add(time.Hour)}, &s.reserved)
	case choice == 1 && len(s.presented) > 0: // A ticket that was never issued.
		ticket := pickRandom(s.random, s.presented...)
		ticket.Session = s.drawSession()
		s.redeemTicket(ticket, false)
	case choice == 2 && len(s.presented) > 0: // A refresh, possibly by a relay that the viewer has left.
		ticket := pickRandom(s.random, s.presented...)
		s.issueWindow(store.IssueRequest{Session: ticket.Session, ThroughEpoch: ticket.ThroughEpoch, Expiry: s.drawExpiry()}, &s.unused)
	case choice <= 6 && len(s.presented) > 0: // A replay, possibly after its expiry at a relay with a slow clock.
		s.redeemTicket(pickRandom(s.random, s.presented...), false)
	case choice <= 15 && len(s.unused) > 0:
		ticket := s.unused[len(s.unused)-1]
		s.unused = s.unused[:len(s.unused)-1]
		for range 1 + s.random.IntN(3) {
			ticket.Epoch += pickRandom[ids.Epoch](s.random, 0, 0, 0, 1)
			s.presented = append(s.presented, ticket)
			attempt, skew := ticket, pickRandom(s.random, 0, s.drawDuration(500*time.Millisecond))
			s.ScheduleEvent(skew, func() { s.redeemTicket(attempt, false) })
		}
	default:
		s.issueWindow(store.IssueRequest{Session: s.drawSession(), ThroughEpoch: 8, Expiry: s.drawExpiry()}, &s.unused)
	}
}

func (s *simulation) runOnRandomClient(start func(*quorum.Quorum)) {
	clientIndex := s.random.IntN(simulatedClientCount)
	s.scheduleOnNode(store.ReplicaCount+clientIndex, s.drawDuration(time.Millisecond), func() { s.updateClient(clientIndex, start) })
}

func (s *simulation) issueWindow(request store.IssueRequest, tickets *[]store.RedeemRequest) {
	s.runOnRandomClient(func(client *quorum.Quorum) {
		startTime, disks := s.Elapsed(), s.listIntactDisks()
		client.StartIssue(s.Now(), request, func(generation uint64, err error) {
			if err == nil {
				s.eventCounts["issue"]++
				call := acknowledgedCall{Session: request.Session, Generation: generation, ThroughEpoch: request.ThroughEpoch, Expiry: request.Expiry}
				*tickets = append(*tickets, s.recordSuccess(call, startTime, disks))
			}
		})
	})
}

func (s *simulation) redeemTicket(ticket store.RedeemRequest, mustSucceed bool) {
	ticket.ThroughEpoch, ticket.Expiry = ticket.Epoch+8, s.drawExpiry()
	s.runOnRandomClient(func(client *quorum.Quorum) {
		startTime, disks := s.Elapsed(), s.listIntactDisks()
		client.StartRedemption(s.Now(), ticket, func(err error) {
			if err == nil {
				s.eventCounts["redemption"]++
				s.unused = append(s.unused, s.recordSuccess(ticket, startTime, disks))
			} else if mustSucceed {
				s.recordError(fmt.Errorf("healed store refused the unused ticket %+v: %w", ticket, err))
			}
		})
	})
}

// recordSuccess checks that call is durable on two disks, counting those damaged since startTime, and
// returns the first ticket of the window that it issued.
func (s *simulation) recordSuccess(call acknowledgedCall, startTime time.Duration, initialDisks [store.ReplicaCount]*simulatedDisk) store.RedeemRequest {
	s.history = append(s.history, porcupine.Operation{Input: call, Call: int64(startTime), Return: int64(s.Elapsed())})
	s.checkDurability(call, initialDisks)
	if s.sessionExpiries[call.Session].IsZero() {
		s.sessionExpiries[call.Session] = call.Expiry
	}
	return store.RedeemRequest{Session: call.Session, Epoch: call.ThroughEpoch - 7, Generation: call.Generation, SessionExpiry: s.sessionExpiries[call.Session], ThroughEpoch: call.ThroughEpoch}
}

// checkHealedStore kills one replica, so that each of the others must agree to every call.
func (s *simulation) checkHealedStore() {
	s.killReplica(s.random.IntN(store.ReplicaCount))
	var fresh []store.RedeemRequest
	s.issueWindow(store.IssueRequest{Session: s.drawSession(), ThroughEpoch: 8, Expiry: simulationStart.Add(time.Hour)}, &fresh)
	s.advanceTime(store.DefaultTimeout)
	if len(fresh) == 0 {
		s.recordError(errors.New("healed store issued no ticket"))
		return
	}
	for _, ticket := range append(s.reserved, fresh...) {
		s.redeemTicket(ticket, ticket.Generation == fresh[0].Generation)
	}
	for _, ticket := range s.presented {
		s.redeemTicket(ticket, false)
	}
	s.advanceTime(store.DefaultTimeout)
}

// TestMain collects garbage only at a fixed heap size. A seed allocates about 4 MB and keeps almost none of it, so
// the default pacing stops all cores more than once per seed. See journal/store-simulation.md.
func TestMain(m *testing.M) {
	const heapSizePerCore = 64 << 20
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(int64(runtime.GOMAXPROCS(0)) * heapSizePerCore)
	m.Run()
}

func TestSimulation(t *testing.T) {
	var mutex sync.Mutex
	totals := map[string]int{}
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			result := runSimulation(seed, defectNone)
			if result.err != nil {
				return fmt.Errorf("seed %d (repeat with -first-seed %[1]d -seeds 1): %w", seed, result.err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range result.eventCounts {
				totals[name] += count
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	delete(totals, "")
	t.Logf("%d seeds: %v", *seedCount, totals)
}

func TestSeedDeterminesHistory(t *testing.T) {
	for seed := range uint64(10) {
		if first, second := runSimulation(seed, defectNone), runSimulation(seed, defectNone); !reflect.DeepEqual(first.history, second.history) {
			t.Errorf("seed %d gave two different histories", seed)
		}
	}
}

func TestEachDefectIsDetected(t *testing.T) {
	const maxSeedCount = 3000
	for injected, expected := range map[defect]error{
		defectMergesOnePeer:       errNotLinearizable,
		defectIgnoresIncarnations: errNotLinearizable,
		defectReusesIncarnation:   errNotLinearizable,
		defectCopiesClaims:        errNotLinearizable,
		defectNoWatermark:         errNotLinearizable,
		defectKeepsGeneration:     errNotLinearizable,
		defectRepliesBeforeFsync:  errNotDurable,
	} {
		t.Run(string(injected), func(t *testing.T) {
			t.Parallel()
			for seed := uint64(1); seed <= maxSeedCount; seed++ {
				if errors.Is(runSimulation(seed, injected).err, expected) {
					t.Logf("detected at seed %d", seed)
					return
				}
			}
			t.Errorf("none of %d seeds failed with %q", maxSeedCount, expected)
		})
	}
}
