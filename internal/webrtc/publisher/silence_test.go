package publisher

import (
	"testing"
	"time"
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
