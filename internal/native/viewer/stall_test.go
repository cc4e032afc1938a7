package viewer

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
)

func (s *simulation) cutOffRelays(count int) {
	for index, relay := range s.relays {
		relay.isCutOff = index < count
	}
}

func (s *simulation) requireStallEvents(startCount, endCount int) {
	s.t.Helper()
	starts, ends := s.listEvents(EventStalled, 0), s.listEvents(EventStallEnded, 0)
	if len(starts) != startCount || len(ends) != endCount {
		s.failf("%d stalls began and %d ended, expected %d and %d", len(starts), len(ends), startCount, endCount)
	}
}

func TestViewerLeavesARelayThatSendsOnlyKeepalives(t *testing.T) {
	for name, test := range map[string]struct {
		cutOffCount            int
		omitsActivity          bool
		limit                  time.Duration
		joinCount, resumeCount int
		stallCount             int
	}{
		"another relay has media":       {1, false, 1500 * time.Millisecond, 1, 1, 0},
		"only another region has media": {homeRelayCount, false, 7 * time.Second, 2, 0, 1},
		"the other relays do not know":  {1, true, 7 * time.Second, 1, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := startPlaying(t)
			s.omitsActivity = test.omitsActivity
			s.cutOffRelays(test.cutOffCount)
			s.runFor(test.limit)
			s.requirePlaying(test.joinCount, test.resumeCount)
			s.requireStallEvents(test.stallCount, test.stallCount)
		})
	}
}

func TestViewerFindsTheOnlyRelayOfAnotherRegionThatCarriesTheShow(t *testing.T) {
	const remoteRelayCount = control.MaxAlternates + 1
	for originIndex := range remoteRelayCount {
		s := newSimulation(t, cleanLink, 1)
		s.showState = control.ShowStateLive
		for range remoteRelayCount - 1 {
			last := s.relays[len(s.relays)-1]
			relay := &modelRelay{
				simulation: s, id: last.id + 1, region: last.region, stream: media.NewStream(), keyring: last.keyring,
				address: netip.AddrPortFrom(last.address.Addr().Next(), last.address.Port()),
			}
			s.relays = append(s.relays, relay)
			s.config.Regions[relay.region] = append(s.config.Regions[relay.region], relay.address)
		}
		for index, relay := range s.relays[homeRelayCount:] {
			relay.lacksFeed = index != originIndex
		}
		s.runFor(5 * time.Second)
		s.cutOffRelays(homeRelayCount)
		s.runFor(7 * time.Second)
		s.requirePlaying(2, 0)
	}
}

func TestStalledViewerMovesToADistantRegion(t *testing.T) {
	const extraRTT = 400 * time.Millisecond
	s := startPlaying(t)
	var delayed []queuedDatagram
	s.dropDatagram = func(d queuedDatagram) bool {
		isDelayed := d.relay.region != s.relays[0].region && d.direction == link.Uplink
		if isDelayed {
			d.data, d.dueTime = slices.Clone(d.data), s.Now().Add(extraRTT)
			delayed = append(delayed, d)
		}
		return isDelayed
	}
	s.cutOffRelays(homeRelayCount)
	for endTime := s.Now().Add(10 * time.Second); s.Now().Before(endTime); s.runFor(time.Millisecond) {
		for ; len(delayed) > 0 && isDue(s.Now(), delayed[0].dueTime); delayed = delayed[1:] {
			s.pipe.Send(s.Now(), link.Uplink, delayed[0].route, delayed[0].data)
		}
	}
	s.requirePlaying(2, 0)
}

// A relay that lacks the show asks its viewers to move, until it learns that the other relays lack it too.
func TestMoveRequestDuringAStallDelaysAChangeOfRegionOnlyWhileItApplies(t *testing.T) {
	for delay := 3 * time.Second; delay < 6*time.Second; delay += 250 * time.Millisecond {
		s := startPlaying(t)
		s.cutOffRelays(homeRelayCount)
		s.runFor(delay)
		for _, relay := range s.relays[:homeRelayCount] {
			relay.isFull = true
		}
		s.relays[0].sendNotice(control.StatusRedirect)
		s.runFor(7*time.Second + moveRequestLifetime - delay)
		s.requirePlaying(2, 0)
	}
}

func TestViewerOfASuspendedShowStaysInItsRegion(t *testing.T) {
	for cutOffCount, resumeCount := range map[int]int{homeRelayCount: 0, 1: 1} {
		s := startPlaying(t)
		s.isBackboneFull = true
		s.cutOffRelays(cutOffCount)
		s.runFor(20 * time.Second)
		s.cutOffRelays(0)
		s.runFor(4 * time.Second)
		s.requirePlaying(1, resumeCount)
	}
}

func TestSilentHostCausesFewMoves(t *testing.T) {
	const silence = 3 * time.Minute
	for omitsActivity, expectedMoves := range map[bool]int{false: 0, true: maxTrialMoves} {
		s := startPlaying(t)
		s.omitsActivity = omitsActivity
		s.cutOffRelays(len(s.relays))
		s.runFor(silence)
		s.requireStallEvents(1, 0)
		if count := len(s.listEvents(EventAttemptStarted, control.KindProbe)); count > int(silence/(2*time.Second)) {
			s.failf("sent %d probes in %v", count, silence)
		}
		s.cutOffRelays(0)
		s.runFor(4 * time.Second)
		s.requirePlaying(1, expectedMoves)
		s.requireStallEvents(1, 1)
	}
}

func TestStallIsReportedWithoutAConnection(t *testing.T) {
	s := newSimulation(t, cleanLink, 1)
	s.runOffline(stallTimeout + maxStallJitter)
	s.requireStallEvents(1, 0)
	s.runFor(2 * time.Second)
	s.requirePlaying(1, 0)
	s.requireStallEvents(1, 1)
}

// skipPacketIndexes makes the first connection continue as if its last count packets were lost.
func (s *simulation) skipPacketIndexes(count int) {
	c := s.relays[0].connections[0]
	budget := c.writer.Budget
	c.writer.Budget = new(transport.AmplificationBudget)
	for range count {
		c.writer.WriteRTP(transport.RTPHeader{SSRC: uint32(c.id)}, nil)
	}
	c.writer.Budget = budget
}

func TestLostRolloverCounterEndsWithAResume(t *testing.T) {
	for _, isOnlyRelay := range []bool{false, true} {
		s := startPlaying(t)
		for _, relay := range s.relays[1:] {
			relay.isUnreachable = isOnlyRelay
		}
		s.skipPacketIndexes(1<<16 + 100)
		s.runFor(3 * time.Second)
		s.requirePlaying(1, 1)
	}
}

// rotateRootKey gives the relays certificates of a new root key, and returns the Trust for them.
func (s *simulation) rotateRootKey() *Trust {
	keyring := authtest.New(s.t).Keyring
	for _, relay := range s.relays {
		relay.keyring = keyring
	}
	trust, err := NewTrust(keyring.GetRootKeys())
	s.requireNoError(err)
	return trust
}

func TestRejoinAfterRootKeyRotation(t *testing.T) {
	const refreshTimeout = 5 * time.Second
	startRejoin := func(timeout time.Duration) (*simulation, *Trust) {
		s := newSimulation(t, cleanLink, 1)
		s.config.TrustRefreshTimeout = timeout
		s.runFor(2 * time.Second)
		trust := s.rotateRootKey()
		s.relays[0].sendNotice(control.StatusSessionExpired)
		s.runFor(3 * time.Second)
		return s, trust
	}
	s, _ := startRejoin(0)
	if !errors.Is(s.engine.Err(), ErrUntrusted) {
		s.failf("without a refresh: err = %v, expected ErrUntrusted", s.engine.Err())
	}

	s, _ = startRejoin(refreshTimeout)
	s.runFor(3 * time.Second)
	if !errors.Is(s.engine.Err(), ErrUntrusted) || len(s.listEvents(EventUntrusted, control.KindJoin)) == 0 {
		s.failf("after the refresh timeout: err = %v, expected EventUntrusted and ErrUntrusted", s.engine.Err())
	}

	s, trust := startRejoin(refreshTimeout)
	s.engine.SetTrust(s.Now(), trust)
	deadline := s.Now().Add(2*cleanRTT + slack)
	s.runFor(2 * time.Second)
	s.requirePlaying(2, 0)
	s.requireFirstPacketBy(control.KindJoin, deadline)
}

func TestStalledViewerMovesToAnActiveRelayAfterItsEarlyProbesAreLost(t *testing.T) {
	s := startPlaying(t)
	s.cutOffRelays(1)
	s.dropDatagram = func(d queuedDatagram) bool {
		return s.engine.stalls.stall == nil && isRequest(d.data, control.KindProbe)
	}
	s.runFor(3 * time.Second)
	s.requirePlaying(1, 1)
	s.requireStallEvents(1, 1)
}
