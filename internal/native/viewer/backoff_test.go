package viewer

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/native/control"
)

// countRequestsInSilence returns what a viewer sends while no datagram reaches it. hint may be the zero value.
func countRequestsInSilence(t *testing.T, hint chunk.OverloadHint, duration time.Duration) (udpCount, tcpCount int) {
	s := startPlaying(t)
	for _, c := range s.relays[0].connections {
		c.sender.AnnounceOverload(s.Now(), c.writer, hint)
	}
	s.runFor(cleanRTT)
	s.dropDatagram = func(d queuedDatagram) bool {
		switch {
		case d.direction != link.Uplink || !control.IsControl(d.data):
		case d.source.TCP:
			tcpCount++
		default:
			udpCount++
		}
		return d.direction == link.Downlink
	}
	s.runFor(duration)
	return udpCount, tcpCount
}

func TestRequestsBackOffOnlyDuringAHint(t *testing.T) {
	hint := chunk.OverloadHint{SilenceTimeout: 500 * time.Millisecond, Lifetime: 3 * time.Second}
	if udpCount, _ := countRequestsInSilence(t, hint, 400*time.Millisecond); udpCount > 0 {
		t.Errorf("%d requests within the hinted timeout, expected 0", udpCount)
	}
	tunnelCount, tunnelTCPCount := countRequestsInSilence(t, chunk.OverloadHint{}, 2500*time.Millisecond)
	udpCount, tcpCount := countRequestsInSilence(t, hint, 2500*time.Millisecond)
	if udpCount == 0 || 3*udpCount > tunnelCount || tcpCount > 0 || tunnelTCPCount == 0 {
		t.Errorf("UDP and TCP requests = %d and %d with a hint, and %d and %d without; expected a third and no TCP",
			udpCount, tcpCount, tunnelCount, tunnelTCPCount)
	}
}

func TestBackoffOutlastsTheHintAndAllowsForTheRelaysDelay(t *testing.T) {
	hint := chunk.OverloadHint{SilenceTimeout: chunk.LongHintedSilenceTimeout, Lifetime: time.Second}
	// A round has a restart and up to three probes.
	for duration, maxCount := range map[time.Duration]int{time.Second: 4, 6 * time.Second: 32} {
		if udpCount, _ := countRequestsInSilence(t, hint, duration); udpCount == 0 || udpCount > maxCount {
			t.Errorf("%d requests in %v, expected 1 to %d", udpCount, duration, maxCount)
		}
	}
}
