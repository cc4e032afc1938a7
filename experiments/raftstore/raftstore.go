// Package raftstore is the ticket store on go.etcd.io/raft, built for the comparison in
// journal/store-leaderless-or-raft.md. It shares the records, rules, framing and segment files of
// package store, so only replication differs. It is not part of the liverelay binary.
package raftstore

import (
	"encoding/binary"
	"time"

	"github.com/liverelay/liverelay/internal/store"
)

// DefaultElectionTimeout makes followers campaign after 100 to 200 ms, so that one election fits
// within store.DefaultTimeout.
const DefaultElectionTimeout = 100 * time.Millisecond

// The first byte of a message.
const (
	kindCalls    = iota + 1 // Client to leader: calls.
	kindResults             // Leader to client: the generation, then each call's ID and verdict.
	kindWatch               // Client to every replica: requests kindLeader for two watchIntervals.
	kindLeader              // Leader to client: its term.
	kindRaft                // The end of a raftpb.Message.
	kindFragment            // An earlier part of a raftpb.Message.
	kindJoin                // A replica without a leader to its peers: its member ID and generation.
)

const (
	resultSize    = 9
	watchInterval = time.Second
)

var byteOrder = binary.BigEndian

// NewImplementation returns the Raft store. electionTimeout must be at least 20 ms.
func NewImplementation(electionTimeout time.Duration) store.Implementation {
	return store.Implementation{
		NewServer: func(options store.ServerOptions) (store.ReplicaServer, error) {
			return newServer(options, electionTimeout)
		},
		NewClient: func(options store.ClientOptions) store.RelayClient { return newClient(options) },
	}
}
