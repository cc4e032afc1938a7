// Package raftstore is the ticket store on go.etcd.io/raft, built for the comparison in
// journal/store-leaderless-or-raft.md. It shares the records, rules, framing and segment files of
// package store, so only replication differs. build.sh builds a liverelay binary with it.
package raftstore

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"os"
	"time"

	"github.com/liverelay/liverelay/internal/store/replica"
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

// NewServer stands in for replica.NewServer. RAFT_ELECTION_TIMEOUT, at least 20ms, replaces DefaultElectionTimeout.
func NewServer(options replica.ServerOptions) (*server, error) {
	timeout, err := time.ParseDuration(cmp.Or(os.Getenv("RAFT_ELECTION_TIMEOUT"), DefaultElectionTimeout.String()))
	if err != nil {
		return nil, fmt.Errorf("RAFT_ELECTION_TIMEOUT: %w", err)
	}
	return newServer(options, timeout)
}
