package store

import (
	"fmt"
	"math"
	"time"
)

// StateMachine is one replica's records and rules, without replication or I/O. Another Implementation
// replicates it. It is not safe for concurrent use.
type StateMachine struct{ replica replica }

// NewStateMachine returns a state machine without records.
func NewStateMachine(generation uint64) *StateMachine {
	return &StateMachine{replica{
		replicaConfig: replicaConfig{limits: defaultLimits},
		table:         newTable(BucketCount), state: replicaState{generation: generation}, phase: phaseVoting,
	}}
}

// ParseStateMachine reverses EncodeSnapshot.
func ParseStateMachine(snapshot []byte) (*StateMachine, error) {
	if len(snapshot) < stateSize || (len(snapshot)-stateSize)%recordSize != 0 {
		return nil, fmt.Errorf("store snapshot has an invalid size of %d bytes", len(snapshot))
	}
	m := NewStateMachine(0)
	m.replica.state = decodeState(snapshot)
	m.replica.table.mergeRecords(snapshot[stateSize:])
	return m, nil
}

// EncodeSnapshot omits the claims, so a restored machine answers a repeated redemption with VerdictSpent.
func (m *StateMachine) EncodeSnapshot() []byte {
	snapshot := make([]byte, 0, stateSize+recordSize*m.replica.table.entryCount)
	snapshot, _ = m.replica.table.appendPage(appendState(snapshot, m.replica.state), 0, math.MaxInt)
	return snapshot
}

// ApplyCall applies an issue or a redemption.
func (m *StateMachine) ApplyCall(call *Call) Verdict {
	m.replica.next.records = m.replica.next.records[:0]
	verdict := m.replica.applyCall(call)
	m.replica.counters.countVerdict(call, verdict)
	return verdict
}

// ExpireBucket drops the expired records of one bucket. bucketIndex is below BucketCount.
func (m *StateMachine) ExpireBucket(bucketIndex int, wallTime time.Time) {
	m.replica.expireBucket(bucketIndex, wallTime)
}

// GetStatus leaves Voting and the commit totals zero.
func (m *StateMachine) GetStatus() ServerStatus { return m.replica.getStatus() }
