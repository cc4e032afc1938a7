package receiver

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/chunk"
)

func TestSilenceTimeoutIsLongerOnlyJustAfterAChangeOfRelay(t *testing.T) {
	const rtt = 20 * time.Millisecond
	now := time.Unix(1000, 0)
	receiver := New(now, Config{})
	requireTimeout := func(elapsed, expected time.Duration) {
		t.Helper()
		receiver.silence.recordPacket(elapsed, false)
		if timeout := receiver.SilenceDeadline().Sub(now) - elapsed; timeout != expected {
			t.Fatalf("timeout after %v = %v, expected %v", elapsed, timeout, expected)
		}
	}
	receiver.StartConnection(now, 2, rtt)
	requireTimeout(rtt, usualSilenceTimeout)
	receiver.StartConnection(now.Add(time.Second), 4, rtt)
	requireTimeout(time.Second+rtt, herdSilenceTimeout)
	requireTimeout(time.Second+herdDuration, usualSilenceTimeout)
}

func TestLateRelayGetsFewerReports(t *testing.T) {
	for timeout, expectedCount := range map[time.Duration]uint64{
		0: 8, chunk.MinHintedSilenceTimeout: 8, chunk.MaxHintedSilenceTimeout: 5,
	} {
		peer := newTestPeer(Config{})
		peer.receiver.silence.recordHint(0, chunk.OverloadHint{SilenceTimeout: timeout, Lifetime: chunk.MaxHintLifetime})
		var reportCount uint64
		for range 2 { // The first round has the frequent reports of a new path.
			previousCount := peer.receiver.statistics.FeedbackCount
			for range 40 {
				peer.sendPackets(chunk.TypeKeepalive, nil)
				peer.pollFor(chunk.KeepaliveInterval)
			}
			reportCount = peer.receiver.statistics.FeedbackCount - previousCount
		}
		if reportCount != expectedCount {
			t.Errorf("hinted timeout = %v: %d reports in 2 s, expected %d", timeout, reportCount, expectedCount)
		}
	}
}
