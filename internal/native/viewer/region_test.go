package viewer

import (
	"errors"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
)

// Region 2 is nearer than region 1, so that the configured order does not explain a choice.
const (
	farRegion, nearRegion = 1, 2
	farRTT, nearRTT       = 150 * time.Millisecond, 60 * time.Millisecond
)

// crossBackbone returns the datagrams that reach the link now: those of outbox without a backbone, and earlier ones.
func (s *simulation) crossBackbone(outbox []queuedDatagram) (arrived []queuedDatagram) {
	for ; len(s.backbone) > 0 && isDue(s.Now(), s.backbone[0].dueTime); s.backbone = s.backbone[1:] {
		arrived = append(arrived, s.backbone[0])
	}
	for _, datagram := range outbox {
		if datagram.direction == link.Uplink || datagram.relay.backboneRTT == 0 {
			arrived = append(arrived, datagram)
			continue
		}
		datagram.dueTime = s.Now().Add(datagram.relay.backboneRTT)
		index := len(s.backbone)
		for index > 0 && s.backbone[index-1].dueTime.After(datagram.dueTime) {
			index--
		}
		s.backbone = slices.Insert(s.backbone, index, datagram)
	}
	return arrived
}

// newRegionSimulation adds nearRegion with two relays. Each other region has room for the home region's viewers.
func newRegionSimulation(t testing.TB, parameters link.Parameters, seed uint64) *simulation {
	s := newSimulation(t, parameters, seed)
	s.config.Regions = append(s.config.Regions, nil)
	s.config.RegionNames = []string{"home", "far", "near"}
	s.relays[homeRelayCount].backboneRTT = farRTT
	for range 2 {
		relay := &modelRelay{
			simulation: s, id: ids.RelayID(len(s.relays) + 1), region: nearRegion, stream: media.NewStream(),
			address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(len(s.relays))}), 443),
			keyring: s.relays[homeRelayCount].keyring, backboneRTT: nearRTT,
		}
		s.relays = append(s.relays, relay)
		s.config.Regions[nearRegion] = append(s.config.Regions[nearRegion], relay.address)
	}
	for _, relay := range s.relays {
		relay.regionViewerCount, relay.regionSpareCapacity = 1000, 2000
	}
	return s
}

func (s *simulation) setRegionDead(region int, isDead bool) {
	for _, relay := range s.relays {
		if relay.region == region {
			relay.isUnreachable, relay.connections = isDead, nil
		}
	}
}

func (s *simulation) requireRegion(expected int) {
	s.t.Helper()
	if region := s.getCurrentRelay().region; region != expected || !s.isPlaying() {
		s.failf("playing = %t in region %d, expected region %d", s.isPlaying(), region, expected)
	}
}

// countOtherRegionRequests counts the requests of kind that leave the home region from now on.
func (s *simulation) countOtherRegionRequests(kind control.Kind) *int {
	count := 0
	s.dropDatagram = func(d queuedDatagram) bool {
		if d.relay.region != 0 && isRequest(d.data, kind) {
			count++
		}
		return false
	}
	return &count
}

func startPlayingWithRegions(t testing.TB) *simulation {
	s := newRegionSimulation(t, cleanLink, 1)
	s.runFor(5 * time.Second)
	s.events, s.frames = nil, s.frames[len(s.frames)-1:]
	return s
}

func TestViewerOfADeadRegionJoinsTheNearestInTwoRoundTripsAndStays(t *testing.T) {
	s := startPlayingWithRegions(t)
	deadline := s.Now().Add(maxRelayPause + 2*(cleanRTT+nearRTT) + slack)
	handshakeCount := s.handshakeCount
	s.setRegionDead(0, true)
	s.runFor(3 * time.Second)
	s.requireRegion(nearRegion)
	s.requireFirstPacketBy(control.KindJoin, deadline)
	if rtt := s.engine.GetStatistics().RTT; s.handshakeCount != handshakeCount+1 || (rtt-cleanRTT-nearRTT).Abs() > slack {
		s.failf("%d handshakes and an RTT of %v, expected 1 and %v", s.handshakeCount-handshakeCount, rtt, cleanRTT+nearRTT)
	}
	s.setRegionDead(0, false)
	s.runFor(2 * surveyInterval)
	s.requirePlaying(2, 0)
	s.requireSeamless()
}

func TestRegionDiesDuringARecovery(t *testing.T) {
	s := startPlayingWithRegions(t)
	s.dropDatagram = func(d queuedDatagram) bool { return d.direction == link.Downlink }
	for s.engine.recovery == nil {
		s.runFor(time.Millisecond)
	}
	s.dropDatagram = func(d queuedDatagram) bool { return d.relay.region == 0 && control.IsControl(d.data) }
	s.runFor(cleanRTT + slack)
	if s.engine.recovery.relayInputTime.IsZero() {
		s.failf("no media has arrived during the recovery")
	}
	deadline := s.Now().Add(maxRelayPause + 2*(cleanRTT+nearRTT) + slack)
	s.setRegionDead(0, true)
	s.runFor(3 * time.Second)
	s.requireRegion(nearRegion)
	s.requireFirstPacketBy(control.KindJoin, deadline)
}

func TestViewerOnTCPLeavesADeadRegion(t *testing.T) {
	s := newRegionSimulation(t, cleanLink, 1)
	s.dropDatagram = dropUDP
	s.runFor(5 * time.Second)
	deadline := s.Now().Add(maxRelayPause + otherRegionProbeDelay + 3*(cleanRTT+nearRTT))
	s.setRegionDead(0, true)
	s.runFor(3 * time.Second)
	s.requireRegion(nearRegion)
	s.requireFirstPacketBy(control.KindJoin, deadline)
}

func TestFailoverSkipsARegionThatIsDeadOrFullToo(t *testing.T) {
	for name, inject := range map[string]func(*simulation){
		"dead": func(s *simulation) { s.setRegionDead(nearRegion, true) },
		"full": func(s *simulation) { s.relays[homeRelayCount+1].isFull, s.relays[homeRelayCount+2].isFull = true, true },
	} {
		t.Run(name, func(t *testing.T) {
			s := startPlayingWithRegions(t)
			deadline := s.Now().Add(maxRelayPause + cleanRTT + nearRTT + retransmitInterval + 2*(cleanRTT+farRTT) + slack)
			s.setRegionDead(0, true)
			inject(s)
			s.runFor(3 * time.Second)
			s.requireRegion(farRegion)
			s.requireFirstPacketBy(control.KindJoin, deadline)
		})
	}
}

func TestViewerSurvivesTwoRegionsInTurn(t *testing.T) {
	s := startPlayingWithRegions(t)
	for _, regions := range [][2]int{{0, nearRegion}, {nearRegion, farRegion}} {
		s.setRegionDead(regions[0], true)
		s.runFor(10 * time.Second)
		s.requireRegion(regions[1])
	}
	s.requirePlaying(3, 0)
}

func TestOwnOutageNeverChangesTheRegion(t *testing.T) {
	s := startPlayingWithRegions(t)
	for outage := 200 * time.Millisecond; outage < 2*time.Second; outage += 37 * time.Millisecond {
		s.runOffline(outage)
		s.runFor(time.Second)
		s.requireRegion(0)
	}
	s.requirePlaying(1, 0)
}

func TestRelayCrashSendsNoJoinToAnotherRegion(t *testing.T) {
	s := startPlayingWithRegions(t)
	joinCount := s.countOtherRegionRequests(control.KindJoin)
	s.relays[0].isUnreachable, s.relays[1].isUnreachable = true, true
	s.runFor(3 * time.Second)
	if s.requirePlaying(1, 1); *joinCount != 0 {
		s.failf("sent %d joins to other regions, expected none", *joinCount)
	}
}

func TestPausedRegionKeepsAViewerWhoseTokenHasExpired(t *testing.T) {
	s := startPlayingWithRegions(t)
	s.tokenStatuses[s.config.Token] = control.StatusTokenExpired
	s.dropDatagram = func(d queuedDatagram) bool { return d.relay.region == 0 }
	s.runFor(otherRegionProbeDelay)
	s.dropDatagram = nil
	s.runFor(2 * time.Second)
	s.requirePlaying(1, 0)
}

// After an outage, TCP's backoff or further loss can delay the own region's answers beyond another's handshake.
func TestOwnOutageKeepsAViewerWhoseTokenHasExpired(t *testing.T) {
	s := startPlayingWithRegions(t)
	s.tokenStatuses[s.config.Token] = control.StatusTokenExpired
	s.runOffline(2 * time.Second)
	s.dropDatagram = func(d queuedDatagram) bool { return d.relay.region == 0 }
	s.runFor(otherRegionProbeDelay)
	if len(s.listEvents(EventAnswered, control.KindJoin)) == 0 {
		s.failf("no other region has refused the token")
	}
	s.dropDatagram = nil
	s.runFor(2 * time.Second)
	s.requirePlaying(1, 0)
}

func TestDeadRegionStopsAViewerWhoseTokenHasExpired(t *testing.T) {
	s := startPlayingWithRegions(t)
	s.tokenStatuses[s.config.Token] = control.StatusTokenExpired
	s.setRegionDead(0, true)
	s.runFor(3 * otherRegionProbeDelay)
	if err, expected := s.engine.Err(), (StatusError{control.StatusTokenExpired}); !errors.Is(err, expected) {
		s.failf("err = %v, expected %v", err, expected)
	}
}

func TestFailoverRefreshesAnExpiredTokenAtOnce(t *testing.T) {
	for _, refreshDelay := range []time.Duration{cleanRTT, 3 * time.Second} {
		s := newRegionSimulation(t, cleanLink, 1)
		s.config.CanRefreshToken = true
		s.runFor(5 * time.Second)
		s.tokenStatuses[s.config.Token] = control.StatusTokenExpired
		s.setRegionDead(0, true)
		joinDuration := 2*(cleanRTT+nearRTT) + slack
		s.runFor(maxRelayPause + joinDuration)
		if count := len(s.listEvents(EventTokenExpired, control.KindJoin)); count != 1 {
			s.failf("asked for a token %d times, expected once", count)
		}
		s.runFor(refreshDelay)
		s.engine.SetToken("refreshed")
		deadline := s.Now().Add(joinDuration)
		s.runFor(2 * time.Second)
		s.requireRegion(nearRegion)
		s.requireFirstPacketBy(control.KindJoin, deadline)
	}
}

func TestSurveyCostsOneProbeAMinutePerRegion(t *testing.T) {
	s := newRegionSimulation(t, cleanLink, 1)
	probeCount := s.countOtherRegionRequests(control.KindProbe)
	requireProbeCount := func(expected int) {
		t.Helper()
		if *probeCount != expected {
			s.failf("sent %d probes to other regions, expected %d", *probeCount, expected)
		}
	}
	s.runFor(firstSurveyDelay)
	requireProbeCount(0)
	s.runFor(3 * surveyInterval / 2)
	requireProbeCount(4)
	s.getCurrentRelay().regionViewerCount *= 2
	s.runFor(2 * checkInterval)
	requireProbeCount(6)
}

func TestCrowdDividesByDistanceAndSpareCapacity(t *testing.T) {
	const viewerCount, tolerance = 4000, 0.03
	for _, test := range []struct {
		crowdSize, nearCapacity, farCapacity int
		expectedNearShare                    float64
	}{
		{1000, 2000, 2000, 1},
		{1000, 800, 2000, 0.6},
		{1000, 0, 2000, 0},
		{1000, 100, 300, 0.25},
		{0, 800, 2000, 1},
	} {
		nearCount := 0
		for seed := range uint64(viewerCount) {
			entries := []netip.AddrPort{{}}
			d := directory{
				config: &Config{Regions: [][]netip.AddrPort{entries, entries, entries}, Seed: seed}, crowdSize: test.crowdSize,
				estimates: []regionEstimate{{}, {rtt: farRTT, spareCapacity: test.farCapacity}, {rtt: nearRTT, spareCapacity: test.nearCapacity}},
			}
			if d.listFallbackRegions(0)[0] == nearRegion {
				nearCount++
			}
		}
		if share := float64(nearCount) / viewerCount; math.Abs(share-test.expectedNearShare) > tolerance {
			t.Errorf("%+v: a share of %.3f chose the near region", test, share)
		}
	}
}

func TestNewViewerSkipsADeadRegionAndTheNextOneStartsAtOnce(t *testing.T) {
	history := &History{}
	join := func(isHomeDead bool, expectedRegion int, expectedDelay time.Duration) {
		t.Helper()
		s := newRegionSimulation(t, cleanLink, 1)
		s.config.History = history
		s.setRegionDead(0, isHomeDead)
		deadline := s.Now().Add(expectedDelay + slack)
		s.runFor(2 * time.Second)
		s.requireRegion(expectedRegion)
		s.requireFirstPacketBy(control.KindJoin, deadline)
	}
	join(true, nearRegion, regionSilenceTimeout+3*(cleanRTT+nearRTT))
	join(true, nearRegion, 2*(cleanRTT+nearRTT))
	join(false, 0, 2*cleanRTT)
}

func TestNewViewerStaysInARegionWithOneLiveEntry(t *testing.T) {
	s := newRegionSimulation(t, cleanLink, 1)
	for _, relay := range s.relays[:homeRelayCount-1] {
		relay.isUnreachable = true
	}
	s.runFor(2 * time.Second)
	s.requireRegion(0)
}

func TestJoinWithAnotherRegionsPassPrefersTheHomeRegion(t *testing.T) {
	for isHomeDead, expectedRegion := range map[bool]int{false: 0, true: farRegion} {
		s := newRegionSimulation(t, cleanLink, 1)
		s.config.Pass = &control.PassDocument{
			Region: "far", Sealed: []byte{1}, Secret: make([]byte, len(control.Key{})),
			Relays: []control.Relay{s.relays[homeRelayCount].describeRelay()},
		}
		s.dropDatagram = func(d queuedDatagram) bool { return isRequest(d.data, control.KindPadding) }
		s.setRegionDead(0, isHomeDead)
		tapTime := s.Now()
		s.runFor(2 * time.Second)
		s.requireRegion(expectedRegion)
		s.requirePlaying(1, 0)
		if !s.connected.StartTime.Equal(tapTime) || s.engine.current.hasPass != isHomeDead {
			s.failf("the attempt began at %v with hasPass = %t, expected %v", s.connected.StartTime, s.engine.current.hasPass, tapTime)
		}
	}
}

func TestViewerWithoutAHomeRegionPicksTheNearest(t *testing.T) {
	history := &History{}
	// The first viewer measures, and the second starts from that measurement.
	for _, delay := range []time.Duration{3*(cleanRTT+nearRTT) + nearestMargin, 2 * (cleanRTT + nearRTT)} {
		s := newRegionSimulation(t, cleanLink, 1)
		s.config.History, s.config.MeasuresRegions = history, true
		for _, relay := range s.relays[:homeRelayCount] {
			relay.backboneRTT = 2 * nearRTT
		}
		deadline := s.Now().Add(delay + slack)
		s.runFor(2 * time.Second)
		s.requireRegion(nearRegion)
		s.requireFirstPacketBy(control.KindJoin, deadline)
	}
}

// newMeasuringSimulation has no home region, and its first region is the most distant.
func newMeasuringSimulation(t testing.TB) *simulation {
	s := newRegionSimulation(t, cleanLink, 1)
	s.config.MeasuresRegions = true
	for _, relay := range s.relays[:homeRelayCount] {
		relay.backboneRTT = nearRTT + 2*retransmitInterval
	}
	return s
}

func TestViewerThatStartsInAnOutagePicksTheNearestRegion(t *testing.T) {
	for outage := 50 * time.Millisecond; outage < 3*time.Second; outage += 73 * time.Millisecond {
		s := newMeasuringSimulation(t)
		s.dropDatagram = func(queuedDatagram) bool { return true }
		s.runFor(outage)
		s.dropDatagram = nil
		s.runFor(3 * time.Second)
		s.requireRegion(nearRegion)
	}
}

func TestViewerPicksTheNearestRegionBesideItsDeadEntry(t *testing.T) {
	for index := range 2 {
		s := newMeasuringSimulation(t)
		s.relays[homeRelayCount+1+index].isUnreachable = true
		s.runFor(3 * time.Second)
		s.requireRegion(nearRegion)
	}
}

func TestMeasuringViewerOnTCPSkipsADeadFirstRegion(t *testing.T) {
	s := newMeasuringSimulation(t)
	s.dropDatagram = dropUDP
	s.setRegionDead(0, true)
	s.runFor(4 * time.Second)
	s.requirePlaying(1, 0)
}

func TestViewerOnTCPReturnsToTheNearestRegionAtASecondFailover(t *testing.T) {
	s := newRegionSimulation(t, cleanLink, 1)
	s.dropDatagram = dropUDP
	s.runFor(5 * time.Second)
	for _, regions := range [][2]int{{0, nearRegion}, {nearRegion, 0}} {
		s.setRegionDead(regions[0], true)
		s.runFor(5 * time.Second)
		s.requireRegion(regions[1])
		s.setRegionDead(regions[0], false)
	}
}

// BenchmarkRegions reports what a region's death and the viewer's own outage cost. journal/region-failover.md has the
// results.
func BenchmarkRegions(b *testing.B) {
	for _, fault := range []string{"death", "outage", "crash", "tap", "tap_beside_death"} {
		b.Run(fault, func(b *testing.B) {
			var delays []time.Duration
			var leftCount, otherHandshakeCount float64
			for seed := uint64(0); b.Loop(); seed++ {
				s := newRegionSimulation(b, pickLink(seed), seed)
				delays = append(delays, s.measureRegionFault(fault))
				leftCount += float64(min(s.getCurrentRelay().region, 1))
				for _, relay := range s.relays[homeRelayCount:] {
					otherHandshakeCount += float64(len(relay.connections))
				}
			}
			reportPercentiles(b, delays)
			b.ReportMetric(100*leftCount/float64(b.N), "left-%")
			b.ReportMetric(otherHandshakeCount/float64(b.N), "remote-handshakes/op")
		})
	}
}

// measureRegionFault returns the time to the first frame of a tap, or to the end of the last freeze after another fault.
func (s *simulation) measureRegionFault(fault string) time.Duration {
	if startTime := s.Now(); fault == "tap" || fault == "tap_beside_death" {
		s.setRegionDead(0, fault != "tap")
		s.runFor(3 * time.Second)
		return s.frames[0].time.Sub(startTime)
	}
	s.runFor(6 * time.Second)
	s.frames = s.frames[len(s.frames)-1:]
	switch fault {
	case "death":
		s.setRegionDead(0, true)
	case "crash":
		s.getCurrentRelay().isUnreachable = true
	default:
		s.runOffline(200*time.Millisecond + time.Duration(s.config.Seed*617%3000)*time.Millisecond)
	}
	startTime := s.Now()
	s.runFor(3 * time.Second)
	s.frames = append(s.frames, renderedFrame{time: s.Now()})
	return max(s.findFreezeEnd().Sub(startTime), 0)
}
