package viewer

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// checkReportedWatchTime cuts the viewer off from its relay just after a report, and compares the sum of both
// connections' reports with the viewer's watch time. With areRelaysConnected, the first relay gets the corrections.
func checkReportedWatchTime(t *testing.T, losesAcknowledgement, areRelaysConnected bool) error {
	s := startPlaying(t)
	runUntilReport := func() (reportedTime, watchTime time.Duration) {
		c := s.engine.current
		previousTime, deadline := c.update.WatchTime, s.Now().Add(time.Minute)
		for c.update.WatchTime == previousTime {
			if s.runFor(time.Millisecond); s.Now().After(deadline) {
				s.failf("no report within a minute")
			}
		}
		return c.update.WatchTime, s.engine.GetStatistics().Playout.WatchDuration
	}
	firstReportedTime, _ := runUntilReport()
	first := s.engine.current
	responseCount := 0
	s.dropDatagram = func(d queuedDatagram) bool {
		if d.direction != link.Downlink || !control.IsControl(d.data) {
			return false
		}
		responseCount++
		return losesAcknowledgement
	}
	if s.runFor(2 * cleanRTT); responseCount == 0 {
		s.failf("the relay has not answered the report")
	}
	s.dropDatagram = nil
	s.getCurrentRelay().isUnreachable = true
	s.runFor(2 * time.Second)
	s.requirePlaying(1, 1)
	secondReportedTime, watchTime := runUntilReport()
	for _, c := range s.engine.current.update.Corrections {
		if areRelaysConnected && c.Relay == first.relay && c.Session == s.engine.session.id && c.Epoch == 0 {
			firstReportedTime = min(firstReportedTime, c.WatchTime)
		}
	}
	if (firstReportedTime + secondReportedTime - watchTime).Abs() > frameInterval {
		return fmt.Errorf("the reports have %v and %v, expected a sum of %v", firstReportedTime, secondReportedTime, watchTime)
	}
	return nil
}

func TestWatchTimeCountsOnceAfterALostAcknowledgement(t *testing.T) {
	for _, losesAcknowledgement := range []bool{false, true} {
		if err := checkReportedWatchTime(t, losesAcknowledgement, true); err != nil {
			t.Errorf("losesAcknowledgement = %t: %v", losesAcknowledgement, err)
		}
	}
}

func TestWatchTimeCountsOnceBesideARelayThatIsCutOff(t *testing.T) {
	if err := checkReportedWatchTime(t, false, false); err != nil {
		t.Fatalf("with the acknowledgement: %v", err)
	}
	testtool.ExpectFailure(t, "an unacknowledged report counts twice after a move", checkReportedWatchTime(t, true, false))
}
