package e2e

import (
	"net/http"
	"testing"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// A region's only relay never counts as isolated, so only its lease keeps it from admitting.
func TestCutOffRelayRefusesJoinsUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, GatewayCount: 1}}
	nodes, network := startClusterWithNetwork(t, localcluster.Options{Regions: regions})
	cluster, relay := sdkCluster{nodes, t}, nodes.GetNode("relay-1")
	cluster.startClient("publish", auth.RolePublisher)
	cluster.playAsSubject("bystander")
	token := signToken(t, nodes, sdkShow, auth.RoleViewer)
	restore := network.IsolateNode(relay)
	cluster.callAdmin(http.MethodPost, "/v1/revocations", map[string]string{"token": token})
	waitForMetricRange(t, relay, `liverelay_availability{reason="access_unknown",state="closed"}`, 1, 1)
	restore()
	cluster.runViewer(token).waitForError(client.ErrRevoked)
	cluster.playAsSubject("later")
}
