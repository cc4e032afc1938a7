package storesim

import (
	"math"
	"reflect"
	"testing"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/store/protocol"
	"github.com/liverelay/liverelay/internal/store/replica"
)

// FuzzLog checks that any segment is either refused or replays to a state that survives a rewrite.
func FuzzLog(f *testing.F) {
	rewriteLog := func(tb testing.TB, records []byte, state protocol.ReplicaState) *simulatedDisk {
		target := &simulatedDisk{}
		if err := (&replica.Commit{StartsSegment: true, Records: records, State: &state}).WriteToDisk(target); err != nil {
			tb.Fatal(err)
		}
		return target
	}
	f.Add(rewriteLog(f, protocol.AppendRecord(nil, ids.SessionID{1}, protocol.Record{RedeemedEpoch: 1, IssuedEpoch: 9, Expiry: 100}), protocol.ReplicaState{Generation: 1}).segments[0].data)
	f.Fuzz(func(t *testing.T, segment []byte) {
		expected, err := replica.ReplayLog(&simulatedDisk{segments: []simulatedSegment{{data: segment}}}, simulationLimits)
		if err != nil {
			return
		}
		records, _ := expected.Table.AppendPage(nil, 0, math.MaxInt)
		expected.DiscardedBytes = 0
		if actual := rewriteLog(t, records, expected.State).mustReplay(); !reflect.DeepEqual(actual, expected) {
			t.Errorf("rewritten log = %+v, expected %+v", actual, expected)
		}
	})
}
