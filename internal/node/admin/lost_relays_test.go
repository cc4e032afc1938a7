package admin

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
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
