package viewer

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/native/control"
)

func TestSlowLossyUplinkPlays(t *testing.T) {
	for seed, bufferBytes := range []int{8000, 200_000, 8000, 200_000} {
		s := newSimulation(t, link.Parameters{
			RTT: 60 * time.Millisecond, DownKbps: 8000, UpKbps: 24, LossPercent: 3, BufferBytes: bufferBytes,
		}, uint64(seed))
		// The join's requests occupy this uplink for up to maxUplinkBacklog, and the repairs wait behind them.
		s.runFor(maxUplinkBacklog)
		if len(s.frames) == 0 {
			s.failf("no frame after %v, expected the first one", maxUplinkBacklog)
		}
		s.runFor(2 * gopFrameCount * frameInterval)
		s.frames = s.frames[len(s.frames)-1:] // A freeze that is in progress counts.
		s.runFor(35 * time.Second)
		s.requirePlaying(1, 0)
		s.requireSeamless()
	}
}

// The relay's last packets report overdue feedback, and the check of the new path is retransmitted without end.
func TestSlowUplinkAllowanceDoesNotHideADeadRelay(t *testing.T) {
	s := startPlaying(t)
	s.switchNetwork(0)
	s.runFor(time.Millisecond)
	s.dropDatagram = func(d queuedDatagram) bool { return d.direction == link.Uplink }
	s.runFor(500 * time.Millisecond)
	s.dropDatagram = nil
	s.getCurrentRelay().isUnreachable = true
	s.runFor(time.Second)
	s.requirePlaying(1, 1)
}

// The requests of an outage count as queued, and the first probes that would disprove that are lost.
func TestProbesEndTheSlowUplinkAllowance(t *testing.T) {
	s := startPlaying(t)
	s.engine.network.uplink.recordRequest(s.Now(), 8*control.PaddedRequestSize)
	s.dropDatagram = func(d queuedDatagram) bool { return d.direction == link.Uplink }
	s.runFor(500 * time.Millisecond)
	s.getCurrentRelay().isUnreachable = true
	s.runFor(2500 * time.Millisecond)
	s.dropDatagram = nil
	s.runFor(time.Second)
	s.requirePlaying(1, 1)
}

// With these seeds, the hedges of the join fill the uplink's long queue, and a recovery begins behind them.
func TestRequestsDoNotKeepASlowUplinkFull(t *testing.T) {
	for _, seed := range []uint64{21, 145, 752} {
		s := newSimulation(t, link.Parameters{
			RTT: 60 * time.Millisecond, DownKbps: 8000, UpKbps: 24, LossPercent: 3, BufferBytes: 200_000,
		}, seed)
		s.runFor(15 * time.Second)
		s.frames = s.frames[len(s.frames)-1:]
		s.runFor(15 * time.Second)
		s.requirePlaying(1, 0)
		s.requireSeamless()
	}
}

func TestLongPathWithoutAQueueIsUsedAsSoonAsItReturns(t *testing.T) {
	const rtt = 600 * time.Millisecond
	for index := range 4 {
		s := startPlayingAtRTT(t, rtt)
		s.runOffline(2*time.Second + time.Duration(index)*rtt/4)
		deadline := s.Now().Add(returnDelay + rtt)
		s.runFor(3 * time.Second)
		s.requireFirstPacketBy(control.KindRestart, deadline)
	}
}
