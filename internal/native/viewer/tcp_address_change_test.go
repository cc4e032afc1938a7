package viewer

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/support/testtool"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// modelTCPConnections follows udpio: a connection keeps the source address of its dial, and is replaced only after
// udpio.ClientTCPTimeout without input, or a call of udpio.TCPCloser. A dial takes no time.
type modelTCPConnections map[*modelRelay]*modelTCPConnection

type modelTCPConnection struct {
	source    udpio.Path
	inputTime time.Time
}

func (m modelTCPConnections) dropDatagram(now time.Time, d queuedDatagram) bool {
	connection := m[d.relay]
	if connection == nil || d.direction == link.Uplink &&
		(d.source.Link != connection.source.Link || now.Sub(connection.inputTime) >= udpio.ClientTCPTimeout) {
		connection = &modelTCPConnection{d.source, now}
		m[d.relay] = connection
	}
	if d.source != connection.source {
		return true
	}
	if d.direction == link.Downlink {
		connection.inputTime = now
	}
	return false
}

// changeAddressOnTCP changes the address without NotifyNetworkChange, 2 s after a downlink loss of lossDuration. It
// returns an error if the picture then freezes.
func changeAddressOnTCP(t *testing.T, lossDuration time.Duration) error {
	s := newSimulation(t, link.Parameters{RTT: 100 * time.Millisecond, DownKbps: 30_000}, 1)
	connections := s.modelTCPConnections()
	var lossEndTime time.Time
	s.dropDatagram = func(d queuedDatagram) bool {
		return dropUDP(d) || connections.dropDatagram(s.Now(), d) || d.direction == link.Downlink && s.Now().Before(lossEndTime)
	}
	s.runFor(9 * time.Second)
	lossEndTime = s.Now().Add(lossDuration)
	s.runFor(lossDuration + 2*time.Second)
	s.requirePlaying(1, 0)
	changeTime := s.Now()
	s.frames = s.frames[len(s.frames)-1:]
	s.ports[s.engine.network.link]++
	s.runFor(8 * time.Second)
	if !s.isPlaying() {
		s.failf("no frames 8 s after the address change; err = %v", s.engine.Err())
	}
	if endTime := s.findFreezeEnd(); !endTime.IsZero() {
		return fmt.Errorf("a freeze ended %s after the address change, expected none", endTime.Sub(changeTime))
	}
	return nil
}

func TestUnreportedAddressChangeOnTCPCausesNoFreeze(t *testing.T) {
	if err := changeAddressOnTCP(t, 0); err != nil {
		t.Error(err)
	}
}

func TestUnreportedAddressChangeOnTCPAfterALossCausesNoFreeze(t *testing.T) {
	if err := changeAddressOnTCP(t, 200*time.Millisecond); err != nil {
		t.Error(err)
	}
}

func (s *simulation) CloseOtherTCPConnections(kept udpio.Path) {
	if s.closeOtherTCPConnections != nil {
		s.closeOtherTCPConnections(kept)
	}
}

// The address changes once a probe is answered, while the viewer still waits for its own relay.
func TestAddressChangeDuringARecoveryOnTCPNeedsNoConnectionTimeout(t *testing.T) {
	s := newSimulation(t, link.Parameters{RTT: 100 * time.Millisecond, DownKbps: 30_000}, 1)
	connections := s.modelTCPConnections()
	s.dropDatagram = func(d queuedDatagram) bool { return dropUDP(d) || connections.dropDatagram(s.Now(), d) }
	s.runFor(9 * time.Second)
	s.getCurrentRelay().isUnreachable = true
	for deadline := s.Now().Add(time.Second); s.engine.recovery == nil || s.engine.recovery.answerTime.IsZero(); {
		if s.runFor(time.Millisecond); s.Now().After(deadline) {
			s.failf("no probe is answered")
		}
	}
	s.ports[s.engine.network.link]++
	s.runFor(1500 * time.Millisecond)
	s.requirePlaying(1, 1)
}

func (s *simulation) modelTCPConnections() modelTCPConnections {
	connections := modelTCPConnections{}
	s.closeOtherTCPConnections = func(kept udpio.Path) {
		maps.DeleteFunc(connections, func(relay *modelRelay, _ *modelTCPConnection) bool { return relay.address != kept.Remote })
	}
	return connections
}

func TestKnownIssueUnreportedAddressChangeOnTCPAfterAQueue(t *testing.T) {
	s := startPlayingOnTCP(t)
	connections := s.modelTCPConnections()
	s.dropDatagram = func(d queuedDatagram) bool { return dropUDP(d) || connections.dropDatagram(s.Now(), d) }
	s.setDownlinkRate(1000)
	s.runFor(3 * time.Second)
	s.ports[s.engine.network.link]++
	s.runFor(1500 * time.Millisecond)
	var err error
	if count := s.engine.GetStatistics().ResumeCount; count != 1 {
		err = fmt.Errorf("%d resumes 1.5 s after the address change, expected 1", count)
	}
	if s.runFor(1500 * time.Millisecond); s.engine.GetStatistics().ResumeCount != 1 {
		s.failf("no resume 3 s after the address change")
	}
	testtool.ExpectFailure(t, "a viewer whose frames have queued waits 2 s for its relay", err)
}

// Only the connections from before the change are dead. Each later replacement costs a dial.
func TestKnownIssueChangeToASlowerNetworkReplacesWorkingTCPConnections(t *testing.T) {
	s := newSimulation(t, link.Parameters{RTT: 20 * time.Millisecond, DownKbps: 30_000}, 1)
	connections := s.modelTCPConnections()
	s.dropDatagram = func(d queuedDatagram) bool { return dropUDP(d) || connections.dropDatagram(s.Now(), d) }
	s.runFor(9 * time.Second)
	closeConnections, closeCount := s.closeOtherTCPConnections, 0
	s.closeOtherTCPConnections = func(kept udpio.Path) {
		closeCount++
		closeConnections(kept)
	}
	s.pipe = link.NewPipe[route](s.Now(), link.Parameters{RTT: time.Second, DownKbps: 30_000}, 1)
	s.ports[s.engine.network.link]++
	s.runFor(time.Second)
	var err error
	if closeCount > 1 {
		err = fmt.Errorf("%d replacements within one round trip, expected 1", closeCount)
	}
	testtool.ExpectFailure(t, "a viewer replaces TCP connections that are only slow", err)
}

// A replacement between a resume and its answer can put the session's media and checks on different connections.
func TestResumeOnASlowerNetworkKeepsItsTCPConnection(t *testing.T) {
	s := newSimulation(t, link.Parameters{RTT: 20 * time.Millisecond, DownKbps: 30_000}, 1)
	s.dropDatagram = dropUDP
	s.runFor(9 * time.Second)
	s.pipe = link.NewPipe[route](s.Now(), link.Parameters{RTT: time.Second, DownKbps: 30_000}, 1)
	s.getCurrentRelay().isUnreachable = true
	// Only one probe is answered, as if the others had expired during a dial.
	changeTime, probeCount := s.Now(), 0
	s.dropDatagram = func(d queuedDatagram) bool {
		if dropUDP(d) || d.direction == link.Downlink || d.relay.isUnreachable || s.Now().Sub(changeTime) > time.Second {
			return dropUDP(d)
		}
		if !isRequest(d.data, control.KindProbe) {
			return true
		}
		probeCount++
		return probeCount > 1
	}
	s.closeOtherTCPConnections = func(udpio.Path) {
		if s.engine.transactions.find(isAwaitedResume) != nil {
			t.Errorf("a replacement %v after the change, while a resume is pending", s.Now().Sub(changeTime))
		}
	}
	s.runFor(2500 * time.Millisecond)
	if count := s.engine.GetStatistics().ResumeCount; count != 1 {
		s.failf("ResumeCount = %d, expected 1", count)
	}
}
