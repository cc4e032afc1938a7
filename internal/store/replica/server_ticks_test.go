package replica

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/store/protocol"
)

func TestTicksAreBatchedOnlyWithoutBackgroundWork(t *testing.T) {
	for name, test := range map[string]struct {
		modifyReplica     func(*Replica)
		expectedTickCount int
	}{
		"idle":        {func(*Replica) {}, maxTicksPerWakeup},
		"recovering":  {func(r *Replica) { r.enterPhase(PhaseMerging) }, 1},
		"compacting":  {func(r *Replica) { r.Limits.CompactionStepSize = protocol.RecordSize; r.startCompaction() }, 1},
		"large table": {func(r *Replica) { r.Limits.MaxSessionCount = 2 * r.Table.entryCount }, 1},
	} {
		r := New(Config{DrawRandom: protocol.NewRandomSource(), SendToPeer: func(int, []byte) {}}, NewLedger(DefaultLimits, 0))
		for index := range byte(100) {
			r.Table.PutEntry(ids.SessionID{15: index}, Entry{Record: protocol.Record{Expiry: time.Now().Add(time.Hour).Unix()}})
		}
		r.enterPhase(PhaseVoting)
		test.modifyReplica(r)
		server := &Server{options: ServerOptions{Now: time.Now}, replica: r}
		if tickCount := server.runTicks(); tickCount != test.expectedTickCount {
			t.Errorf("%s: runTicks returned %d, expected %d", name, tickCount, test.expectedTickCount)
		}
	}
}
