package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
)

// The cached keyframe is the host's first, which has the cues from before the changes.
func TestJoinersFireNoDeletedOrReplacedCue(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{startSingleRelayCluster(t), t}
	page := openShopPage(t)
	callAdmin := func(method, path, body string) {
		requireResponse(t, http.StatusNoContent, method, cluster.GetNode("gateway-1").GetAdminURL()+sdkShowPath+path, cluster.AdminToken, body)
	}
	for _, body := range []string{`{"id": "lot", "key": "lot"}`, `{"id": "sale"}`, `{"id": "bid-1", "key": "bid"}`, `{"id": "pin", "key": "pin"}`} {
		callAdmin(http.MethodPost, "/cues", body)
	}
	cluster.startClient("publish", auth.RolePublisher, "--gop", "8s")
	waitForPattern(t, "bid-1,lot,pin,sale", cluster.recordCueIDs())
	callAdmin(http.MethodDelete, "/cues/lot", "")
	callAdmin(http.MethodPost, "/cues", `{"id": "bid-2", "key": "bid"}`)

	var sdk eventLog
	cluster.runCueViewer(0, func(cue client.Cue) { sdk.addEvent(cue.ID) })
	token := signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer)
	requireNoError(t, page.Run(fmt.Sprintf(cueAgeScript, cluster.GetGatewayURL(), sdkShow, token, 0)))
	waitForPattern(t, "sale,pin,bid-2", &sdk, watchExpression(page, `cues.map((text) => text.split(" ")[0])`))
}
