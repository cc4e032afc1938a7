package e2e

import (
	"net/http"
	"testing"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// watchAdmin returns the body of a GET request to node.
func (c sdkCluster) watchAdmin(node *localcluster.Node, path string) textSource {
	return func() string {
		_, text := requireResponse(c.t, http.StatusOK, http.MethodGet, node.GetAdminURL()+path, readToken, "")
		return text
	}
}

func TestBackendRunsAnAuctionWithItsOwnToken(t *testing.T) {
	t.Parallel()
	cluster, webhooks := startShoppingCluster(t)
	gateway := cluster.GetNode("us-gateway-1")
	callAdmin := func(status int, method, path, body string) {
		requireResponse(t, status, method, gateway.GetAdminURL()+path, backendToken, body)
	}
	callAdmin(http.StatusForbidden, http.MethodPost, "/v1/nodes/us-relay-1/drain", "")
	token, err := cluster.Signer.SignToken(auth.Claims{Show: sdkShow, Role: auth.RolePublisher, Subject: "seller-7"})
	requireNoError(t, err)
	streamKey := fetchCompactToken(t, gateway, token)
	_, readLog := startProcess(t, getBinaryPath("liverelay"), "publish", "--gateway", cluster.GetGatewayURL(), "--show", sdkShow, "--token", streamKey)
	waitForPattern(t, "show.live", webhooks)
	callAdmin(http.StatusOK, http.MethodPatch, sdkShowPath, `{"presentation_delay_ms": 600}`)
	playing := cluster.recordCueIDs()
	for _, id := range []string{"bid-1", "bid-2", "lot"} {
		callAdmin(http.StatusNoContent, http.MethodPost, sdkShowPath+"/cues", `{"id": "`+id+`", "key": "`+id[:3]+`"}`)
		waitForPattern(t, ".*"+id, playing)
	}
	callAdmin(http.StatusNoContent, http.MethodDelete, sdkShowPath+"/cues/lot", "")
	waitForPattern(t, `{"shows":\[{"show":"`+sdkShow+`","state":"live","viewer_count":1}\],"is_complete":true.*\n`,
		cluster.watchAdmin(gateway, "/v1/shows?scope=global"))
	waitForPattern(t, `.*"live_show_count":1,.*\n`, cluster.watchAdmin(gateway, "/v1/regions/eu"))
	waitForWatchedFrames(t, cluster.startWatch(getBinaryPath("liverelay")))
	waitForWatchedFrames(t, cluster.startWatch(getBinaryPath("liverelay"))) // The cache has no keyframe from before the removal now.
	joiner := cluster.recordCueIDs()
	waitForPattern(t, "bid-2", joiner)

	callAdmin(http.StatusNoContent, http.MethodPost, sdkShowPath+"/end", `{"reason": "Counterfeit goods"}`)
	waitForPattern(t, "show.live,show.ended", webhooks)
	waitForLogCount(t, readLog, "reason: Counterfeit goods", 1)
	webhooks.mutex.Lock()
	defer webhooks.mutex.Unlock()
	requireContains(t, webhooks.bodiesByID, `"message":"Counterfeit goods","reason":"operator"`, `"subject":"seller-7"},"timestamp"`)
	requireContains(t, cluster.watchAdmin(gateway, sdkShowPath+"/audience"), `"state":"ended"`)
}

// The node that stores the end dies before the voters return.
func TestEndWithoutTheRegistryStopsTheShowAndItsWebhookFollows(t *testing.T) {
	t.Parallel()
	cluster, webhooks := startShoppingCluster(t)
	gateway := cluster.GetNode("us-gateway-1")
	cluster.startClient("publish", auth.RolePublisher)
	viewer := cluster.playAsSubject("user")
	waitForPattern(t, "show.live", webhooks)
	for _, voter := range cluster.ListNodes(config.RoleStore, "eu") {
		voter.Kill()
	}
	requireResponse(t, http.StatusNoContent, http.MethodPost, gateway.GetAdminURL()+sdkShowPath+"/end", backendToken, `{"reason": "Sold out"}`)
	viewer.waitForError(client.ErrShowEnded)
	for _, node := range cluster.Nodes {
		if node.Role != config.RoleStore {
			node.Kill()
		}
	}
	requireNoError(t, cluster.Start(newContext(t)))
	waitForPattern(t, "show.live,(show.host_reconnecting,)?show.ended", webhooks)
	webhooks.mutex.Lock()
	defer webhooks.mutex.Unlock()
	requireContains(t, webhooks.bodiesByID, `"message":"Sold out","reason":"operator"`)
}
