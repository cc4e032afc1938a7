package publisher

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

func TestSilenceDetector(t *testing.T) {
	const never = time.Minute
	for name, test := range map[string]struct {
		frameInterval, pause time.Duration
		hasKeepalives        bool
		expected             time.Duration
	}{
		"no input":                      {frameInterval: 20 * time.Millisecond, expected: time.Second},
		"only keepalives":               {frameInterval: 20 * time.Millisecond, hasKeepalives: true, expected: time.Second},
		"keepalives at 1 frame/s":       {frameInterval: time.Second, hasKeepalives: true, expected: 5 * time.Second},
		"keepalives and a silent host":  {frameInterval: never, hasKeepalives: true, expected: never},
		"a pause leaves time to listen": {frameInterval: never, pause: 2 * time.Second, expected: 2*time.Second + maxPollDelay},
	} {
		var detector silenceDetector
		startTime := time.Now()
		detector.recordSend(startTime, time.Second)
		elapsed, scheduledTime := test.pause, startTime
		for ; elapsed < never && !detector.hasExpired(startTime.Add(elapsed), scheduledTime); elapsed += 10 * time.Millisecond {
			scheduledTime = startTime.Add(elapsed)
			if elapsed%test.frameInterval == 0 {
				detector.recordSend(scheduledTime, time.Second)
			}
			if test.hasKeepalives {
				detector.recordInput()
			}
		}
		if elapsed != test.expected {
			t.Errorf("%s: expired after %v, expected %v", name, elapsed, test.expected)
		}
	}
}

func TestKeepalivesOnTCPExcuseMissingFeedback(t *testing.T) {
	for keepaliveDuration, expected := range map[time.Duration]time.Duration{
		0: time.Second, 500 * time.Millisecond: 2 * time.Second, time.Minute: 5 * time.Second,
	} {
		detector, startTime := silenceDetector{isTCP: true}, time.Now()
		now := startTime
		for ; now.Sub(startTime) < time.Minute && !detector.hasExpired(now, now); now = now.Add(20 * time.Millisecond) {
			if detector.recordSend(now, time.Second); now.Sub(startTime) < keepaliveDuration {
				detector.recordInput()
			}
		}
		if elapsed := now.Sub(startTime); elapsed != expected {
			t.Errorf("keepaliveDuration = %v: expired after %v, expected %v", keepaliveDuration, elapsed, expected)
		}
	}
}

func TestSilenceTimeoutDoublesWhileReconnectionsDoNotHelp(t *testing.T) {
	layers := newUplinkSimulation(t, oneLayer, false, fastUplink, 1)
	layers.runFor(time.Second)
	var reconnection Reconnection
	for index, session := range []struct{ expectedSeconds, seconds int }{{1, 60}, {1, 3}, {2, 5}, {4, 9}, {8, 12}, {8, 40}, {1, 3}} {
		client := &Client{
			session: &signaling.Session{}, layers: layers.sides[0].endpoint.(*layerSet), silenceTimeout: time.Second, createTime: layers.now,
			err: ErrOriginSilent,
		}
		client.layers.options = reconnection.PrepareOptions(Options{})
		first, later := client.getSilenceTimeout(layers.now), client.getSilenceTimeout(layers.now.Add(helpfulDuration))
		if first != time.Duration(session.expectedSeconds)*time.Second || later != time.Second {
			t.Errorf("session %d: the timeout is %v and later %v, expected %d s and 1 s", index, first, later, session.expectedSeconds)
		}
		duration := time.Duration(session.seconds) * time.Second
		client.silence.recordSend(layers.now.Add(duration-first), first)
		reconnection.RecordSession(client, duration, true)
	}
}

func TestSilenceTimeoutTellsRepeatedDeathsFromALateNetwork(t *testing.T) {
	layers := newUplinkSimulation(t, oneLayer, false, fastUplink, 1)
	layers.runFor(time.Second)
	for answerDelay, expectedSeconds := range map[time.Duration][]int{100 * millisecond: {1, 1, 1, 1, 1, 1}, 900 * millisecond: {1, 1, 2, 4, 8, 8}} {
		var reconnection Reconnection
		for index, seconds := range []int{7, 14, 7, 10, 7, 40} {
			client := &Client{
				session: &signaling.Session{}, layers: layers.sides[0].endpoint.(*layerSet), silenceTimeout: time.Second, createTime: layers.now,
				err: ErrOriginSilent,
			}
			client.layers.options = reconnection.PrepareOptions(Options{})
			deathTime := layers.now.Add(time.Duration(seconds) * time.Second)
			for now := layers.now; now.Before(deathTime); now = now.Add(3 * time.Second) {
				client.silence.recordSend(now, time.Second)
				client.recordAnswer(now.Add(answerDelay))
			}
			timeout := client.getSilenceTimeout(deathTime)
			if timeout != time.Duration(expectedSeconds[index])*time.Second {
				t.Errorf("answerDelay = %v, session %d: timeout = %v, expected %d s", answerDelay, index, timeout, expectedSeconds[index])
			}
			client.silence.recordSend(deathTime, timeout)
			reconnection.RecordSession(client, deathTime.Add(timeout).Sub(layers.now), true)
		}
	}
}

func TestSilenceTimeoutFollowsTheRoundTrip(t *testing.T) {
	s := newUplinkSimulation(t, oneLayer, true, fastUplink, 1)
	s.routeDelay = 275 * time.Millisecond
	s.runFor(3 * time.Second)
	client := &Client{layers: s.sides[0].endpoint.(*layerSet), silenceTimeout: time.Second}
	if timeout := client.getSilenceTimeout(s.now); timeout < 1750*time.Millisecond || timeout > 2*time.Second {
		t.Errorf("timeout = %v, expected three round trips of 600 ms", timeout)
	}
}
