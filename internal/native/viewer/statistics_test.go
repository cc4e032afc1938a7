package viewer

import (
	"testing"
	"time"
)

func TestSuspensionIsNeitherWatchedNorFrozen(t *testing.T) {
	s := startPlaying(t)
	before := s.engine.GetStatistics().Playout
	s.AdvanceTime(12 * time.Second)
	s.runFor(5 * time.Second)
	after := s.engine.GetStatistics().Playout
	if !s.isPlaying() || after.FreezeDuration != before.FreezeDuration ||
		after.WatchDuration-before.WatchDuration > 5*time.Second {
		t.Errorf("statistics changed from %+v to %+v", before.Statistics, after.Statistics)
	}
}

func TestPictureThatStandsForGoodIsAFreeze(t *testing.T) {
	s := startPlaying(t)
	s.runOffline(10 * time.Second)
	if statistics := s.engine.GetStatistics().Playout; statistics.FreezeDuration < 8*time.Second {
		t.Errorf("statistics = %+v, expected a freeze of over 8 s", statistics.Statistics)
	}
}
