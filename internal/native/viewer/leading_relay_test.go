package viewer

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

func delayFeeds(relays []*modelRelay, delay time.Duration) {
	for _, relay := range relays {
		relay.feedDelay = delay
	}
}

func TestViewerLeavesAStoppedFeedBeforeItsBufferIsEmpty(t *testing.T) {
	s := startPlayingAtRTT(t, cleanRTT)
	s.cutOffRelays(1)
	s.runFor(4 * time.Second)
	s.requirePlaying(1, 1)
	if end := s.findFreezeEnd(); !end.IsZero() {
		s.failf("a freeze ended at %v, expected none", end)
	}
}

func TestShortGapInTheRelaysFeedCausesNoMove(t *testing.T) {
	s := startPlaying(t)
	s.relays[0].feedDelay = 400 * time.Millisecond
	s.runFor(3 * time.Second)
	s.requirePlaying(1, 0)
}

func TestHostWhoReturnsAtOtherRelaysFirstCausesNoMove(t *testing.T) {
	const hopDelay = 30 * time.Millisecond
	for pause := 400 * time.Millisecond; pause < 900*time.Millisecond; pause += 20 * time.Millisecond {
		s := startPlaying(t)
		delayFeeds(s.relays, time.Second)
		s.runFor(pause)
		delayFeeds(s.relays[1:], 0)
		s.runFor(hopDelay)
		delayFeeds(s.relays, 0)
		s.runFor(2 * time.Second)
		s.requirePlaying(1, 0)
	}
}

func TestRecurringGapsCauseProbesOnlyOnce(t *testing.T) {
	s := startPlaying(t)
	for range 10 {
		delayFeeds(s.relays, time.Second)
		s.runFor(900 * time.Millisecond)
		delayFeeds(s.relays, 0)
		s.runFor(100 * time.Millisecond)
	}
	if count := len(s.listEvents(EventAttemptStarted, control.KindProbe)); count > leadRoundCount*stallProbeCount {
		s.failf("sent %d probes, expected those of one gap", count)
	}
}

func TestJoinerAwaitsNoTicketsFromARelayWithoutMedia(t *testing.T) {
	s := newSimulation(t, cleanLink, 1)
	s.isStoreDown, s.omitsActivity = true, true
	s.runFor(2 * time.Second)
	s.getCurrentRelay().isCutOff = true
	s.runFor(time.Second)
	s.getCurrentRelay().sendNotice(control.StatusRedirect)
	s.runFor(700 * time.Millisecond)
	s.requirePlaying(2, 0)
}
