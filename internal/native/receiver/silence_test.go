package receiver

import (
	"testing"
	"time"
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
