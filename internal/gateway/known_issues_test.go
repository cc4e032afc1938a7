package gateway

import (
	"fmt"
	"slices"
	"testing"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/support/testtool"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// Each session that fails during the host's own outage adds its relay to the avoided ones.
func TestHostRetriesItsRelayAfterALongOutage(t *testing.T) {
	g := new(testGateway)
	for _, name := range []string{"own", "standby"} {
		g.relays = append(g.relays, membership.Member{Name: name, ID: ids.DeriveRelayID(name)})
	}
	e := &endpoint{&gateway{Options: Options{Placer: g, IsUnreachable: g.isUnreachable}}, signaling.WHIP}
	checkRelay := func(failedSessionCount int) error {
		avoided := slices.Repeat([]ids.RelayID{g.relays[0].ID}, failedSessionCount)
		for _, offer := range e.listOffers(&signaling.CreateSessionRequest{}, avoided) {
			if offer.relay.Name == "own" {
				return nil
			}
			if !offer.request.IsExclusive { // The standby's relay refuses only an exclusive offer.
				break
			}
		}
		return fmt.Errorf("after %d failed sessions, the host shares the standby's relay", failedSessionCount)
	}
	if err := checkRelay(1); err != nil {
		t.Fatal(err)
	}
	testtool.ExpectFailure(t, "a long outage of UDP moves a host to its standby's relay", checkRelay(2))
}
