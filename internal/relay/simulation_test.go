package relay

import (
	"encoding/json"
	"flag"
	"fmt"
	"reflect"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/relay/native"
)

var (
	seedCount  = flag.Uint64("seeds", 100, "number of seeds of TestSimulation")
	trialCount = flag.Uint64("trials", 3, "number of seeds for each fault of TestRecoveryFromOneFault")
	firstSeed  = flag.Uint64("first-seed", 1, "first seed of the simulations")
	isTracing  = flag.Bool("print-events", false, "print the faults and viewer events of the simulations")
)

// getRecoveryLimit allows for a retry-after and a join on a slow link. In a nearly full region, the viewer
// may also need the slot that its own dead connection holds.
func (s *simulation) getRecoveryLimit() time.Duration {
	const limit = 3*admission.MinRetryAfter + 1500*time.Millisecond
	if s.capacity < maxViewerCount {
		return limit + native.SlotTimeout
	}
	return limit
}

// runRandomFaults draws a configuration and overlapping faults from seed.
func (f *simulationFixture) runRandomFaults(seed uint64, injected defect) *simulation {
	defer func() {
		if value := recover(); value != nil {
			f.t.Fatalf("seed %d: panic: %v\n%s", seed, value, debug.Stack())
		}
	}()
	random := scenario.NewRandom(seed, 0)
	s := f.startSimulation(random, simulationOptions{
		defect: injected, capacity: pickRandom(random, 1, 2, 100, 100),
		sessionLifetime: pickRandom(random, 12*time.Second, time.Hour, time.Hour), ticketLifetime: pickRandom(random, 4*time.Second, 10*time.Minute, 10*time.Minute),
		frameInterval: time.Second / 15, gopFrameCount: 15, keyframeSize: pickRandom(random, 300, 3000, 12_000), deltaFrameSize: 100,
	})
	for range maxViewerCount {
		parameters := s.drawLink()
		parameters.LossPercent += pickRandom(random, 0.0, 0, 10)
		parameters.DuplicatePercent, parameters.ReorderPercent = pickRandom(random, 0.0, 20), pickRandom(random, 0.0, 20)
		s.addViewer(parameters)
	}
	// A few kinds per seed repeat and overlap more often than all kinds at once.
	var kinds []simulatedFault
	for range pickRandom(random, 1, 2, 8) {
		kinds = append(kinds, pickRandom(random, interruptions...), pickRandom(random, interruptions...), pickRandom(random, backgroundFaults...))
	}
	if random.IntN(20) == 0 {
		kinds = append(kinds, longOutage)
	}
	if random.IntN(2) == 0 {
		kinds = append(kinds, pickRandom(random, regionFaults...), pickRandom(random, regionFaults...))
	}
	if f.usesPasses {
		kinds = append(kinds, passFaults...)
	}
	for range pickRandom(random, 4, 12, 36) {
		s.ScheduleEvent(s.registerFault(s.drawMilliseconds(0, 10_000)), func() {
			fault, v := pickRandom(random, kinds...), pickRandom(random, s.viewers...)
			s.writeTrace("viewer %d at relay %d: FAULT %s", v.index, v.relay.index, fault.name)
			fault.inject(v)
		})
	}
	s.awaitFaultEnd()
	s.awaitPlayback()
	if random.IntN(4) == 0 {
		fault := pickRandom(random, lastingFaults...)
		s.writeTrace("FAULT %s", fault.name)
		fault.inject(pickRandom(random, s.viewers...))
		s.awaitRecovery(0)
	}
	s.finishRun()
	return s
}

func (s *simulation) awaitFaultEnd() {
	for !s.hasPassed(s.faultEnd) {
		s.AdvanceTime(s.faultEnd.Sub(s.GetTime()))
	}
	for _, v := range s.viewers {
		v.replyGap = 0
	}
	s.writeTrace("all FAULTs have ended")
}

// awaitPlayback requires that each viewer plays and has a ticket within the recovery limit.
func (s *simulation) awaitPlayback() { s.awaitRecovery(1) }

// awaitRecovery requires that each viewer begins 1 s without a freeze, and has minTicketCount tickets, within the
// recovery limit. The end of a session's lifetime discards its tickets. A viewer that has met the limit for playback,
// and had a ticket until that end, must recover a second time, within the same limit after it.
func (s *simulation) awaitRecovery(minTicketCount int) {
	start := s.GetTime()
	var renewing []*simulatedViewer
	for _, v := range s.viewers {
		switch {
		case v.waitForRecovery(start, minTicketCount):
		case v.renewalTime.After(start) && v.hasRecovered(start, 0):
			renewing = append(renewing, v)
		default:
			v.reportStranded()
		}
	}
	for _, v := range renewing {
		if !v.waitForRecovery(v.renewalTime, minTicketCount) {
			v.reportStranded()
		}
	}
}

// waitForRecovery returns false if the recovery limit after start passes first.
func (v *simulatedViewer) waitForRecovery(start time.Time, minTicketCount int) bool {
	for !v.hasRecovered(start, minTicketCount) {
		if v.hasPassed(start.Add(v.getRecoveryLimit() + time.Second)) {
			return false
		}
		v.AdvanceTime(250 * time.Millisecond)
	}
	return true
}

func (v *simulatedViewer) reportStranded() {
	v.reportViolation(errStranded, "viewer %d, %d tickets, engine error %v", v.index, v.engine.GetStatistics().TicketCount, v.engine.Err())
}

func (v *simulatedViewer) hasRecovered(start time.Time, minTicketCount int) bool {
	_, isPlaying := v.measureRecovery(start)
	return isPlaying && v.engine.GetStatistics().TicketCount >= minTicketCount
}

func TestSimulation(t *testing.T) {
	totals := map[string]int{}
	addEvidence := func(counts map[string]int) {
		for name, count := range counts {
			totals[name] += count
		}
	}
	if *seedCount > seedsPerProcess {
		runSeedsInProcesses(t, addEvidence)
	} else {
		newSimulationFixture(t).runSeeds(addEvidence)
	}
	t.Logf("%d seeds, %s%s", *seedCount, evidencePrefix, must(json.Marshal(totals)))
}

func (f *simulationFixture) runSeeds(addEvidence func(map[string]int)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		s := f.runRandomFaults(seed, defectNone)
		if err := s.getError(); err != nil {
			f.t.Errorf("seed %d (repeat with -first-seed %[1]d -seeds 1 -print-events): %v", seed, err)
		}
		addEvidence(s.audit.counts)
	}
}

func TestSeedDeterminesRun(t *testing.T) {
	fixture := newSimulationFixture(t)
	for seed := range uint64(10) {
		first, second := fixture.runRandomFaults(seed, defectNone), fixture.runRandomFaults(seed, defectNone)
		if !reflect.DeepEqual(first.audit.counts, second.audit.counts) || !slices.Equal(first.viewers[0].frameTimes, second.viewers[0].frameTimes) {
			t.Errorf("seed %d gave two different runs", seed)
		}
	}
}

func formatPercentiles(samples []time.Duration) string {
	if len(samples) == 0 {
		return "none"
	}
	slices.Sort(samples)
	getPercentile := func(percent int) int64 { return samples[len(samples)*percent/100].Milliseconds() }
	return fmt.Sprintf("%d / %d / %d", getPercentile(50), getPercentile(95), getPercentile(99))
}

// TestRecoveryFromOneFault interrupts one viewer of a 2 Mbit/s show, and logs p50 / p95 / p99 in virtual time.
func TestRecoveryFromOneFault(t *testing.T) {
	for _, fault := range append(slices.Clone(interruptions), longOutage, killWithoutQuorum) {
		t.Run(fault.name, func(t *testing.T) {
			fixture, rejoinCount := newSimulationFixture(t), 0
			var recoveryTimes, staleSendTimes []time.Duration
			for seed := *firstSeed; seed < *firstSeed+*trialCount; seed++ {
				v, recovery := fixture.runOneFault(seed, fault)
				if err := v.getError(); err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
				recoveryTimes, staleSendTimes = append(recoveryTimes, recovery), append(staleSendTimes, v.audit.listStaleSendTimes()...)
				rejoinCount += min(v.engine.GetStatistics().JoinCount-1, 1)
				v.writeTrace("seed %d: recovery %v, stale sends %v, %d joins", seed, recovery, v.audit.listStaleSendTimes(), v.engine.GetStatistics().JoinCount)
			}
			rejoinPercent := 100 * float64(rejoinCount) / float64(*trialCount)
			t.Logf("| %s | recovery_ms %s | full_handshake_pct %.1f | stale_send_ms %s |", fault.name, formatPercentiles(recoveryTimes), rejoinPercent, formatPercentiles(staleSendTimes))
			if fault.name != killWithoutQuorum.name && rejoinPercent > 2 {
				t.Errorf("full_handshake_pct = %.1f, expected at most 2", rejoinPercent)
			}
		})
	}
}

// typicalShowOptions is a 2 Mbit/s show in a region with capacity.
var typicalShowOptions = simulationOptions{
	capacity: 100, sessionLifetime: time.Hour, ticketLifetime: 10 * time.Minute,
	frameInterval: time.Second / 30, gopFrameCount: 60, keyframeSize: 60_000, deltaFrameSize: 7450,
}

func (f *simulationFixture) runOneFault(seed uint64, fault simulatedFault) (*simulatedViewer, time.Duration) {
	s := f.startSimulation(scenario.NewRandom(seed, 0), typicalShowOptions)
	s.addViewer(s.drawLink())
	s.AdvanceTime(8*time.Second + s.drawMilliseconds(0, 500))
	v, start := s.viewers[0], s.GetTime()
	s.writeTrace("FAULT %s", fault.name)
	fault.inject(v)
	s.awaitFaultEnd()
	s.awaitPlayback()
	s.finishRun()
	recovery, _ := v.measureRecovery(pickLater(start, pickLater(v.outageEnds[:]...), v.suspendEnd))
	return v, recovery
}
