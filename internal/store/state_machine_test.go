package store

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

func TestExcessResumedSessionsAreDroppedOldestFirstAndStaySpent(t *testing.T) {
	m := NewStateMachine(1)
	m.replica.table, m.replica.limits.bucketCount, m.replica.limits.maxResumedCount = newTable(1), 1, 2
	refreshAndRedeem := func(number byte, epoch control.Epoch, expected Verdict) {
		t.Helper()
		call := Call{Session: control.SessionID{number}, ThroughEpoch: 8, Expiry: 100}
		m.ApplyCall(&call)
		call.Epoch, call.Generation, call.SessionExpiry, call.Claim = epoch, 1, 1000+int64(number), m.GetStatus().IssueCount
		if verdict := m.ApplyCall(&call); verdict != expected {
			t.Fatalf("session %d, epoch %d: verdict = %d, expected %d", number, epoch, verdict, expected)
		}
	}
	for number := range byte(4) {
		refreshAndRedeem(number, 1, VerdictGranted)
	}
	m.ApplyCall(&Call{Session: control.SessionID{9}, ThroughEpoch: 8, Expiry: 100})
	m.ExpireBucket(0, time.Unix(50, 0))
	if count := m.GetStatus().SessionCount; count != 3 {
		t.Fatalf("session count = %d, expected 2 resumed sessions and 1 other", count)
	}
	for number, expected := range []Verdict{VerdictSpent, VerdictSpent, VerdictGranted, VerdictGranted} {
		refreshAndRedeem(byte(number), 1, VerdictSpent)
		refreshAndRedeem(byte(number), 2, expected)
	}
}
