package mediasim

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/loadtest/link"
)

func TestLargeBatchesHalveTheSmallPacketsBehindAQueue(t *testing.T) {
	const duration = 25 * time.Second
	show := NewShow(Generation{End: duration, Renditions: []Rendition{{Kbps: 64, KeyframeBytes: 2500}}, GOPs: []time.Duration{2 * time.Second}, Audio: true})
	count := func(limits congestion.ServiceLimits) (packetCount, frameCount int) {
		for seed := range uint64(5) {
			result := RunTrial(Trial{
				Seed: seed, Show: show, JoinTime: 3 * time.Second, EndTime: duration, Limits: limits,
				Link: link.Parameters{RTT: 600 * time.Millisecond, LossPercent: 10},
			})
			if result.Err != nil {
				t.Fatal(result.Err)
			}
			packetCount, frameCount = packetCount+result.SteadyCost.PacketCount, frameCount+len(result.Video)+len(result.Audio)
		}
		return packetCount, frameCount
	}
	usualPacketCount, usualFrameCount := count(congestion.ServiceLimits{})
	packetCount, frameCount := count(congestion.ServiceLimits{UsesLargeBatches: true})
	if 2*packetCount > usualPacketCount || frameCount < usualFrameCount*95/100 {
		t.Errorf("%d packets for %d frames, expected at most half of %d packets for 95%% of %d frames", packetCount, frameCount, usualPacketCount, usualFrameCount)
	}
}
