package raftstore

import (
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/liverelay/liverelay/internal/store"
)

// drawMemberID names a disk. An empty disk has forgotten its votes and acknowledgments, so it gets a
// new ID, and counts toward no quorum until the other two have committed the replacement of the old ID.
func drawMemberID(replicaIndex int) uint64 {
	return (1+rand.Uint64N(1<<60))*store.ReplicaCount + uint64(replicaIndex)
}

func getReplicaIndex(memberID uint64) int { return int(memberID % store.ReplicaCount) }

func (s *server) requestMembership() {
	message := byteOrder.AppendUint64([]byte{kindJoin}, s.storage.memberID)
	message = byteOrder.AppendUint64(message, s.storage.getGeneration())
	for _, queue := range s.peerQueues {
		queue.EnqueueMessage(message)
	}
}

// handleJoin makes one step toward admitting memberID, which repeats its request at each tick.
func (s *server) handleJoin(memberID, generation uint64) error {
	voters, replicaIndex := s.storage.members.Voters, getReplicaIndex(memberID)
	if s.options.Index == 0 && s.storage.getGeneration() == 0 {
		if s.emptyMemberIDs[0], s.emptyMemberIDs[replicaIndex] = s.storage.memberID, memberID; generation != 0 {
			s.emptyMemberIDs[replicaIndex] = 0
		}
		if !slices.Contains(s.emptyMemberIDs[:], 0) {
			return s.bootstrapCluster()
		}
	}
	if !s.isLeader() || slices.Contains(voters, memberID) {
		return nil
	}
	change := &raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &memberID}
	if index := slices.IndexFunc(voters, func(id uint64) bool { return getReplicaIndex(id) == replicaIndex }); index >= 0 {
		if len(voters) < store.ReplicaCount {
			return nil // A single voter would commit on one disk.
		}
		change = &raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &voters[index]}
	}
	_ = s.node.ProposeConfChange(change) // Raft ignores it while another change is pending.
	return nil
}

// bootstrapCluster runs on replica 0 once all three disks are known to be empty.
func (s *server) bootstrapCluster() error {
	first := new(uint64(1))
	members := raftpb.EnsureConfState(&raftpb.ConfState{Voters: slices.Sorted(slices.Values(s.emptyMemberIDs[:]))})
	err := s.storage.saveReady(&raft.Ready{
		HardState: &raftpb.HardState{Term: first, Commit: first},
		Snapshot: &raftpb.Snapshot{
			Data:     newStateMachine(max(rand.Uint64(), 1)).encodeSnapshot(),
			Metadata: &raftpb.SnapshotMetadata{ConfState: members, Index: first, Term: first},
		},
	})
	if err != nil {
		return err
	}
	if err := s.startNode(); err != nil {
		return err
	}
	s.isPreferredLeader = true
	return s.node.Campaign()
}

// reclaimLeadership undoes spurious elections, so that a fault on replica 0 always hits the leader.
// It has no effect while that replica's disk is slow, or after its restart.
func (s *server) reclaimLeadership() {
	if s.isPreferredLeader && !s.isLeader() && s.lastSyncDuration < s.electionTimeout/2 {
		s.node.TransferLeader(s.storage.memberID)
	}
}
