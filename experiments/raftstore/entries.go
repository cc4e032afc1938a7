package raftstore

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/liverelay/liverelay/internal/store/link"
	"github.com/liverelay/liverelay/internal/store/protocol"
	"github.com/liverelay/liverelay/internal/store/replica"
)

// An entry's data is a kind, a 64-bit argument and a body.
const (
	entryCalls  = iota + 1 // A random proposal ID, and the calls.
	entryExpiry            // The leader's Unix time, and the index of the first of ticksPerExpiry buckets.

	entryHeaderSize = 9
	// ticksPerExpiry gives the leaderless store's rate of one bucket per tick.
	ticksPerExpiry = 8
)

// proposeCalls drops the calls at a follower. The client repeats them when a leader announces itself.
func (s *server) proposeCalls(calls []byte, replies *link.SendQueue) {
	proposalID := rand.Uint64()
	if s.node.Propose(append(byteOrder.AppendUint64([]byte{entryCalls}, proposalID), calls...)) == nil {
		s.proposals[proposalID] = replies
	}
}

func (s *server) proposeExpiry() {
	data := byteOrder.AppendUint64([]byte{entryExpiry}, uint64(s.options.Now().Unix()))
	_ = s.node.Propose(byteOrder.AppendUint16(data, uint16(s.tickCount%replica.BucketCount))) // Fails at a follower.
}

func (s *server) applyEntry(entry *raftpb.Entry) error {
	syncTime := cmp.Or(s.syncTimes[entry.GetIndex()], time.Now())
	delete(s.syncTimes, entry.GetIndex())
	s.storage.appliedIndex, s.storage.appliedTerm = entry.GetIndex(), entry.GetTerm()
	if entry.GetType() == raftpb.EntryConfChange {
		change := &raftpb.ConfChange{}
		if err := proto.Unmarshal(entry.Data, change); err != nil {
			return err
		}
		s.storage.members = s.node.ApplyConfChange(change)
		return nil
	}
	if len(entry.Data) == 0 {
		return nil
	}
	argument, body := byteOrder.Uint64(entry.Data[1:]), entry.Data[entryHeaderSize:]
	if entry.Data[0] == entryCalls {
		return s.applyCalls(argument, body, syncTime)
	}
	for offset := range ticksPerExpiry {
		s.storage.machine.ExpireBucket(int(byteOrder.Uint16(body))+offset, time.Unix(int64(argument), 0))
	}
	return nil
}

func (s *server) applyCalls(proposalID uint64, calls []byte, syncTime time.Time) error {
	verdicts := make([]protocol.Verdict, 0, len(calls)/protocol.CallSize)
	reply := slices.Grow(byteOrder.AppendUint64([]byte{kindResults}, s.storage.getGeneration()), cap(verdicts)*resultSize)
	for item := range slices.Chunk(calls, protocol.CallSize) {
		call := protocol.DecodeCall(item)
		verdict := s.storage.machine.applyCall(&call)
		verdicts, reply = append(verdicts, verdict), append(byteOrder.AppendUint64(reply, call.ID), byte(verdict))
	}
	if s.audit != nil {
		if err := s.audit.WriteCalls(s.storage.machine, syncTime, calls, verdicts); err != nil {
			return err
		}
	}
	if client := s.proposals[proposalID]; client != nil {
		delete(s.proposals, proposalID)
		client.EnqueueMessage(reply)
	}
	return nil
}
