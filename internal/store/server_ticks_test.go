package store

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

func TestTicksAreBatchedOnlyWithoutBackgroundWork(t *testing.T) {
	for name, test := range map[string]struct {
		modifyReplica     func(*replica)
		expectedTickCount int
	}{
		"idle":        {func(*replica) {}, maxTicksPerWakeup},
		"recovering":  {func(r *replica) { r.enterPhase(phaseMerging) }, 1},
		"compacting":  {func(r *replica) { r.limits.compactionStepSize = recordSize; r.startCompaction() }, 1},
		"large table": {func(r *replica) { r.limits.maxSessionCount = 2 * r.table.entryCount }, 1},
	} {
		r := newReplica(replicaConfig{limits: defaultLimits, drawRandom: newRandomSource(), sendToPeer: func(int, []byte) {}}, diskContents{table: newTable(BucketCount)})
		for index := range byte(100) {
			r.table.putEntry(control.SessionID{15: index}, entry{Record: Record{Expiry: time.Now().Add(time.Hour).Unix()}})
		}
		r.enterPhase(phaseVoting)
		test.modifyReplica(r)
		server := &Server{options: ServerOptions{Now: time.Now}, replica: r}
		if tickCount := server.runTicks(); tickCount != test.expectedTickCount {
			t.Errorf("%s: runTicks returned %d, expected %d", name, tickCount, test.expectedTickCount)
		}
	}
}
