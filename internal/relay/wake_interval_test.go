package relay

import (
	"testing"
	"time"
)

func TestWakeIntervalIsShortOnlyWhileNeeded(t *testing.T) {
	h := newHarness(t, 10)
	h.publishKeyframe()
	var v *scriptedViewer
	for _, cause := range []struct {
		name string
		run  func()
	}{
		{"join", func() { v = h.joinViewer() }},
		{"restart", func() { v.send(v.buildRestart()) }},
		{"resume", func() { v.send(v.buildResume(1)) }},
		{"15 Mbit/s", func() {
			h.joinViewer()
			for range 120 {
				h.publishKeyframe()
				h.advanceTime(time.Second / 30)
			}
		}},
	} {
		h.advanceTime(shortWakeDuration)
		before := h.getWakeInterval(h.now)
		cause.run()
		if after := h.getWakeInterval(h.now); before != longWakeInterval || after != shortWakeInterval {
			t.Errorf("%s: the interval went from %v to %v, expected %v to %v", cause.name, before, after, longWakeInterval, shortWakeInterval)
		}
	}
}
