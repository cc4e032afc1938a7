// Package consensustest runs the voters of a group on a simulated network and simulated disks, in virtual time.
package consensustest

import (
	"context"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc/rpctest"
	"github.com/liverelay/liverelay/internal/consensus"
)

// Voter is one process.
type Voter struct {
	// Context ends when the process dies.
	Context context.Context
	Node    *rpctest.Node
	// Group is nil during Setup.
	Group *consensus.Group
	// Options is complete but for StateMachine, which Setup sets.
	Options consensus.Options

	kill context.CancelFunc
}

// Setup prepares a process before each start. It sets voter.Options.StateMachine. The function that it returns, unless
// nil, runs once voter.Group exists and before the voter runs.
type Setup func(index int, voter *Voter) (attach func())

// Group is the processes of all voters. Its methods are safe for concurrent use.
type Group struct {
	// Disks holds what each voter's next start finds. Change an element only while its voter is dead.
	Disks []*Disk

	ctx       context.Context
	network   *rpctest.Network
	addresses []string
	setup     Setup
	mutex     sync.Mutex
	voters    []*Voter
}

// StartGroup starts a voter with an empty disk at each address. They run until ctx ends.
func StartGroup(ctx context.Context, network *rpctest.Network, addresses []string, setup Setup) *Group {
	g := &Group{ctx: ctx, network: network, addresses: addresses, setup: setup, voters: make([]*Voter, len(addresses))}
	for index := range addresses {
		g.Disks = append(g.Disks, &Disk{})
		g.createVoter(index)
	}
	for _, voter := range g.voters {
		go voter.run()
	}
	return g
}

func (g *Group) createVoter(index int) *Voter {
	voter := &Voter{}
	voter.Context, voter.kill = context.WithCancel(g.ctx)
	voter.Node = g.network.AddNode(voter.Context, g.addresses[index])
	voter.Options = consensus.Options{Voters: g.addresses, Address: g.addresses[index], Disk: g.Disks[index], Client: voter.Node.Client}
	attach := g.setup(index, voter)
	voter.Group = consensus.New(voter.Options)
	if voter.Group.RegisterHandlers(voter.Node.Mux); attach != nil {
		attach()
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.voters[index] = voter
	return voter
}

func (v *Voter) run() { _ = v.Group.Run(v.Context) } // The status has the error.

// GetVoter returns the latest process of a voter.
func (g *Group) GetVoter(index int) *Voter {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.voters[index]
}

// Kill cuts a voter's power.
func (g *Group) Kill(index int) {
	g.GetVoter(index).kill()
	g.Disks[index] = g.Disks[index].LosePower()
}

// Start starts a voter that is dead.
func (g *Group) Start(index int) { go g.createVoter(index).run() }

// WaitForLeader returns the index of a live voter that leads, or -1 if there is none within timeout.
func (g *Group) WaitForLeader(timeout time.Duration) int {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		for index := range g.addresses {
			voter := g.GetVoter(index)
			if leader, _ := voter.Group.GetLeader(); leader.IsLocal && voter.Context.Err() == nil {
				return index
			}
		}
	}
	return -1
}
