package sender

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

func TestOnlyAnEarlyRepairOfVideoWaitsForALargeBatch(t *testing.T) {
	peer := newSimulcastPeer(t)
	peer.sender.SetServiceLimits(congestion.ServiceLimits{UsesLargeBatches: true})
	hint := chunk.OverloadHint{SilenceTimeout: 350 * time.Millisecond, Lifetime: 3 * time.Second}
	peer.sender.AnnounceOverload(peer.now, peer, hint)
	for _, test := range []struct {
		track    media.Track
		age      time.Duration
		expected bool
	}{
		{media.FirstVideoTrack, 200 * time.Millisecond, true},
		{media.FirstVideoTrack, 450 * time.Millisecond, false},
		{media.AudioTrack, 200 * time.Millisecond, false},
	} {
		lost := transfer{startTime: peer.sender.feedbackTime - test.age}
		lost.frame = &media.Frame{Track: test.track}
		if canHold := peer.sender.canHoldRepair(&lost); canHold != test.expected {
			t.Errorf("%+v: canHoldRepair = %v", test, canHold)
		}
	}
}
