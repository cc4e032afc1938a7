package consensus_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc/rpctest"
	"github.com/liverelay/liverelay/internal/consensus"
	"github.com/liverelay/liverelay/internal/consensus/consensustest"
)

const oneWayDelay = 40 * time.Millisecond

// chainState depends on every entry and on their order.
type chainState struct {
	Count, Hash uint64
	Time        int64
}

func (s chainState) addCommand(command []byte) chainState {
	hash := fnv.New64a()
	_, _ = fmt.Fprintf(hash, "%d %s", s.Hash, command)
	return chainState{s.Count + 1, hash.Sum64(), s.Time}
}

// chain is a StateMachine whose Apply returns the new chainState.
type chain struct {
	cluster *cluster
	state   atomic.Pointer[chainState]
}

func (c *chain) Apply(entry consensus.Entry) any {
	if string(entry.Command) == "panic" {
		panic("bug in Apply")
	}
	previous := *c.state.Load()
	next := previous.addCommand(entry.Command)
	next.Time = entry.Time.UnixNano()
	if entry.Index != next.Count || next.Time < previous.Time {
		c.cluster.t.Errorf("entry %d at %d follows %+v", entry.Index, next.Time, previous)
	}
	if other, isKnown := c.cluster.applied.LoadOrStore(next.Count, next); isKnown && other != next {
		c.cluster.t.Errorf("voters diverge: %+v and %+v", other, next)
	}
	c.state.Store(&next)
	c.cluster.results.Store(string(entry.Command), next)
	return next
}

func (c *chain) Snapshot() func(io.Writer) error {
	state := c.state.Load()
	return func(output io.Writer) error {
		time.Sleep(100 * time.Millisecond)
		return json.NewEncoder(output).Encode(state)
	}
}

func (c *chain) Restore(input io.Reader) error {
	var state chainState
	err := json.NewDecoder(input).Decode(&state)
	if c.state.Store(&state); errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

type cluster struct {
	*consensustest.Group
	t         *testing.T
	network   *rpctest.Network
	addresses []string
	// applied maps a count to the chainState that the first voter reached there.
	applied sync.Map
	// results maps a command to the result of its Apply.
	results sync.Map
	// cutLinks holds pairs of addresses.
	cutLinks sync.Map
	// configure, unless nil, changes the options of each later start.
	configure func(index int, options *consensus.Options)
}

// startCluster starts voters that are 80 ms apart, with segments so small that snapshots are frequent.
func startCluster(t *testing.T, voterCount int) *cluster {
	c := &cluster{t: t}
	for index := range voterCount {
		c.addresses = append(c.addresses, fmt.Sprintf("voter-%d:7831", index))
	}
	c.network = &rpctest.Network{
		GetDelay: func(string, string) time.Duration { return oneWayDelay },
		IsCut: func(from, to string) bool {
			_, isCut := c.cutLinks.Load([2]string{from, to})
			return isCut
		},
	}
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(func() {
		cancel()
		time.Sleep(time.Minute)
	})
	c.Group = consensustest.StartGroup(ctx, c.network, c.addresses, func(index int, voter *consensustest.Voter) func() {
		machine := &chain{cluster: c}
		machine.state.Store(&chainState{})
		voter.Options.StateMachine, voter.Options.SegmentSize, voter.Options.Version = machine, 2048, 1
		voter.Options.Now = func() time.Time { return time.Now().Add(time.Duration(index) * time.Second) }
		if c.configure != nil {
			c.configure(index, &voter.Options)
		}
		return nil
	})
	return c
}

func getState(voter *consensustest.Voter) chainState {
	return *voter.Options.StateMachine.(*chain).state.Load()
}

func (c *cluster) getStatus(index int) consensus.Status { return c.GetVoter(index).Group.GetStatus() }

func (c *cluster) cutLink(first, second int) {
	c.cutLinks.Store([2]string{c.addresses[first], c.addresses[second]}, true)
}

func (c *cluster) isolateVoter(index int) {
	for other := range c.addresses {
		c.cutLink(index, other)
	}
}

func (c *cluster) requireLeader() int {
	c.t.Helper()
	index := c.WaitForLeader(15 * time.Second)
	if index < 0 {
		for index := range c.addresses {
			c.t.Logf("%+v", c.getStatus(index))
		}
		c.t.Fatal("no leader")
	}
	return index
}

// commitCommands returns the state after the last command.
func (c *cluster) commitCommands(count int) (state chainState) {
	c.t.Helper()
	leader := c.GetVoter(c.requireLeader()).Group
	for index := range count {
		result, err := leader.Propose(c.t.Context(), fmt.Appendf(nil, "command %d at %d", index, time.Now().UnixNano()))
		if err != nil {
			c.t.Fatal(err)
		}
		state = result.(chainState)
	}
	return state
}

// requireState waits until these voters, or all, vote and have the expected state.
func (c *cluster) requireState(expected chainState, indexes ...int) {
	c.t.Helper()
	time.Sleep(15 * time.Second)
	if indexes == nil {
		for index := range c.addresses {
			indexes = append(indexes, index)
		}
	}
	for _, index := range indexes {
		if state, status := getState(c.GetVoter(index)), c.getStatus(index); state != expected || !status.IsCurrent {
			c.t.Fatalf("voter %d has %+v, expected %+v; status %+v", index, state, expected, status)
		}
	}
}
