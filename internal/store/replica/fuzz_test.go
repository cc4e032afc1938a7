package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/store/protocol"
)

func FuzzMessages(f *testing.F) {
	call := protocol.AppendCall(nil, &protocol.Call{Epoch: 1, Generation: 1, SessionExpiry: 1, Claim: 1})
	f.Add(append(protocol.StartMessage(protocol.KindCalls, 0), call...))
	f.Add(newVotingReplica(1).handleCalls(call))
	f.Add(protocol.EncodePeerRequest(protocol.PeerRequest{SenderIndex: 1, Incarnation: 1}))
	f.Add(protocol.EncodePeerReply(protocol.PeerReply{SenderIndex: 1, Records: make([]byte, protocol.RecordSize)}))
	f.Fuzz(func(t *testing.T, message []byte) {
		core := newVotingReplica(0)
		if core.HandleRequest(message, nil) == nil {
			if _, _, err := protocol.ParseMessage(core.next.replies[0].message); err != nil {
				t.Errorf("reply is invalid: %v", err)
			}
		}
		core.enterPhase(PhaseMerging)
		if core.HandlePeerReply(time.Unix(1_800_000_000, 0), 1, message) == nil && core.Phase == PhaseVoting {
			t.Error("one peer's reply completed the recovery")
		}
	})
}

func FuzzHistory(f *testing.F) {
	f.Add(bytes.Repeat([]byte{protocol.Version}, historyEntrySize+1))
	f.Fuzz(func(t *testing.T, data []byte) {
		if entries, err := parseHistory(data); err == nil && len(entries) != len(data)/historyEntrySize {
			t.Errorf("%d bytes gave %d entries", len(data), len(entries))
		}
	})
}
