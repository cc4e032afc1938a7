package viewer

import (
	"errors"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
)

// slack covers the store's delay and serialization, and is well under one round trip.
const slack = 15 * time.Millisecond

func dropUDP(datagram queuedDatagram) bool { return !datagram.source.TCP }

func TestJoin(t *testing.T) {
	for name, test := range map[string]struct {
		prepare       func(*simulation)
		expectedRelay int
		expectedDelay time.Duration
	}{
		"direct":                      {func(*simulation) {}, 0, 2 * cleanRTT},
		"largest token":               {func(s *simulation) { s.config.Token = strings.Repeat("x", ids.MaxTokenSize) }, 0, 2 * cleanRTT},
		"challenge":                   {func(s *simulation) { s.relays[0].demandsChallenge = true }, 0, 3 * cleanRTT},
		"redirect":                    {func(s *simulation) { s.relays[0].redirectTarget = s.relays[2] }, 2, 3 * cleanRTT},
		"full entry":                  {func(s *simulation) { s.relays[0].isFull = true }, 1, 3 * cleanRTT},
		"dead entry":                  {func(s *simulation) { s.relays[0].isUnreachable = true }, 1, hedgeDelay + 2*cleanRTT},
		"entry of another deployment": {func(s *simulation) { s.relays[0].keyring = authtest.New(t).Keyring }, 1, hedgeDelay + 2*cleanRTT},
		"blocked UDP":                 {func(s *simulation) { s.dropDatagram = dropUDP }, 0, 2*hedgeDelay + 2*cleanRTT},
		"redirect to a dead relay": {func(s *simulation) {
			s.relays[0].redirectTarget, s.relays[2].isUnreachable = s.relays[2], true
		}, 0, hedgeDelay + 3*cleanRTT},
		"relay dies after its flight": {func(s *simulation) {
			s.dropDatagram = func(d queuedDatagram) bool { return d.relay == s.relays[0] && isRequest(d.data, control.KindCheck) }
		}, 1, 2*hedgeDelay + 5*cleanRTT},
		"dead region": {func(s *simulation) {
			s.dropDatagram = func(d queuedDatagram) bool { return d.relay.region == 0 }
		}, homeRelayCount, regionSilenceTimeout + 4*cleanRTT},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, cleanLink, 1)
			test.prepare(s)
			deadline := s.Now().Add(test.expectedDelay + slack)
			s.runFor(3 * time.Second)
			s.requirePlaying(1, 0)
			s.requireFirstPacketBy(control.KindJoin, deadline)
			if ticketCount := s.engine.GetStatistics().TicketCount; s.getCurrentRelay() != s.relays[test.expectedRelay] || ticketCount != modelWindowSize {
				s.failf("has %d tickets at %v, expected relay %d", ticketCount, s.connected.Path, test.expectedRelay)
			}
		})
	}
}

func TestJoinLosesNoTimeToOneLostDatagram(t *testing.T) {
	for lostIndex := range 8 {
		s, index := newSimulation(t, cleanLink, 1), -1
		s.dropDatagram = func(queuedDatagram) bool {
			index++
			return index == lostIndex
		}
		deadline := s.Now().Add(2*cleanRTT + slack)
		s.runFor(time.Second)
		s.requireFirstPacketBy(control.KindJoin, deadline)
	}
}

func TestJoinWhileOfflineEndsAtHomeOnUDP(t *testing.T) {
	for index := range 12 {
		s := newSimulation(t, cleanLink, 1)
		s.runOffline(4*time.Second + time.Duration(index)*43*time.Millisecond)
		s.runFor(2 * time.Second)
		s.requirePlaying(1, 0)
		if s.getCurrentRelay().region != 0 || s.connected.Path.TCP {
			s.failf("connected on %v", s.connected.Path)
		}
	}
}

func TestJoinWaitsForRetryAfter(t *testing.T) {
	s := newSimulation(t, cleanLink, 1)
	for _, relay := range s.relays {
		relay.isFull = true
	}
	s.runFor(3 * modelRetryAfter)
	var counts [2]int
	attempts := s.listEvents(EventAttemptStarted, control.KindJoin)
	for index, attempt := range attempts {
		relay := s.findRelay(attempt.Path.Remote)
		counts[relay.region]++
		for _, earlier := range attempts[:index] {
			if interval := attempt.Time.Sub(earlier.Time); s.findRelay(earlier.Path.Remote) == relay && interval < modelRetryAfter {
				s.failf("asked %v again after %v, expected at least %v", attempt.Path.Remote, interval, modelRetryAfter)
			}
		}
	}
	// The first refusal leads to one more entry, and fallbackDelay to one attempt per retry-after at the other region.
	if expected := [2]int{4, 2}; counts != expected {
		s.failf("started %v attempts per region in 3 retry-after periods, expected %v", counts, expected)
	}
	s.relays[3].isFull = false
	s.runFor(2 * modelRetryAfter)
	s.requirePlaying(1, 0)
}

// Beside the two early attempts at other addresses, a join makes one attempt per retry-after in each region.
func TestJoinMakesOneAttemptPerRetryAfter(t *testing.T) {
	for _, entryCount := range []int{1, homeRelayCount} {
		s := newSimulation(t, cleanLink, 1)
		s.config.Regions = [][]netip.AddrPort{s.config.Regions[0][:entryCount]}
		for _, relay := range s.relays {
			relay.isFull = true
		}
		if entryCount > 1 {
			s.runFor(modelRetryAfter) // The first period has the early attempt.
		}
		for range 3 {
			s.events = nil
			s.runFor(3 * modelRetryAfter)
			if count := len(s.listEvents(EventAttemptStarted, control.KindJoin)); count != 3 {
				s.failf("%d entries: started %d attempts in 3 retry-after periods", entryCount, count)
			}
		}
	}
}

func TestJoinErrors(t *testing.T) {
	for _, status := range []control.Status{control.StatusUnauthorized, control.StatusTokenExpired, control.StatusRevoked} {
		s := newSimulation(t, cleanLink, 1)
		s.tokenStatuses[s.config.Token] = status
		s.runFor(time.Second)
		if !errors.Is(s.engine.Err(), StatusError{status}) {
			s.failf("err = %v, expected status %v", s.engine.Err(), status)
		}
	}
	s := newSimulation(t, cleanLink, 1)
	s.config.Trust, _ = NewTrust(authtest.New(t).Keyring.GetRootKeys())
	s.runFor(3 * time.Second)
	if !errors.Is(s.engine.Err(), ErrUntrusted) || len(s.listEvents(EventHandshake, control.KindJoin)) > 0 {
		s.failf("err = %v, expected ErrUntrusted before any token is sent", s.engine.Err())
	}
}

func TestExpiredCertificateIsUntrusted(t *testing.T) {
	keyring := authtest.New(t).Keyring
	trust, _ := NewTrust(keyring.GetRootKeys())
	leaf := keyring.GetCertificate().Leaf
	_, errBefore := trust.verifyCertificate(leaf.NotAfter, leaf.Raw)
	_, errAfter := trust.verifyCertificate(leaf.NotAfter.Add(time.Second), leaf.Raw)
	if errBefore != nil || !errors.Is(errAfter, ErrUntrusted) {
		t.Fatalf("err = %v before the expiry and %v after it", errBefore, errAfter)
	}
}

func TestExpiredSessionRejoinsWithRefreshedToken(t *testing.T) {
	s := newSimulation(t, cleanLink, 1)
	s.config.CanRefreshToken = true
	s.runFor(time.Second)
	s.tokenStatuses[s.config.Token] = control.StatusTokenExpired
	s.relays[0].sendNotice(control.StatusSessionExpired)
	s.runFor(3 * time.Second)
	if count := len(s.listEvents(EventTokenExpired, control.KindJoin)); count != 1 || s.handshakeCount != 2 {
		s.failf("asked for a token %d times in %d handshakes", count, s.handshakeCount)
	}
	s.engine.SetToken("refreshed")
	s.runFor(time.Second)
	s.requirePlaying(2, 0)
}

func TestLeaveClosesTheConnection(t *testing.T) {
	s := startPlaying(t)
	s.engine.Leave(s.Now(), s)
	s.runFor(cleanRTT)
	if !s.relays[0].connections[0].isClosed || !errors.Is(s.engine.Err(), ErrLeft) {
		s.failf("the connection is open; err = %v", s.engine.Err())
	}
}

func TestRefusedJoinReachesEveryAlternate(t *testing.T) {
	s := newSimulation(t, cleanLink, 1)
	s.config.Regions, s.isGossipStale = s.config.Regions[:1], true
	for _, relay := range s.relays[:homeRelayCount-1] {
		relay.isFull = true
	}
	s.runFor(modelRetryAfter + 8*cleanRTT)
	s.requirePlaying(1, 0)
}

func TestFirstTicketRequestIsRetransmittedEarly(t *testing.T) {
	s := newSimulation(t, cleanLink, 1)
	for len(s.frames) == 0 {
		s.runFor(time.Millisecond)
	}
	checkCount := 0
	s.dropDatagram = func(d queuedDatagram) bool {
		if !isRequest(d.data, control.KindCheck) {
			return false
		}
		checkCount++
		return checkCount <= 3
	}
	s.runFor(firstFrameTicketDelay + 3*retransmitInterval + 2*cleanRTT)
	if count := s.engine.GetStatistics().TicketCount; count != modelWindowSize || checkCount != 4 {
		s.failf("%d tickets after %d checks, expected %d after 4", count, checkCount, modelWindowSize)
	}
}

func TestRefusedJoinDoesNotRaceTCPAtOnce(t *testing.T) {
	s := newSimulation(t, cleanLink, 1)
	for _, relay := range s.relays {
		relay.isFull = true
	}
	s.runFor(modelRetryAfter / 2)
	for _, relay := range s.relays {
		relay.isUnreachable = true
	}
	s.runFor(modelRetryAfter/2 + 4*hedgeDelay)
	attempts := s.listEvents(EventAttemptStarted, control.KindJoin)
	for _, attempt := range attempts {
		if attempt.Path.TCP || len(attempts) <= 1+firstFallbackAttempt {
			s.failf("%d attempts, one of them on %v", len(attempts), attempt.Path)
		}
	}
}
