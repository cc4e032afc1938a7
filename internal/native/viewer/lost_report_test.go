package viewer

import (
	"testing"
	"time"
)

func TestWatchTimeOfALostReportGoesToTheNextRelay(t *testing.T) {
	s := startPlaying(t)
	s.runFor(time.Second)
	first := s.engine.current
	confirmedTime := first.update.WatchTime
	s.runFor(first.checkTime.Sub(s.Now()) - time.Millisecond)
	s.getCurrentRelay().isUnreachable = true
	s.runFor(cleanRTT)
	lostTime := first.update.WatchTime - confirmedTime
	s.runFor(2 * time.Second)
	s.requirePlaying(1, 1)
	if actual := s.engine.current.update.WatchTime; lostTime < time.Second || actual < lostTime {
		t.Errorf("the next report has %v, expected at least the lost report's %v", actual, lostTime)
	}
}
