package storetest

import (
	"context"
	"time"

	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/store/quorum"
	"github.com/liverelay/liverelay/internal/store/replica"
)

// ReplicaServer is the interface of replica.Server.
type ReplicaServer interface {
	Run(ctx context.Context) error
	SetFsyncDelay(minimum, maximum time.Duration)
	GetStatus() replica.ServerStatus
}

// RelayClient is the interface of quorum.Client.
type RelayClient interface {
	store.TicketStore
	Run(ctx context.Context) error
	GetStatus() quorum.ClientStatus
}

// Implementation lets a Cluster run another replication protocol, such as experiments/raftstore.
type Implementation struct {
	NewServer func(replica.ServerOptions) (ReplicaServer, error)
	NewClient func(quorum.ClientOptions) RelayClient
}

// Leaderless is the product's Implementation.
var Leaderless = Implementation{
	NewServer: func(options replica.ServerOptions) (ReplicaServer, error) { return replica.NewServer(options) },
	NewClient: func(options quorum.ClientOptions) RelayClient { return quorum.NewClient(options) },
}
