package raftstore

import (
	"fmt"
	"math"
	"time"

	"github.com/liverelay/liverelay/internal/store/protocol"
	"github.com/liverelay/liverelay/internal/store/replica"
)

// stateMachine is what Raft replicates: the product's ledger. It is not safe for concurrent use.
type stateMachine struct {
	*replica.Ledger
	counters replica.ServerCounters
}

func newStateMachine(generation uint64) *stateMachine {
	return &stateMachine{Ledger: replica.NewLedger(replica.DefaultLimits, generation)}
}

// parseStateMachine reverses encodeSnapshot.
func parseStateMachine(snapshot []byte) (*stateMachine, error) {
	if len(snapshot) < protocol.StateSize || (len(snapshot)-protocol.StateSize)%protocol.RecordSize != 0 {
		return nil, fmt.Errorf("store snapshot has an invalid size of %d bytes", len(snapshot))
	}
	m := newStateMachine(0)
	m.State = protocol.DecodeState(snapshot)
	m.Table.MergeRecords(snapshot[protocol.StateSize:])
	return m, nil
}

// encodeSnapshot omits the claims, so a restored machine answers a repeated redemption with VerdictSpent.
func (m *stateMachine) encodeSnapshot() []byte {
	snapshot, _ := m.Table.AppendPage(protocol.AppendState(nil, m.State), 0, math.MaxInt)
	return snapshot
}

// applyCall discards the changed record, because the Raft log already holds the call.
func (m *stateMachine) applyCall(call *protocol.Call) protocol.Verdict {
	var record [protocol.RecordSize]byte
	_, verdict := m.ApplyCall(record[:0], call)
	m.counters.CountVerdict(call, verdict)
	return verdict
}

func (m *stateMachine) status() replica.ServerStatus {
	return replica.ServerStatus{
		Generation: m.State.Generation, Watermark: time.Unix(m.State.Watermark, 0),
		SessionCount: m.Table.Len(), ServerCounters: m.counters,
	}
}
