package replica

import (
	"time"

	"github.com/liverelay/liverelay/internal/store/protocol"
)

// Ledger is a replica's content, and the rule that grants each epoch of a session to at most one claim. Any
// two quorums share a replica, so a ticket is redeemed at most once (P2).
type Ledger struct {
	Table  *Table
	State  protocol.ReplicaState
	Limits Limits
}

// NewLedger returns a ledger without records.
func NewLedger(limits Limits, generation uint64) *Ledger {
	return &Ledger{
		Table:  newTable(limits.BucketCount),
		State:  protocol.ReplicaState{Generation: generation},
		Limits: limits,
	}
}

// ApplyCall applies an issue or a redemption. It appends the changed record, if any, to records, which must
// be durable before the verdict is sent.
func (l *Ledger) ApplyCall(records []byte, call *protocol.Call) ([]byte, protocol.Verdict) {
	value, exists := l.Table.FindEntry(call.Session)
	if !exists && l.Table.entryCount >= l.Limits.MaxSessionCount {
		return records, protocol.VerdictUnavailable
	}
	verdict := protocol.VerdictGranted
	if call.IsRedemption() {
		switch {
		case call.Generation != l.State.Generation || call.SessionExpiry <= l.State.Watermark:
			return records, protocol.VerdictSpent
		case call.Epoch == value.RedeemedEpoch && call.Claim == value.Claim:
			return records, value.Verdict
		case call.Epoch <= value.RedeemedEpoch:
			return records, protocol.VerdictSpent
		case call.Epoch > value.IssuedEpoch:
			verdict = protocol.VerdictUnconfirmed
		}
		value.RedeemedEpoch = call.Epoch
		value.Claim = call.Claim
		value.Verdict = verdict
	}
	// Dropping a redeemed record raises the watermark to SessionExpiry, which refuses the whole session.
	value.mergeRecord(protocol.Record{IssuedEpoch: call.ThroughEpoch, Expiry: max(call.Expiry, call.SessionExpiry)})
	l.Table.PutEntry(call.Session, value)
	return protocol.AppendRecord(records, call.Session, value.Record), verdict
}

// ExpireBucket drops the expired records of one bucket, and raises the watermark past them.
func (l *Ledger) ExpireBucket(bucketIndex int, wallTime time.Time) {
	latestExpiry := l.Table.dropExpired(bucketIndex, wallTime.Unix(), l.Limits.MaxResumedCount/l.Limits.BucketCount)
	l.State.Watermark = max(l.State.Watermark, latestExpiry)
}
