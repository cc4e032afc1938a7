package e2e

import (
	"encoding/json"
	"net/http"
	"syscall"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
)

// The publisher is stopped, so it cannot return before the origin's session expires.
func TestBackendGetsEachEventOfADeadOriginWhosePublisherReturnsLate(t *testing.T) {
	t.Parallel()
	cluster, webhooks := startShoppingCluster(t)
	publisher, _ := cluster.startClient("publish", auth.RolePublisher)
	viewer := cluster.playAsSubject("user")
	waitForPattern(t, "show.live", webhooks)
	var show adminResponse
	body, err := cluster.GetNode("eu-gateway-1").CallAdmin(newContext(t), http.MethodGet, sdkShowPath, nil)
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(body, &show))
	cluster.GetNode(show.Origin).Kill()
	requireNoError(t, publisher.Process.Signal(syscall.SIGSTOP))
	waitForPattern(t, "show.live,show.host_reconnecting", webhooks)
	requireNoError(t, publisher.Process.Signal(syscall.SIGCONT))
	waitForPattern(t, "show.live,show.host_reconnecting,show.live", webhooks)
	viewer.waitForFrames()
	requireResponse(t, http.StatusNoContent, http.MethodPost, cluster.GetNode("us-gateway-1").GetAdminURL()+sdkShowPath+"/end", backendToken, "")
	waitForPattern(t, "show.live,show.host_reconnecting,show.live,show.ended", webhooks)
}
