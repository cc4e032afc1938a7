package qdisc

import "testing"

func TestTotalStartsAtZeroAndNeverFalls(t *testing.T) {
	first, second := queueID{interfaceIndex: 1}, queueID{interfaceIndex: 2}
	var counter DropCounter
	for index, step := range []struct {
		counts   map[queueID]uint32
		expected uint64
	}{
		{map[queueID]uint32{first: 1000}, 0},
		{map[queueID]uint32{first: 1010, second: 5}, 15},
		{map[queueID]uint32{first: 2}, 17},
	} {
		counter.addCounts(step.counts)
		if counter.total != step.expected {
			t.Errorf("step %d: total = %d, expected %d", index, counter.total, step.expected)
		}
	}
}
