package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

// startPeer serves a node that has no members, and returns its node RPC address.
func startPeer(t *testing.T, deployment *authtest.Deployment, missingNodes []string, departures ...membership.Departure) string {
	mux := http.NewServeMux()
	(&Region{
		GetMembers:       func() []membership.Member { return nil },
		ListMissingNodes: func() []string { return missingNodes },
		ListDepartures:   func() []membership.Departure { return departures },
	}).RegisterHandlers(mux)
	server := httptest.NewUnstartedServer(mux)
	server.TLS = deployment.Keyring.GetServerTLSConfig()
	server.TLS.Certificates = append(server.TLS.Certificates, *deployment.Keyring.GetCertificate())
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestPeerThatIsCutOffAnswersOnlyIfNoOtherDoes(t *testing.T) {
	deployment := authtest.New(t)
	cutOff := startPeer(t, deployment, []string{"relay-1"})
	region := &Region{
		RPCClient:   rpc.NewClient(deployment.Keyring.GetClientTLSConfig()),
		PeerRegions: map[string][]string{"serving": {cutOff, startPeer(t, deployment, nil)}, "failed": {cutOff}},
	}
	defer region.RPCClient.Close()
	for range 20 {
		for name, expectedCount := range map[string]int{"serving": 0, "failed": 1} {
			page, pageErr := callPeerRegion[overview](t.Context(), region, name, overviewPath, "", time.Minute)
			count, countErr := callPeerRegion[regionAudience](t.Context(), region, name, audiencePath, "shoes", time.Minute)
			if pageErr != nil || countErr != nil || len(page.Unreachable) != expectedCount || len(count.Unreachable) != expectedCount {
				t.Fatalf("region %s: unreachable nodes are %v (%v) and %v (%v), expected %d",
					name, page.Unreachable, pageErr, count.Unreachable, countErr, expectedCount)
			}
		}
	}
}

func TestOverviewListsACrashFromBeforeTheNodesStart(t *testing.T) {
	deployment, startTime := authtest.New(t), time.Now().Add(-10*time.Minute)
	address := startPeer(t, deployment, nil,
		membership.Departure{Name: "crashed", Time: startTime.Add(-time.Minute)},
		membership.Departure{Name: "returned", Time: startTime.Add(-time.Minute)},
		membership.Departure{Name: "drained during a partition", Time: time.Now()})
	region := &Region{
		RPCClient: rpc.NewClient(deployment.Keyring.GetClientTLSConfig()), StartTime: startTime,
		ListDepartures: func() []membership.Departure { return nil },
		GetMembers: func() []membership.Member {
			return []membership.Member{{Name: "returned", NodeAddress: address}, {Name: "other", NodeAddress: address}}
		},
	}
	defer region.RPCClient.Close()
	if down := region.fetchOverview(t.Context(), "").Down; len(down) != 1 || down[0].Name != "crashed" {
		t.Errorf("Down = %v, expected only the node that crashed", down)
	}
}

func TestOverviewOmitsADrainThatOneMemberHasMissed(t *testing.T) {
	deployment := authtest.New(t)
	members := []membership.Member{
		{Name: "missed", NodeAddress: startPeer(t, deployment, nil, membership.Departure{Name: "drained", Time: time.Now()})},
		{Name: "informed", NodeAddress: startPeer(t, deployment, nil)},
	}
	region := &Region{
		RPCClient: rpc.NewClient(deployment.Keyring.GetClientTLSConfig()), StartTime: time.Now(),
		ListDepartures: func() []membership.Departure { return nil },
		GetMembers:     func() []membership.Member { return members },
	}
	defer region.RPCClient.Close()
	if down := region.fetchOverview(t.Context(), "").Down; len(down) != 0 {
		t.Errorf("Down = %v, expected none", down)
	}
}

func TestOverviewIsProvisionalIfMostNodesDidNotAnswer(t *testing.T) {
	for failureCount, expected := range map[int]bool{0: false, 3: false, 6: true} {
		page := overview{nodeList: nodeList{make([]NodeStatus, 9-failureCount), partialResult{make([]nodeFailure, failureCount)}}}
		if page.IsProvisional() != expected {
			t.Errorf("%d of 9 nodes failed: IsProvisional = %t, expected %t", failureCount, !expected, expected)
		}
	}
}
