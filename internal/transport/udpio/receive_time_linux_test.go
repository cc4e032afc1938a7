package udpio

import (
	"testing"
	"time"
)

func TestReceiveTimeExcludesTheTimeInTheSocketBuffer(t *testing.T) {
	const queueDelay = 20 * time.Millisecond
	server, client := openPair(t, "0.0.0.0:0")
	// The kernel enables timestamps asynchronously, and until then stamps a datagram when it is read.
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); {
		sendTime := time.Now()
		WriteDatagram(client, Path{Remote: server.GetLocalAddress()}, []byte("request"))
		client.Flush()
		time.Sleep(queueDelay)
		readTime := time.Now()
		receiveTime := readDatagramCount(t, server, 1)[0].ReceiveTime
		if receiveTime.Before(sendTime.Add(-maxClockDrift)) {
			t.Fatalf("ReceiveTime is %v before the send", sendTime.Sub(receiveTime))
		}
		if readTime.Sub(receiveTime) >= queueDelay-maxClockDrift {
			return
		}
	}
	t.Fatalf("no ReceiveTime was %v before its read", queueDelay)
}

func TestReceiveTimeIgnoresWallClockSteps(t *testing.T) {
	const age = 30 * time.Millisecond
	for step, expectedAge := range map[time.Duration]time.Duration{0: age, time.Hour: 0, -10 * time.Millisecond: 0} {
		now := time.Now()
		var clock receiveClock
		clock.markEmpty(now.Add(-time.Second))
		clock.emptyWallTime -= step
		if actual := now.Sub(clock.convertTimestamp(now, getWallTime(now)-age-step)); actual != expectedAge {
			t.Errorf("age after a step of %v = %v, expected %v", step, actual, expectedAge)
		}
	}
}
