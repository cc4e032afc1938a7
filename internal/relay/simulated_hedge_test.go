package relay

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/native/viewer"
)

// The pass's first relay pauses. Its answer arrives during the hedge's handshake, or after the join has ended.
func TestHedgeWithPassTakesOneRoundTripAndOneSession(t *testing.T) {
	const rtt, hedgeDelay = 100 * time.Millisecond, 160 * time.Millisecond
	fixture := newSimulationFixture(t)
	for _, pause := range []time.Duration{250 * time.Millisecond, 700 * time.Millisecond} {
		for seed := range uint64(5) {
			s := fixture.startSimulation(scenario.NewRandom(seed, 0), typicalShowOptions)
			s.addViewer(link.Parameters{RTT: rtt})
			v := &scoredViewer{simulatedViewer: s.viewers[0]}
			pass := v.issuePass(v.publicAddress(0))
			paused := s.findRelay(pass.Relays[0].Addresses[0])
			paused.pauseStart, paused.pauseEnd = s.GetTime(), s.GetTime().Add(pause)
			v.tap(viewer.Config{Seed: seed, Pass: pass})
			s.AdvanceTime(pause + 2*rtt)

			if elapsed := v.engine.GetStatistics().FirstFrameTime; elapsed == 0 || elapsed >= hedgeDelay+2*rtt {
				t.Errorf("pause %v, seed %d: first frame after %v, expected one round trip after the hedge", pause, seed, elapsed)
			}
			var joinCount uint64
			for _, relay := range s.relays {
				count, _ := relay.process.GetAdmissionCounts()
				joinCount += count
			}
			if joinCount != 1 || len(s.audit.connections) != 2 {
				t.Errorf("pause %v, seed %d: %d sessions of %d handshakes, expected 1 of 2", pause, seed, joinCount, len(s.audit.connections))
			}
			if count := paused.process.group.Cascade.ListShows()[0].ViewerCount - 1; count != 0 {
				t.Errorf("pause %v, seed %d: the paused relay still feeds %d viewers", pause, seed, count)
			}
			for _, path := range s.audit.paths {
				if path.creditProcess != nil && !path.isValidated {
					t.Errorf("pause %v, seed %d: a credit is not validated", pause, seed)
				}
			}
			if err := s.getError(); err != nil {
				t.Errorf("pause %v, seed %d: %v", pause, seed, err)
			}
		}
	}
}

func TestOnlyThePausingRelayMeasuresALag(t *testing.T) {
	const pause, period = 180 * time.Millisecond, 200 * time.Millisecond
	fixture := newSimulationFixture(t)
	for seed := range uint64(5) {
		s := fixture.startSimulation(scenario.NewRandom(seed, 0), typicalShowOptions)
		s.addViewer(link.Parameters{RTT: 50 * time.Millisecond})
		s.AdvanceTime(time.Second)
		pausing := s.viewers[0].relay
		for range time.Second / period {
			pausing.pauseStart, pausing.pauseEnd = s.GetTime(), s.GetTime().Add(pause)
			s.AdvanceTime(period)
		}
		for _, relay := range s.relays {
			if lag := relay.process.group.Lag.GetLag(s.GetTime()); (lag >= availability.MinSlowLag) != (relay == pausing) {
				t.Errorf("seed %d: relay %d has a lag of %v after a second of pauses of relay %d", seed, relay.index, lag, pausing.index)
			}
		}
	}
}

// The pass's first relay answers late, sends a part of its keyframe, and pauses again.
func TestRelayThatPausesAfterItsFlightIsReplaced(t *testing.T) {
	const rtt, millisecond = 100 * time.Millisecond, time.Millisecond
	fixture := newSimulationFixture(t)
	for name, test := range map[string]struct{ answerTime, maxFirstFrameTime time.Duration }{
		"by the hedge":  {150 * millisecond, 160*millisecond + 2*rtt},
		"by a new join": {51 * millisecond, 300*millisecond + 5*rtt},
	} {
		for seed := range uint64(5) {
			s := fixture.startSimulation(scenario.NewRandom(seed, 0), typicalShowOptions)
			s.addViewer(link.Parameters{RTT: rtt})
			v := &scoredViewer{simulatedViewer: s.viewers[0]}
			pass := v.issuePass(v.publicAddress(0))
			paused := s.findRelay(pass.Relays[0].Addresses[0])
			paused.pauseStart, paused.pauseEnd = s.GetTime(), s.GetTime().Add(test.answerTime)
			v.tap(viewer.Config{Seed: seed, Pass: pass})
			s.AdvanceTime(test.answerTime + 3*millisecond)
			paused.pauseStart, paused.pauseEnd = s.GetTime(), s.GetTime().Add(2*time.Second)
			s.AdvanceTime(3 * time.Second)

			if elapsed := v.engine.GetStatistics().FirstFrameTime; elapsed == 0 || elapsed > test.maxFirstFrameTime {
				t.Errorf("%s, seed %d: first frame after %v, expected at most %v", name, seed, elapsed, test.maxFirstFrameTime)
			}
			if err, count := s.getError(), paused.process.viewerCount(); err != nil || count != 0 {
				t.Errorf("%s, seed %d: the paused relay has %d viewers, expected 0; error %v", name, seed, count, err)
			}
		}
	}
}

// On this link every first tap hedges, and a second keyframe would delay the frames after the first by over 200 ms.
func TestHedgeOnALongPathCausesNoFreeze(t *testing.T) {
	fixture := newSimulationFixture(t)
	fixture.links = []scenario.Link{{RTTMs: scenario.Range{200, 200}, DownKbps: scenario.Range{3000, 3000}, BufferKB: scenario.Range{300, 300}}}
	for seed := range uint64(5) {
		result := fixture.runJoin(seed, 0, joinCase{}, 400*time.Millisecond)
		if result.handshakeCount != 2 || result.smoothTime > result.firstFrameTime {
			t.Errorf("seed %d: first frame after %v, smooth after %v, and %d handshakes; expected no freeze and 2 handshakes",
				seed, result.firstFrameTime, result.smoothTime, result.handshakeCount)
		}
	}
}
