// Package registrytest runs a registry on a simulated network and simulated disks, in virtual time.
package registrytest

import (
	"context"
	"log/slog"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/cluster/rpc/rpctest"
	"github.com/liverelay/liverelay/internal/consensus"
	"github.com/liverelay/liverelay/internal/consensus/consensustest"
	"github.com/liverelay/liverelay/internal/shows/registry"
	"github.com/liverelay/liverelay/internal/shows/state"
)

// Registry is the voters, which its Group can kill and start.
type Registry struct {
	*consensustest.Group
	Addresses []string
}

// Options are those of one process.
type Options struct {
	registry.ServiceOptions
	// SegmentSize is that of consensus.Options. Its default is small, so that short tests take and send snapshots.
	SegmentSize int
	// ApplyDuration is the virtual time that each command takes.
	ApplyDuration time.Duration
}

type slowService struct {
	*registry.Service
	applyDuration time.Duration
}

func (s slowService) Apply(entry consensus.Entry) any {
	time.Sleep(s.applyDuration)
	return s.Service.Apply(entry)
}

// Start starts a voter at each address. They run until ctx ends. configure may change each process's options.
func Start(ctx context.Context, network *rpctest.Network, addresses []string, configure ...func(index int, options *Options)) *Registry {
	setup := func(index int, voter *consensustest.Voter) func() {
		options := Options{
			registry.ServiceOptions{RPCClient: voter.Node.Client, GetRegionTime: time.Now, Logger: slog.New(slog.DiscardHandler)}, 16 << 10, 0,
		}
		for _, change := range configure {
			change(index, &options)
		}
		service := registry.NewService(options.ServiceOptions)
		voter.Options.SegmentSize = options.SegmentSize
		voter.Options.StateMachine, voter.Options.Now, voter.Options.Version = slowService{service, options.ApplyDuration}, service.GetTime, state.Version
		return func() {
			service.RegisterHandlers(voter.Node.Mux, voter.Group)
			go service.Run(voter.Context)
		}
	}
	return &Registry{consensustest.StartGroup(ctx, network, addresses, setup), addresses}
}

// StartClient returns a client that runs until ctx ends. A zero node has no session.
func (r *Registry) StartClient(ctx context.Context, rpcClient *rpc.Client, node state.Node) *registry.Client {
	client := registry.NewClient(registry.ClientOptions{
		Node: node, Voters: r.Addresses, NearVoters: r.Addresses, RPCClient: rpcClient, GetRegionTime: time.Now,
		Logger: slog.New(slog.DiscardHandler),
	})
	go client.Run(ctx)
	return client
}
