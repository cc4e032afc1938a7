package raftstore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/liverelay/liverelay/internal/store/link"
	"github.com/liverelay/liverelay/internal/store/protocol"
)

// maxFragmentSize is below the frame limit, which snapshots exceed.
const maxFragmentSize = 1 << 20

// newRequestHandler decodes one connection's messages on its goroutine, and passes them to the Raft loop.
func (s *server) newRequestHandler(ctx context.Context, replies *link.SendQueue) func([]byte) error {
	var fragments []byte
	return func(request []byte) error {
		var task func() error
		switch kind, body := request[0], request[1:]; {
		case kind == kindCalls && len(body)%protocol.CallSize == 0:
			task = func() error { s.proposeCalls(body, replies); return nil }
		case kind == kindWatch:
			task = func() error { s.watchers[replies] = time.Now(); s.announceLeadership(replies); return nil }
		case kind == kindJoin && len(body) == 16:
			task = func() error { return s.handleJoin(byteOrder.Uint64(body), byteOrder.Uint64(body[8:])) }
		case kind == kindFragment:
			fragments = append(fragments, body...)
			return nil
		case kind == kindRaft:
			if fragments != nil {
				body, fragments = append(fragments, body...), nil
			}
			message := &raftpb.Message{}
			if err := proto.Unmarshal(body, message); err != nil {
				return err
			}
			task = func() error { s.stepNode(message); return nil }
		default:
			return fmt.Errorf("invalid request of kind %d with %d bytes", kind, len(body))
		}
		select {
		case s.tasks <- task:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *server) stepNode(message *raftpb.Message) {
	// Raft does not check the recipient, which may be this replica's previous disk.
	if message.GetTo() == s.storage.memberID {
		_ = s.node.Step(message) // Fails for a response from a removed member.
	}
}

func (s *server) sendMessages(messages []*raftpb.Message) error {
	for _, message := range messages {
		queue := s.peerQueues[getReplicaIndex(message.GetTo())]
		if queue == nil {
			continue
		}
		encoded, err := proto.Marshal(message)
		if err != nil {
			return err
		}
		var frames [][]byte
		for fragment := range slices.Chunk(encoded, maxFragmentSize) {
			frames = append(frames, append([]byte{kindFragment}, fragment...))
		}
		frames[len(frames)-1][0] = kindRaft
		queue.EnqueueMessages(frames...)
		if message.GetType() == raftpb.MsgSnap {
			// If the snapshot is lost, the follower rejects the next append and gets another.
			s.node.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
		}
	}
	return nil
}

func (s *server) announceLeadership(client *link.SendQueue) {
	if s.isLeader() {
		client.EnqueueMessage(byteOrder.AppendUint64([]byte{kindLeader}, s.node.BasicStatus().GetTerm()))
	}
}
