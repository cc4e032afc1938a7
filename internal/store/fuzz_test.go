package store

import (
	"bytes"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

func FuzzMessages(f *testing.F) {
	call := AppendCall(nil, &Call{Epoch: 1, Generation: 1, SessionExpiry: 1, Claim: 1})
	f.Add(append(startMessage(kindCalls, 0), call...))
	f.Add(newVotingReplica(1).handleCalls(call))
	f.Add(encodePeerRequest(peerRequest{senderIndex: 1, incarnation: 1}))
	f.Add(encodePeerReply(peerReply{senderIndex: 1, records: make([]byte, recordSize)}))
	f.Fuzz(func(t *testing.T, message []byte) {
		core := newVotingReplica(0)
		if core.handleRequest(message, nil) == nil {
			if _, _, err := parseMessage(core.next.replies[0].message); err != nil {
				t.Errorf("reply is invalid: %v", err)
			}
		}
		core.enterPhase(phaseMerging)
		if core.handlePeerReply(simulationStart, 1, message) == nil && core.phase == phaseVoting {
			t.Error("one peer's reply completed the recovery")
		}
		client := newQuorum(time.Second, core.drawRandom, func(int, []byte) {})
		client.startRedemption(simulationStart, RedeemRequest{}, nil)
		if client.handleResults(simulationStart, 1, message) == nil && len(client.completions) > 0 {
			t.Error("one replica's reply completed a call")
		}
	})
}

// FuzzLog checks that any segment is either refused or replays to a state that survives a rewrite.
func FuzzLog(f *testing.F) {
	rewriteLog := func(tb testing.TB, records []byte, state replicaState) *simulatedDisk {
		target := &simulatedDisk{}
		if err := (&commit{startsSegment: true, records: records, state: &state}).writeTo(target); err != nil {
			tb.Fatal(err)
		}
		return target
	}
	f.Add(rewriteLog(f, appendRecord(nil, control.SessionID{1}, Record{1, 9, 100}), replicaState{generation: 1}).segments[0].data)
	f.Fuzz(func(t *testing.T, segment []byte) {
		expected, err := replayLog(&simulatedDisk{segments: []simulatedSegment{{data: segment}}}, simulationLimits.bucketCount)
		if err != nil {
			return
		}
		records, _ := expected.table.appendPage(nil, 0, math.MaxInt)
		expected.discardedBytes = 0
		if actual := rewriteLog(t, records, expected.state).mustReplay(); !reflect.DeepEqual(actual, expected) {
			t.Errorf("rewritten log = %+v, expected %+v", actual, expected)
		}
	})
}

func FuzzHistory(f *testing.F) {
	f.Add(bytes.Repeat([]byte{protocolVersion}, historyEntrySize+1))
	f.Fuzz(func(t *testing.T, data []byte) {
		if entries, err := parseHistory(data); err == nil && len(entries) != len(data)/historyEntrySize {
			t.Errorf("%d bytes gave %d entries", len(data), len(entries))
		}
	})
}
