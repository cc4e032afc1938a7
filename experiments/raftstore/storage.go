package raftstore

import (
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/liverelay/liverelay/internal/store/replica"
)

const (
	// blockKind is also the format version. The payload is a raftpb.Message with the member ID (From),
	// the hard state, new entries and, in a segment's first block, a snapshot if there is one.
	blockKind = 1
	// maxSegmentSize is 2 million calls. A snapshot blocks the Raft loop, so snapshots are rare.
	maxSegmentSize = 128 << 20
	// retainedEntryCount lets a follower that is slightly behind a compaction continue without a snapshot.
	retainedEntryCount = 256
)

// storage is the Raft log in memory and on disk, and the state that it has been applied to.
type storage struct {
	*raft.MemoryStorage
	disk        *replica.FileDisk
	segmentSize int
	memberID    uint64
	hardState   *raftpb.HardState

	machine                   *stateMachine
	members                   *raftpb.ConfState
	appliedIndex, appliedTerm uint64
}

func openStorage(disk *replica.FileDisk, replicaIndex int) (*storage, error) {
	s := &storage{
		MemoryStorage: raft.NewMemoryStorage(), disk: disk, memberID: drawMemberID(replicaIndex),
		hardState: &raftpb.HardState{}, machine: newStateMachine(0), members: raftpb.EnsureConfState(nil),
	}
	segments, err := disk.ReadSegments()
	if err != nil {
		return nil, err
	}
	for _, segment := range segments {
		for kind, payload, remainder := replica.CutBlock(segment); kind != 0; kind, payload, remainder = replica.CutBlock(remainder) {
			if err := s.replayBlock(kind, payload); err != nil {
				return nil, err
			}
		}
	}
	return s, s.startSegment() // The previous segment may end in a torn block.
}

func (s *storage) replayBlock(kind byte, payload []byte) error {
	if kind != blockKind {
		return fmt.Errorf("log block has kind %d, expected %d", kind, blockKind)
	}
	var block raftpb.Message
	if err := proto.Unmarshal(payload, &block); err != nil {
		return err
	}
	s.memberID, s.hardState = block.GetFrom(), &raftpb.HardState{Term: block.Term, Vote: block.Vote, Commit: block.Commit}
	if !raft.IsEmptySnap(block.Snapshot) {
		if err := s.restoreSnapshot(block.Snapshot); err != nil {
			return err
		}
	}
	return s.Append(block.Entries)
}

func (s *storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.hardState, s.members, nil
}

// Snapshot encodes the applied state on demand, so that it always includes the newest member.
func (s *storage) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{
		Data:     s.machine.encodeSnapshot(),
		Metadata: &raftpb.SnapshotMetadata{ConfState: s.members, Index: new(s.appliedIndex), Term: new(s.appliedTerm)},
	}, nil
}

func (s *storage) restoreSnapshot(snapshot *raftpb.Snapshot) error {
	machine, err := parseStateMachine(snapshot.Data)
	if err != nil {
		return err
	}
	metadata := snapshot.Metadata
	s.machine, s.members, s.appliedIndex, s.appliedTerm = machine, metadata.ConfState, metadata.GetIndex(), metadata.GetTerm()
	s.MemoryStorage = raft.NewMemoryStorage()
	return s.ApplySnapshot(&raftpb.Snapshot{Metadata: metadata})
}

// getGeneration returns zero before the first snapshot.
func (s *storage) getGeneration() uint64 { return s.machine.State.Generation }

// saveReady is the group commit: at most one write and one fsync, except for snapshots.
func (s *storage) saveReady(ready *raft.Ready) error {
	if !raft.IsEmptyHardState(ready.HardState) {
		s.hardState = ready.HardState
	}
	hasSnapshot := !raft.IsEmptySnap(ready.Snapshot)
	if hasSnapshot {
		if err := s.restoreSnapshot(ready.Snapshot); err != nil {
			return err
		}
	}
	switch err := s.Append(ready.Entries); {
	case err != nil:
		return err
	case hasSnapshot || s.segmentSize > maxSegmentSize:
		return s.startSegment()
	case ready.MustSync:
		return s.writeBlock(nil, ready.Entries)
	}
	return nil
}

// startSegment replaces all segments by a snapshot and the entries that follow it.
func (s *storage) startSegment() (err error) {
	var entries []*raftpb.Entry
	if lastIndex, _ := s.LastIndex(); lastIndex > s.appliedIndex {
		if entries, err = s.Entries(s.appliedIndex+1, lastIndex+1, math.MaxUint64); err != nil {
			return err
		}
	}
	if firstIndex, _ := s.FirstIndex(); s.appliedIndex > firstIndex+retainedEntryCount {
		if err := s.Compact(s.appliedIndex - retainedEntryCount); err != nil {
			return err
		}
	}
	if err := s.disk.StartSegment(); err != nil {
		return err
	}
	snapshot, _ := s.Snapshot()
	if err := s.writeBlock(snapshot, entries); err != nil {
		return err
	}
	s.segmentSize = 0
	return s.disk.RemoveOldSegments()
}

func (s *storage) writeBlock(snapshot *raftpb.Snapshot, entries []*raftpb.Entry) error {
	payload, err := proto.Marshal(&raftpb.Message{
		From: &s.memberID, Term: s.hardState.Term, Vote: s.hardState.Vote, Commit: s.hardState.Commit, Snapshot: snapshot, Entries: entries,
	})
	if err != nil {
		return err
	}
	s.segmentSize += len(payload)
	if err := s.disk.AppendData(replica.AppendBlock(nil, blockKind, payload)); err != nil {
		return err
	}
	return s.disk.SyncData()
}
