package viewer

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/native/control"
)

// isolateRelays makes relays refuse, and name only each other as alternates.
func (s *simulation) isolateRelays(relays ...*modelRelay) {
	s.isGossipStale = true
	for _, relay := range relays {
		relay.isFull = true
	}
	s.config.ReplaceAlternates = func(alternates []control.Relay) []control.Relay {
		return slices.DeleteFunc(alternates, func(r control.Relay) bool { return !s.findRelay(r.Addresses[0]).isFull })
	}
}

func TestJoinLeavesRefusingEntries(t *testing.T) {
	for refusingCount, expectedDelay := range map[int]time.Duration{
		1: 3 * cleanRTT, 2: modelRetryAfter + 4*cleanRTT, 3: modelRetryAfter + 5*cleanRTT,
	} {
		s := newSimulation(t, cleanLink, 1)
		s.config.Regions = s.config.Regions[:1]
		s.isolateRelays(s.relays[:refusingCount]...)
		deadline := s.Now().Add(expectedDelay + slack)
		s.runFor(3 * time.Second)
		s.requirePlaying(1, 0)
		s.requireFirstPacketBy(control.KindJoin, deadline)
	}
}

func TestJoinWithoutAHomeAddress(t *testing.T) {
	for lookupDelay, expectedRegion := range map[time.Duration]int{otherRegionDelay / 2: 0, 2 * time.Second: 1} {
		s := newSimulation(t, cleanLink, 1)
		regions := s.config.Regions
		s.config.Regions = [][]netip.AddrPort{nil, regions[1]}
		s.runFor(lookupDelay)
		s.engine.SetRegions(regions)
		s.runFor(time.Second)
		s.requirePlaying(1, 0)
		if region := s.getCurrentRelay().region; region != expectedRegion {
			s.failf("plays in region %d after a lookup of %s, expected region %d", region, lookupDelay, expectedRegion)
		}
	}
}

// newSimulationWithForeignEntry has a first entry of another deployment. No other relay is reachable.
func newSimulationWithForeignEntry(t *testing.T) *simulation {
	s := newSimulation(t, cleanLink, 1)
	for _, relay := range s.relays[1:] {
		relay.isUnreachable = true
	}
	s.relays[0].keyring = authtest.New(t).Keyring
	return s
}

func TestForeignEntryDoesNotEndAJoinDuringAnOutage(t *testing.T) {
	for _, homeEntryCount := range []int{1, 2, homeRelayCount} {
		s := newSimulationWithForeignEntry(t)
		s.config.Regions[0] = s.config.Regions[0][:homeEntryCount]
		s.runFor(30 * time.Second)
		s.relays[homeRelayCount].isUnreachable = false
		s.runFor(3 * time.Second)
		s.requirePlaying(1, 0)
	}
}

func TestUntrustedMinorityEndsOnlyAJoinThatCannotRefreshItsTrust(t *testing.T) {
	for refreshTimeout, expected := range map[time.Duration]error{0: ErrUntrusted, 10 * time.Second: nil} {
		s := newSimulationWithForeignEntry(t)
		s.config.TrustRefreshTimeout = refreshTimeout
		s.runFor(2*time.Minute + 5*time.Second)
		if !errors.Is(s.engine.Err(), expected) {
			s.failf("err = %v with TrustRefreshTimeout %s, expected %v", s.engine.Err(), refreshTimeout, expected)
		}
	}
}
