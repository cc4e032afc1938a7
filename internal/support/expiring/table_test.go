package expiring

import (
	"testing"
	"time"
)

func TestTableNeverAcceptsKeyTwice(t *testing.T) {
	var table Table[struct{}]
	startTime := time.Unix(1_000_000, 0)
	for index, step := range []struct {
		key         string
		now, expiry time.Duration
		expected    bool
	}{
		{"a", 0, time.Minute, true},
		{"a", 30 * time.Second, time.Minute, false},
		{"expired", 31 * time.Second, 31 * time.Second, false},
		{"b", time.Hour, 2 * time.Hour, true},
		{"a", 0, time.Minute, false}, // The clock steps back after the sweep.
	} {
		if isAdded := table.Add(startTime.Add(step.now), step.key, struct{}{}, startTime.Add(step.expiry)); isAdded != step.expected {
			t.Errorf("step %d: Add = %v", index, isAdded)
		}
	}
	if len(table.entries) != 1 {
		t.Errorf("the table has %d entries, expected 1", len(table.entries))
	}
}
