package sender

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

func TestLateReportOfALossEndsALargeBatch(t *testing.T) {
	peer := newSimulcastPeer(t, true)
	peer.sender.SetServiceLimits(congestion.ServiceLimits{UsesLargeBatches: true})
	hint := chunk.OverloadHint{SilenceTimeout: 350 * time.Millisecond, Lifetime: 3 * time.Second}
	peer.sender.AnnounceOverload(peer.now, peer, hint)
	for age, expected := range map[time.Duration]bool{200 * time.Millisecond: true, 450 * time.Millisecond: false} {
		if canHold := peer.sender.canHoldRepair(&transfer{startTime: peer.sender.feedbackTime - age}); canHold != expected {
			t.Errorf("age = %v: canHoldRepair = %v, expected %v", age, canHold, expected)
		}
	}
}
