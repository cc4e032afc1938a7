package viewer

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

func TestWaitForTheHostIsNotReportedAsFirstFrameTime(t *testing.T) {
	for state, isReported := range map[control.ShowState]bool{control.ShowStateNotStarted: false, control.ShowStateLive: true} {
		s := newSimulation(t, cleanLink, 1)
		s.showState, s.omitsActivity = state, true
		s.publishFrames()
		for _, relay := range s.relays {
			relay.stream.Clear()
		}
		s.cutOffRelays(len(s.relays))
		s.runFor(time.Second)
		s.showState = control.ShowStateLive
		s.cutOffRelays(0)
		s.runFor(12 * time.Second)
		s.requirePlaying(1, 0)
		if reported := s.relays[0].connections[0].firstFrameTime; (reported > 0) != isReported {
			s.failf("reported a first-frame time of %s after the state %s", reported, state)
		}
	}
}

func TestTimeAfterTheEndOfAShowIsNeitherWatchedNorFrozen(t *testing.T) {
	s := startPlaying(t)
	s.cutOffRelays(len(s.relays))
	s.showState = control.ShowStateEnded
	s.runFor(2 * checkInterval)
	before := s.engine.GetStatistics().Playout
	s.runFor(time.Minute)
	if after := s.engine.GetStatistics().Playout; after.FreezeDuration != before.FreezeDuration || after.WatchDuration != before.WatchDuration {
		t.Errorf("statistics changed from %+v to %+v", before.Statistics, after.Statistics)
	}
	s.cutOffRelays(0)
	s.runFor(5 * time.Second)
	if after := s.engine.GetStatistics().Playout; after.FreezeDuration > before.FreezeDuration+time.Second || after.WatchDuration <= before.WatchDuration {
		t.Errorf("statistics changed from %+v to %+v after the host's return", before.Statistics, after.Statistics)
	}
}
