package admin

import (
	"errors"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

func TestCountNamesARelayThatWasLostBeforeTheNodesStart(t *testing.T) {
	deployment, lossTime := authtest.New(t), time.Now().Add(-time.Minute)
	for _, hasGatewayStopped := range []bool{false, true} {
		address := startPeer(t, deployment, nil,
			membership.Departure{Name: "relay-3", Role: membership.RoleRelay, Time: lossTime},
			membership.Departure{Name: "gateway-3", Role: membership.RoleGateway, Time: lossTime, HasStopped: hasGatewayStopped})
		region := &Region{
			RPCClient: rpc.NewClient(deployment.Keyring.GetClientTLSConfig()), StartTime: time.Now(), StoreAddresses: []string{address},
			ListDepartures: func() []membership.Departure { return nil },
			GetMembers:     func() []membership.Member { return []membership.Member{{Name: "gateway-2", NodeAddress: address}} },
		}
		t.Cleanup(region.RPCClient.Close)
		region.fetchDepartures(t.Context()) // Keeps the TLS handshake out of lostRelayCallTimeout.
		if count, err := region.countViewers(t.Context(), "shoes"); err != nil || count.IsComplete != hasGatewayStopped {
			t.Errorf("HasStopped = %t: countViewers = %+v, %v, expected IsComplete to equal it", hasGatewayStopped, count, err)
		}
	}
}

func TestRestartedMembersOutvoteOneStaleDepartureFile(t *testing.T) {
	stale := membership.Departure{Name: "relay-3", Role: membership.RoleRelay, Time: time.Now().Add(-time.Minute)}
	restarted := departureReport{StartTime: time.Now()}
	var violation error
	if hasMajority(stale, []departureReport{restarted, restarted, {StartTime: time.Now(), Departures: []membership.Departure{stale}}}) {
		violation = errors.New("one of three reports has the majority")
	}
	testtool.ExpectFailure(t, "a stale departure file makes counts incomplete", violation)
}
