package consensus_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/liverelay/liverelay/internal/consensus"
	"github.com/liverelay/liverelay/internal/consensus/consensustest"
)

var seedCount = flag.Int("seeds", 12, "number of seeds of TestSimulation")

// history records the clients' operations. The input is a command or nil for a read. The output is a chainState, or nil
// if it is unknown.
type history struct {
	mutex      sync.Mutex
	clock      int64
	operations []porcupine.Operation
}

// readClock orders events, of which many share one instant of virtual time.
func (h *history) readClock() int64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.clock++
	return h.clock
}

func (h *history) addOperation(operation porcupine.Operation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.operations = append(h.operations, operation)
}

var chainModel = porcupine.Model{
	Init: func() any { return chainState{} },
	Step: func(state, input, output any) (bool, any) {
		next := state.(chainState)
		if command := input.([]byte); command != nil {
			next = next.addCommand(command)
		}
		result := output.(chainState)
		return result.Count == next.Count && result.Hash == next.Hash, next
	},
}

// resolveUnknownOutcomes gives each unanswered command the result that Apply had, and drops it if there was none. That
// spares Porcupine a search over all subsets of them.
func (c *cluster) resolveUnknownOutcomes(h *history) (operations []porcupine.Operation) {
	for _, operation := range h.operations {
		if operation.Output == nil {
			operation.Output, _ = c.results.Load(string(operation.Input.([]byte)))
			operation.Return = math.MaxInt64
		}
		if operation.Output != nil {
			operations = append(operations, operation)
		}
	}
	return operations
}

// runClient sends each request to any voter that takes itself for the leader.
func (c *cluster) runClient(ctx context.Context, h *history, clientID int, random *rand.Rand) {
	for number := 0; ctx.Err() == nil; number++ {
		time.Sleep(time.Duration(1+random.IntN(30)) * time.Millisecond)
		voter := c.GetVoter(random.IntN(len(c.addresses)))
		requestContext, cancel := context.WithTimeout(voter.Context, 500*time.Millisecond)
		operation := porcupine.Operation{ClientId: clientID, Input: []byte(nil), Call: h.readClock()}
		var err error
		if random.IntN(3) == 0 {
			if err = voter.Group.ReadIndex(requestContext); err == nil {
				operation.Output = getState(voter)
			}
		} else {
			command := fmt.Appendf(nil, "%d.%d", clientID, number)
			operation.Input = command
			operation.Output, err = voter.Group.Propose(requestContext, command)
		}
		cancel()
		if isRead := operation.Input.([]byte) == nil; err == nil || !isRead && !errors.Is(err, consensus.ErrNotLeader) {
			operation.Return = h.readClock()
			h.addOperation(operation)
		}
	}
}

// faultInjector keeps to the fault model: only a minority of the disks has forgotten something and not caught up.
type faultInjector struct {
	*cluster
	random       *rand.Rand
	earlierDisks []*consensustest.Disk
	hasForgotten []bool
	// repairs maps a dead or paused voter to the end of its fault.
	repairs map[int]func()
}

func (f *faultInjector) canForget(index int) bool {
	count := 0
	for other := range f.addresses {
		// IsCurrent implies that the floor is on its disk.
		f.hasForgotten[other] = f.hasForgotten[other] && (f.repairs[other] != nil || !f.getStatus(other).IsCurrent)
		if f.hasForgotten[other] || other == index {
			count++
		}
	}
	return count <= len(f.addresses)/2
}

func (f *faultInjector) killVoter(index int) {
	if f.repairs[index] == nil {
		f.Kill(index)
		f.repairs[index] = func() { f.Start(index) }
	}
}

func (f *faultInjector) repairVoter(index int) {
	if repair := f.repairs[index]; repair != nil {
		delete(f.repairs, index)
		repair()
	}
}

func (f *faultInjector) replaceDisk(index int, kind string) {
	if f.repairs[index] == nil && f.canForget(index) {
		f.killVoter(index)
		f.Disks[index], f.hasForgotten[index] = badDisks[kind](f.earlierDisks[index].Copy(), f.Disks[index]), true
		f.repairVoter(index)
	}
}

func (f *faultInjector) sleepUpTo(duration time.Duration) {
	time.Sleep(time.Duration(f.random.Int64N(int64(duration))))
}

// injectFaultSequence leaves the latest commands on a bare majority, and then takes them from as many voters as it may.
// Independent faults rarely do that.
func (f *faultInjector) injectFaultSequence() {
	f.repairAll()
	time.Sleep(6 * time.Second)
	leader := f.requireLeader()
	others := f.listOthers(leader)
	f.random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	lagging, majority := others[:len(others)/2], others[len(others)/2:]
	for _, index := range lagging {
		f.cutLink(leader, index)
	}
	f.sleepUpTo(time.Second)
	f.earlierDisks[majority[0]] = f.Disks[majority[0]].Copy()
	for _, disk := range f.Disks {
		disk.SyncDuration.Store(f.random.Int64N(int64(300 * time.Millisecond)))
	}
	f.sleepUpTo(4 * time.Second)
	if f.random.IntN(4) == 0 {
		f.killAll()
		f.repairAll()
		return
	}
	f.replaceDisk(majority[0], []string{"old", "old", "empty", "damaged"}[f.random.IntN(4)])
	for deadline := time.Now().Add(time.Duration(f.random.IntN(2)) * 5 * time.Second); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if f.getStatus(majority[0]).State == consensus.StateCatchingUp {
			break
		}
	}
	for _, index := range append([]int{leader}, majority[1:]...) {
		f.isolateVoter(index)
	}
	time.Sleep(6 * time.Second)
}

func (f *faultInjector) killAll() {
	for index := range f.addresses {
		f.killVoter(index)
	}
}

func (f *faultInjector) injectFault() {
	index, other := f.random.IntN(len(f.addresses)), f.random.IntN(len(f.addresses))
	if f.random.IntN(3) == 0 {
		index = max(f.WaitForLeader(time.Millisecond), 0)
	}
	switch kind := f.random.IntN(16); {
	case kind < 2:
		f.isolateVoter(index)
	case kind < 4:
		f.cutLink(index, other)
	case kind < 6:
		f.killVoter(index)
	case kind < 7 && f.repairs[index] == nil:
		f.repairs[index] = f.GetVoter(index).Node.Pause()
		f.GetVoter(index).Group.PauseLoop(time.Duration(other) * time.Second)
	case kind < 8:
		f.earlierDisks[index] = f.Disks[index].Copy()
	case kind < 11:
		f.replaceDisk(index, []string{"old", "empty", "damaged"}[kind-8])
	case kind < 12 && other == 0:
		f.killAll()
	case kind < 13:
		f.cutLinks.Clear()
	case kind < 14:
		f.repairVoter(index)
	default:
		f.repairAll()
	}
	f.Disks[index].SyncDuration.Store(int64(f.random.IntN(20)) * int64(time.Millisecond))
}

func (f *faultInjector) repairAll() {
	f.cutLinks.Clear()
	for index := range f.addresses {
		f.repairVoter(index)
	}
}

// TestEachSafetyRuleIsNeeded checks that this test, or one of a rule that chance rarely reaches, can fail.
func TestSimulation(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			cryptotest.SetGlobalRandom(t, seed) // Raft draws its election timeouts from it.
			var operations []porcupine.Operation
			synctest.Test(t, func(t *testing.T) { operations = runSimulation(t, seed) })
			if len(operations) < 50 || !porcupine.CheckOperations(chainModel, operations) {
				t.Errorf("the history of %d operations is too short, or not linearizable", len(operations))
			}
		})
	}
}

func runSimulation(t *testing.T, seed uint64) []porcupine.Operation {
	c, h := startCluster(t, 3+2*int(seed%2)), &history{}
	c.requireState(c.commitCommands(0))
	faults := &faultInjector{cluster: c, random: rand.New(rand.NewPCG(seed, 0)), hasForgotten: make([]bool, len(c.addresses)), repairs: map[int]func(){}}
	for _, disk := range c.Disks {
		faults.earlierDisks = append(faults.earlierDisks, disk.Copy())
	}
	ctx, stopClients := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopClients()
	for clientID := range 3 {
		clients.Go(func() { c.runClient(ctx, h, clientID, rand.New(rand.NewPCG(seed, uint64(clientID+1)))) })
	}
	for range 100 {
		faults.injectFault()
		time.Sleep(time.Duration(faults.random.ExpFloat64() * float64(time.Second)))
	}
	for range 5 {
		faults.injectFaultSequence()
	}
	faults.repairAll()
	time.Sleep(15 * time.Second)
	stopClients()
	clients.Wait()
	time.Sleep(time.Second)
	c.requireState(getState(c.GetVoter(c.requireLeader())))
	return c.resolveUnknownOutcomes(h)
}
