package viewer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/native/control"
)

// pickLink returns the links of scenarios/showtime.toml in their shares, over any 20 consecutive seeds.
func pickLink(seed uint64) link.Parameters {
	const ms = time.Millisecond
	switch index := seed % 20; {
	case index < 6:
		return link.Parameters{RTT: 25 * ms, Jitter: 5 * ms, LossPercent: 0.5, DownKbps: 30_000, UpKbps: 5000, BufferBytes: 200_000}
	case index < 15:
		return link.Parameters{
			RTT: 55 * ms, Jitter: 10 * ms, LossPercent: 1, DownKbps: 15_000, UpKbps: 3000, BufferBytes: 400_000,
			Stall: link.Events{PerMinute: 1, MinDuration: 50 * ms, MaxDuration: 200 * ms},
		}
	case index < 19:
		return link.Parameters{RTT: 110 * ms, Jitter: 20 * ms, LossPercent: 3, DownKbps: 5000, UpKbps: 1000, BufferBytes: 48_000, MTU: 1280, IPv6: true}
	default:
		return link.Parameters{
			RTT: 200 * ms, Jitter: 30 * ms, LossPercent: 5, DownKbps: 3000, UpKbps: 500, BufferBytes: 300_000,
			Burst: link.Events{PerMinute: 4, MinDuration: 20 * ms, MaxDuration: 150 * ms},
		}
	}
}

func drawMilliseconds(random *rand.Rand, low, high float64) time.Duration {
	return time.Duration(link.InterpolateLogUniform(low, high, random.Float64()) * float64(time.Millisecond))
}

// runUntilResume returns once a resume is pending and a relay has offered capacity.
func (s *simulation) runUntilResume() {
	hasOffer := func() bool { return s.engine.recovery != nil && !s.engine.recovery.regionOfferTime.IsZero() }
	for endTime := s.Now().Add(3 * time.Second); (!s.engine.resumer.isActive() || !hasOffer()) && s.Now().Before(endTime); {
		s.runFor(time.Millisecond)
	}
}

func injectLostReply(s *simulation, gap time.Duration) {
	s.getCurrentRelay().isUnreachable = true
	s.runUntilResume()
	s.recordDownlink(gap)
}

// switchNetwork replaces the viewer's link, and reports the change after notifyDelay.
func (s *simulation) switchNetwork(notifyDelay time.Duration) {
	next := s.engine.network.link + 1
	s.ports = map[uint32]uint16{next: s.ports[s.engine.network.link] + 1}
	s.runFor(notifyDelay)
	s.engine.NotifyNetworkChange(s.Now(), next)
}

// faults are the churn and fault kinds of the scenario format. inject returns when recovery time starts.
var faults = []struct {
	name   string
	inject func(*simulation, *rand.Rand) time.Time
}{
	{"relay_kill", func(s *simulation, _ *rand.Rand) time.Time {
		s.getCurrentRelay().isUnreachable, s.getCurrentRelay().connections = true, nil
		return s.Now()
	}},
	{"nat_rebind", func(s *simulation, _ *rand.Rand) time.Time {
		s.ports[s.engine.network.link]++
		return s.Now()
	}},
	{"switch_network", func(s *simulation, random *rand.Rand) time.Time {
		s.runOffline(drawMilliseconds(random, 50, 1000))
		returnTime := s.Now()
		s.switchNetwork(drawMilliseconds(random, 0, 300))
		return returnTime
	}},
	{"outage", func(s *simulation, random *rand.Rand) time.Time {
		s.runOffline(drawMilliseconds(random, 500, 60_000))
		s.ports[s.engine.network.link] += uint16(random.IntN(2))
		return s.Now()
	}},
	{"flap", func(s *simulation, random *rand.Rand) time.Time {
		s.dropDatagram = func(d queuedDatagram) bool { return uint32(d.relay.id)%2 == d.source.Link%2 }
		for range 1 + random.IntN(4) {
			s.switchNetwork(0)
			s.runFor(drawMilliseconds(random, 100, 1000))
		}
		s.dropDatagram = nil
		s.switchNetwork(0)
		return s.Now()
	}},
	{"lost_reply", func(s *simulation, random *rand.Rand) time.Time {
		injectLostReply(s, drawMilliseconds(random, 200, 2000))
		return s.Now()
	}},
	{"uplink_outage", func(s *simulation, random *rand.Rand) time.Time {
		s.dropDatagram = func(d queuedDatagram) bool { return d.direction == link.Uplink }
		s.runFor(drawMilliseconds(random, 500, 10_000))
		s.dropDatagram = nil
		return s.Now()
	}},
	{"app_suspend", func(s *simulation, random *rand.Rand) time.Time {
		s.isSuspended = true
		s.runFor(drawMilliseconds(random, 500, 60_000))
		s.isSuspended = false
		return s.Now()
	}},
}

// TestOverlappingFaults starts each fault before the previous recovery may have ended.
func TestOverlappingFaults(t *testing.T) {
	// With the first, a decision about a leading relay outlasts the time of the next round. With the second, the relay
	// dies while the viewer allows for a slow uplink. With the third, the sender takes its own queue for a longer route.
	// With the others, a report names the packets of a suspension.
	for _, seed := range []uint64{1697, 6659, 309799, 2710, 3434, 11331} {
		runOverlappingFaults(t, seed)
	}
	for seed := range uint64(560) {
		runOverlappingFaults(t, seed)
	}
}

func FuzzOverlappingFaults(f *testing.F) {
	// With these seeds, the relay becomes silent after a packet that reports overdue feedback.
	for _, seed := range []uint64{416, 1379, 1596, 2267, 2357, 3828} {
		f.Add(seed)
	}
	f.Fuzz(runOverlappingFaults)
}

func runOverlappingFaults(t *testing.T, seed uint64) {
	s, random := newSimulation(t, pickLink(seed), seed), rand.New(rand.NewPCG(seed, 1))
	for len(s.frames) == 0 {
		s.runFor(50 * time.Millisecond)
	}
	for range 8 {
		s.isStoreDown = random.IntN(5) == 0
		for _, relay := range s.relays {
			relay.isUnreachable, relay.isFull = false, random.IntN(6) == 0
			if relay.isFull {
				relay.sendNotice(control.StatusRedirect)
			}
		}
		faults[random.IntN(len(faults))].inject(s, random)
		s.runFor(drawMilliseconds(random, 10, 2000))
	}
	for _, relay := range s.relays {
		relay.isFull = false
	}
	s.frames = nil
	s.runFor(5 * time.Second)
	if len(s.frames) < gopFrameCount {
		s.failf("rendered %d frames in the 5 s after the last fault; err = %v", len(s.frames), s.engine.Err())
	}
}

// reportPercentiles reports virtual times, which do not depend on the machine.
func reportPercentiles(b *testing.B, samples []time.Duration) {
	slices.Sort(samples)
	for name, percent := range map[string]int{"p50-ms": 50, "p75-ms": 75, "p95-ms": 95, "p99-ms": 99} {
		b.ReportMetric(float64(samples[len(samples)*percent/100].Milliseconds()), name)
	}
	b.ReportMetric(0, "ns/op")
}

// BenchmarkFirstFrame simulates one join per iteration. Use -benchtime 1000x.
func BenchmarkFirstFrame(b *testing.B) {
	for name, hasDeadEntry := range map[string]bool{"healthy": false, "dead_entry": true} {
		b.Run(name, func(b *testing.B) {
			var samples []time.Duration
			handshakeCount := 0
			for seed := uint64(0); b.Loop(); seed++ {
				s := newSimulation(b, pickLink(seed), seed)
				s.config.KeepEntryOrder, s.relays[0].isUnreachable = false, hasDeadEntry
				for len(s.frames) == 0 {
					s.runFor(50 * time.Millisecond)
				}
				samples, handshakeCount = append(samples, s.engine.GetStatistics().FirstFrameTime), handshakeCount+s.handshakeCount
			}
			reportPercentiles(b, samples)
			b.ReportMetric(float64(handshakeCount)/float64(b.N), "handshakes/op")
		})
	}
}

// BenchmarkRecovery simulates one fault per iteration, and reports when the last freeze of the next 3 s ends.
func BenchmarkRecovery(b *testing.B) {
	for _, fault := range faults {
		b.Run(fault.name, func(b *testing.B) {
			var samples []time.Duration
			var rejoinCount, ticketCount int
			for seed := uint64(0); b.Loop(); seed++ {
				s := newSimulation(b, pickLink(seed), seed)
				s.runFor(8 * time.Second)
				startTime := fault.inject(s, rand.New(rand.NewPCG(seed, 1)))
				s.runFor(3 * time.Second)
				s.frames = append(s.frames, renderedFrame{time: s.Now()})
				samples = append(samples, max(s.findFreezeEnd().Sub(startTime), 0))
				rejoinCount += s.engine.GetStatistics().JoinCount - 1
				ticketCount += len(s.listEvents(EventAttemptStarted, control.KindResume))
			}
			reportPercentiles(b, samples)
			b.ReportMetric(float64(rejoinCount)/float64(b.N), "rejoins/op")
			b.ReportMetric(float64(ticketCount)/float64(b.N), "tickets/op")
		})
	}
}

// BenchmarkNeedlessResumes simulates a minute per iteration without faults, on links that stall for up to 1 s.
func BenchmarkNeedlessResumes(b *testing.B) {
	var resumeCount, restartCount int
	var freezeTime time.Duration
	var byteCount uint64
	for seed := uint64(0); b.Loop(); seed++ {
		parameters := pickLink(seed)
		parameters.Stall = link.Events{PerMinute: 4, MinDuration: 50 * time.Millisecond, MaxDuration: time.Second}
		s := newSimulation(b, parameters, seed)
		s.runFor(time.Minute)
		resumeCount += len(s.listEvents(EventAttemptStarted, control.KindResume))
		statistics := s.engine.GetStatistics()
		restartCount += statistics.RestartCount
		freezeTime += statistics.Playout.FreezeDuration
		byteCount += statistics.Playout.ByteCount
	}
	b.ReportMetric(60*float64(resumeCount)/float64(b.N), "resumes/viewer-hour")
	b.ReportMetric(60*float64(restartCount)/float64(b.N), "restarts/viewer-hour")
	b.ReportMetric(100*freezeTime.Minutes()/float64(b.N), "freeze-%")
	b.ReportMetric(float64(byteCount)*8/60_000/float64(b.N), "kbit/s")
}
