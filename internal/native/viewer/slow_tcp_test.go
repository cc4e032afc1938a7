package viewer

import (
	"fmt"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

// startPlayingOnTCP plays for 5 s on a fast link. The link's queue is unlimited, so it loses nothing, like TCP.
func startPlayingOnTCP(t *testing.T) *simulation {
	s := newSimulation(t, cleanLink, 1)
	s.dropDatagram = dropUDP
	s.runFor(5 * time.Second)
	return s
}

func (s *simulation) setDownlinkRate(kbps float64) {
	s.pipe = link.NewPipe[route](s.Now(), link.Parameters{RTT: cleanRTT, DownKbps: kbps}, 1)
}

// Audio waits behind everything that is queued. A packet is overdue after a report interval, 2 RTT and 150 ms. From then on
// the queue must shrink, until it holds less than a viewer's buffer.
func TestSlowTCPLinkQueuesLittle(t *testing.T) {
	const step, kbps = 100 * time.Millisecond, 300
	const reactionTime, bufferSize = 550 * time.Millisecond, kbps * 800 / 8
	for offset := range 4 {
		s := startPlayingOnTCP(t)
		s.runFor(time.Duration(offset) * 500 * time.Millisecond)
		s.setDownlinkRate(kbps)
		sender := s.getCurrentRelay().findConnection(func(*modelConnection) bool { return true }).sender
		countMissingBytes := func() int {
			return int(sender.GetStatistics().ByteCount - s.engine.GetStatistics().Playout.ByteCount)
		}
		lostSize := countMissingBytes() // The previous pipe held these.
		s.runFor(reactionTime)
		maxSize := countMissingBytes() - lostSize
		for elapsed := reactionTime; elapsed < 20*time.Second; elapsed += step {
			s.runFor(step)
			size := countMissingBytes() - lostSize
			if size > max(maxSize, bufferSize) || elapsed > 6*time.Second && size > bufferSize {
				s.failf("offset %d: the queue holds %d bytes after %s, and held %d after %s", offset, size, elapsed, maxSize, reactionTime)
			}
		}
	}
}

func TestGapOnTCPCausesAMoveOnlyOnAFastLink(t *testing.T) {
	for kbps, expectedResumeCount := range map[float64]int{30_000: 1, 1000: 0} {
		s := startPlayingOnTCP(t)
		s.setDownlinkRate(kbps)
		s.runFor(3 * time.Second)
		relay := s.getCurrentRelay()
		relay.isUnreachable = true
		s.runFor(time.Second)
		relay.isUnreachable = false
		s.runFor(3 * time.Second)
		if count := s.engine.GetStatistics().ResumeCount; count != expectedResumeCount {
			s.failf("%d resumes at %.0f kbit/s, expected %d", count, kbps, expectedResumeCount)
		}
		s.getCurrentRelay().isUnreachable = true
		s.runFor(3 * time.Second)
		if count := s.engine.GetStatistics().ResumeCount; count != expectedResumeCount+1 {
			s.failf("%d resumes after a crash at %.0f kbit/s, expected %d", count, kbps, expectedResumeCount+1)
		}
	}
}

// A link that has just become slow delivers in bursts, and the restart's answer waits behind the queued media. The
// probes' new connections have no such queue.
func TestTCPViewerStaysWhileItsRestartWaitsBehindMedia(t *testing.T) {
	const ms = time.Millisecond
	s := startPlayingOnTCP(t)
	s.setDownlinkRate(1000)
	relay, startTime := s.getCurrentRelay(), s.Now()
	s.dropDatagram = func(d queuedDatagram) bool {
		switch elapsed := s.Now().Sub(startTime); {
		case dropUDP(d) || d.direction == link.Uplink:
			return dropUDP(d)
		case d.relay != relay:
			return elapsed < 1400*ms
		default:
			return elapsed < 2800*ms && (control.IsControl(d.data) || elapsed < 250*ms || elapsed > 1200*ms)
		}
	}
	s.runFor(5 * time.Second)
	s.requirePlaying(1, 0)
}

// Until 1.5 s, the viewer cannot tell this crash from a fast link that delivers one burst and then holds the relay's data.
func TestCrashAfterOneBurstCausesAMoveOnAFastTCPLink(t *testing.T) {
	const ms = time.Millisecond
	s := startPlayingOnTCP(t)
	relay, startTime := s.getCurrentRelay(), s.Now()
	s.dropDatagram = func(d queuedDatagram) bool {
		switch elapsed := s.Now().Sub(startTime); {
		case dropUDP(d) || d.direction == link.Uplink:
			return dropUDP(d)
		case d.relay != relay:
			return elapsed < 600*ms
		default:
			return control.IsControl(d.data) || elapsed < 250*ms || elapsed > 300*ms
		}
	}
	s.runFor(300*ms + time.Second)
	s.requirePlaying(1, 1)
}

func TestBriefLossDoesNotDelayARecoveryOnAFastTCPLink(t *testing.T) {
	s := startPlayingOnTCP(t)
	relay, lossEndTime := s.getCurrentRelay(), s.Now().Add(200*time.Millisecond)
	s.dropDatagram = func(d queuedDatagram) bool {
		return dropUDP(d) || d.direction == link.Downlink && (s.Now().Before(lossEndTime) || control.IsControl(d.data))
	}
	s.runFor(300 * time.Millisecond)
	s.dropDatagram, relay.isUnreachable = dropUDP, true
	s.runFor(time.Second)
	s.requirePlaying(1, 1)
}

func TestLateHostDoesNotDelayARecoveryOnTCP(t *testing.T) {
	s := startPlayingOnTCP(t)
	for _, feedDelay := range []time.Duration{350 * time.Millisecond, 0} {
		for _, relay := range s.relays {
			relay.feedDelay = feedDelay
		}
		s.runFor(350 * time.Millisecond)
	}
	s.runFor(3 * time.Second)
	s.getCurrentRelay().isUnreachable = true
	s.runFor(time.Second)
	s.requirePlaying(1, 1)
}

// checkLagOfASlowedLink limits what the sender has written before a packet is overdue. That cannot be dropped, and audio
// waits behind it.
func checkLagOfASlowedLink(t *testing.T, maxLag time.Duration) (err error) {
	const kbps = 300
	for offset := range 8 {
		s := startPlayingOnTCP(t)
		s.runFor(time.Duration(offset) * 250 * time.Millisecond)
		s.setDownlinkRate(kbps)
		sender := s.getCurrentRelay().findConnection(func(*modelConnection) bool { return true }).sender
		sentSize, receivedSize := sender.GetStatistics().ByteCount, s.engine.GetStatistics().Playout.ByteCount
		s.runFor(time.Second)
		queuedSize := int(sender.GetStatistics().ByteCount-sentSize) - int(s.engine.GetStatistics().Playout.ByteCount-receivedSize)
		if lag := time.Duration(queuedSize*8/kbps) * time.Millisecond; lag > maxLag {
			err = fmt.Errorf("offset %d: the queue lasts %v, expected at most %v", offset, lag, maxLag)
		}
	}
	return err
}

func TestTCPLinkThatBecomesSlowLagsNoMoreThanUDP(t *testing.T) {
	if err := checkLagOfASlowedLink(t, 2500*time.Millisecond); err != nil {
		t.Error(err)
	}
}

func TestKnownIssueTCPLinkThatBecomesSlowDelaysTheSound(t *testing.T) {
	const viewerBuffer = 800 * time.Millisecond
	testtool.ExpectFailure(t, "a TCP link that becomes slow delays the sound", checkLagOfASlowedLink(t, viewerBuffer))
}
