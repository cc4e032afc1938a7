package store

import (
	"context"
	"time"
)

// ReplicaServer is the interface of Server.
type ReplicaServer interface {
	Run(ctx context.Context) error
	SetFsyncDelay(minimum, maximum time.Duration)
	GetStatus() ServerStatus
}

// RelayClient is the interface of Client.
type RelayClient interface {
	TicketStore
	Run(ctx context.Context) error
	GetStatus() ClientStatus
}

// Implementation lets nodes and storetest run another replication protocol, such as experiments/raftstore.
type Implementation struct {
	NewServer func(ServerOptions) (ReplicaServer, error)
	NewClient func(ClientOptions) RelayClient
}

// Leaderless is this package's Implementation.
var Leaderless = Implementation{
	NewServer: func(options ServerOptions) (ReplicaServer, error) { return NewServer(options) },
	NewClient: func(options ClientOptions) RelayClient { return NewClient(options) },
}
