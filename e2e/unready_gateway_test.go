package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
)

func TestGatewayWithoutTheRevocationsIssuesNoPassForARevokedToken(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{Cluster: newMinimalCluster(t), t: t}
	requireNoError(t, cluster.Start(newContext(t)))
	gateway, token := cluster.GetNode("gateway-1"), signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer)
	cluster.callAdmin(http.MethodPost, "/v1/revocations", map[string]string{"token": token})
	waitForPostStatus(t, gateway, "/passes", token, http.StatusForbidden)
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	requireNoError(t, os.RemoveAll(filepath.Join(gateway.Directory, "revocations-"+gateway.Name)))
	requireNoError(t, gateway.Start())
	waitUntilUnready(t, gateway, revocation.ErrNotSynchronized.Error())
	if status, _ := sendPost(t, gateway, "/passes", token); status != http.StatusServiceUnavailable {
		t.Errorf("status = %d, expected 503", status)
	}
}
