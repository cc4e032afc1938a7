package replica

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/store/protocol"
)

func TestExcessResumedSessionsAreDroppedOldestFirstAndStaySpent(t *testing.T) {
	ledger := NewLedger(Limits{BucketCount: 1, MaxSessionCount: 10, MaxResumedCount: 2}, 1)
	var claim uint64
	refreshAndRedeem := func(number byte, epoch ids.Epoch, expected protocol.Verdict) {
		t.Helper()
		call := protocol.Call{Session: ids.SessionID{number}, ThroughEpoch: 8, Expiry: 100}
		ledger.ApplyCall(nil, &call)
		claim++
		call.Epoch, call.Generation, call.SessionExpiry, call.Claim = epoch, 1, 1000+int64(number), claim
		if _, verdict := ledger.ApplyCall(nil, &call); verdict != expected {
			t.Fatalf("session %d, epoch %d: verdict = %d, expected %d", number, epoch, verdict, expected)
		}
	}
	for number := range byte(4) {
		refreshAndRedeem(number, 1, protocol.VerdictGranted)
	}
	ledger.ApplyCall(nil, &protocol.Call{Session: ids.SessionID{9}, ThroughEpoch: 8, Expiry: 100})
	ledger.ExpireBucket(0, time.Unix(50, 0))
	if count := ledger.Table.Len(); count != 3 {
		t.Fatalf("session count = %d, expected 2 resumed sessions and 1 other", count)
	}
	for number, expected := range []protocol.Verdict{protocol.VerdictSpent, protocol.VerdictSpent, protocol.VerdictGranted, protocol.VerdictGranted} {
		refreshAndRedeem(byte(number), 1, protocol.VerdictSpent)
		refreshAndRedeem(byte(number), 2, expected)
	}
}
