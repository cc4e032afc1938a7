package replica

import (
	"testing"

	"github.com/liverelay/liverelay/internal/store/protocol"
)

var testLimits = Limits{BucketCount: 4, MaxSessionCount: 1000, PageSize: 12 * protocol.RecordSize}

func newVotingReplica(index int) *Replica {
	config := Config{Index: index, DrawRandom: func() uint64 { return 0 }, SendToPeer: func(int, []byte) {}}
	core := New(config, NewLedger(testLimits, 1))
	core.Phase = PhaseVoting
	return core
}

func TestStalledDiskBoundsWaitingRequests(t *testing.T) {
	core, request := newVotingReplica(0), append(protocol.StartMessage(protocol.KindCalls, 0), make([]byte, protocol.MaxBatchSize)...)
	for range 2 * maxCommitMessageBytes / protocol.MaxBatchSize {
		if err := core.HandleRequest(request, nil); err != nil {
			t.Fatal(err)
		}
	}
	if core.next.messageBytes > maxCommitMessageBytes+2*protocol.MaxBatchSize || core.counters.DroppedMessageCount == 0 {
		t.Errorf("%d bytes wait after %d drops, expected about %d", core.next.messageBytes, core.counters.DroppedMessageCount, maxCommitMessageBytes)
	}
}
