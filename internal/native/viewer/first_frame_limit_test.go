package viewer

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// checkJoinBesideDeadRegion joins without a pass while the home region is silent. rtt is that to the other region.
func checkJoinBesideDeadRegion(t *testing.T, rtt time.Duration) error {
	const firstFrameLimit = 1500 * time.Millisecond
	s := newSimulation(t, link.Parameters{RTT: rtt, DownKbps: cleanLink.DownKbps}, 1)
	s.dropDatagram = func(d queuedDatagram) bool { return d.relay.region == 0 }
	tapTime := s.Now()
	s.runFor(4 * time.Second)
	s.requirePlaying(1, 0)
	if delay := s.frames[0].time.Sub(tapTime); delay > firstFrameLimit {
		return fmt.Errorf("first frame after %v at an RTT of %v, expected at most %v", delay, rtt, firstFrameLimit)
	}
	return nil
}

func TestJoinBesideADeadRegionMeetsTheFirstFrameLimit(t *testing.T) {
	for _, rtt := range []time.Duration{170 * time.Millisecond, 260 * time.Millisecond, 350 * time.Millisecond, 450 * time.Millisecond} {
		if err := checkJoinBesideDeadRegion(t, rtt); err != nil {
			t.Error(err)
		}
	}
}

func TestJoinStaysInItsRegionWheneverTheLinkReturns(t *testing.T) {
	for outage := 400 * time.Millisecond; outage < 1500*time.Millisecond; outage += 20 * time.Millisecond {
		s := newSimulation(t, cleanLink, 1)
		s.runOffline(outage)
		s.runFor(2 * time.Second)
		s.requirePlaying(1, 0)
		if region := s.getCurrentRelay().region; region != 0 {
			s.failf("plays in region %d after an outage of %v, expected region 0", region, outage)
		}
	}
}

// No relay has the viewer's next frame, so none can send media in the resume's round trip.
func TestKnownIssueResumeWhileAllFeedsTrail(t *testing.T) {
	s := startPlaying(t)
	for _, relay := range s.relays[1:] {
		relay.feedDelay = time.Second
	}
	s.runFor(3 * time.Second)
	s.relays[0].isUnreachable = true
	startTime := s.runUntilUnconditionalResume().Time
	s.runFor(cleanRTT + slack)
	var err error
	if s.connected.Request != control.KindResume {
		s.failf("the resume had no answer in its round trip")
	} else if s.engine.playout.ChunkTime().Before(startTime) {
		err = fmt.Errorf("no media %v after the resume, expected some within one round trip", cleanRTT+slack)
	}
	testtool.ExpectFailure(t, "resume without media", err)
}
