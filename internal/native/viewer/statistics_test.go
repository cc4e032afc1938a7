package viewer

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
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

func TestEachFreezeIsReportedOnceAcrossACrashAndTheEndOfTheShow(t *testing.T) {
	s := startPlaying(t)
	for range 2 {
		s.getCurrentRelay().isUnreachable = true
		s.runOffline(2 * time.Second)
		s.runFor(3 * time.Second)
	}
	s.cutOffRelays(len(s.relays))
	s.runFor(3 * time.Second) // After the buffer has drained, a freeze that continues counts from 1.5 s on.
	last := s.getCurrentRelay()
	last.sendNotice(control.StatusShowEnded)
	last.connections[len(last.connections)-1].isClosed = false // A real relay still reads the viewer's Leave.
	s.runFor(time.Second)
	var reportedCount uint64
	for _, relay := range s.relays {
		for _, connection := range relay.connections {
			reportedCount += uint64(connection.freezeCount)
		}
	}
	if expected := s.engine.GetStatistics().Playout.FreezeCount; reportedCount != expected || expected < 3 {
		t.Errorf("%d of %d freezes were reported, expected all of at least 3", reportedCount, expected)
	}
}
