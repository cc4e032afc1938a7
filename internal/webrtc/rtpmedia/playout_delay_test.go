package rtpmedia

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
)

func TestPlayoutDelayCoversTwoRepairsAndRarelyChanges(t *testing.T) {
	s := newSimulation(t, standardShow)
	parameters := link.Parameters{RTT: 55 * millisecond, Jitter: 10 * millisecond, LossPercent: 1, DownKbps: 15_000}
	s.joinViewer(newTestParameters(), parameters, 1)
	s.runFor(10 * time.Second)
	changeCount, previous := 0, s.receiver.GetStatistics().MinPlayoutDelay
	for range 300 {
		s.runFor(100 * millisecond)
		if current := s.receiver.GetStatistics().MinPlayoutDelay; current != previous {
			changeCount, previous = changeCount+1, current
		}
	}
	requireBetween(t, "changes in 30 s", changeCount, 0, 4)
	requireBetween(t, "playout delay", previous, 220*millisecond, 330*millisecond)
}
