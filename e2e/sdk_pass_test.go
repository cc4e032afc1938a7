package e2e

import (
	"net/http"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// TestFirstFrameTakesOneRoundTrip needs no clock: the socket sends one flight, and nothing after it.
func TestFirstFrameTakesOneRoundTrip(t *testing.T) {
	t.Parallel()
	cluster := startSDKCluster(t, nil)
	cluster.newViewer("relay-1").playFrames(false) // The relay now has the show.
	token, err := cluster.Signer.SignToken(auth.Claims{Show: sdkShow, Role: auth.RoleViewer, IP: "127.0.0.1"})
	requireNoError(t, err)
	_, document := requireResponse(t, http.StatusOK, "POST", cluster.GetGatewayURL()+"/v1/shows/"+sdkShow+"/passes", token, "")
	pass, err := control.ParsePassDocument([]byte(document))
	requireNoError(t, err)
	pass.Relays = nil
	v := cluster.newViewer("relay-1", func(config *viewer.Config) {
		config.Token = token
		config.Pass = pass
	})
	v.sendFlight()
	v.blocksUDP = true
	v.receiveUntil(func() bool { return v.hasEvent(viewer.EventConnected, control.KindJoin, 0) }, sendNothing)
	v.receiveUntil(func() bool { return v.GetStatistics().FirstFrameTime > 0 }, v.sendFlight)
	if v.mediaPath.TCP {
		t.Fatal("the first frame needed another join")
	}
	v.blocksUDP = false
	v.playFrames(true)
}

func TestWatchJoinsWithAPass(t *testing.T) {
	t.Parallel()
	region := localcluster.Region{Name: localcluster.DefaultRegion, RelayCount: 1, GatewayCount: 1}
	cluster := sdkCluster{startCluster(t, localcluster.Options{Regions: []localcluster.Region{region}}), t}
	cluster.startClient("watch", auth.RoleViewer)
	const metric = `liverelay_passes_total{result="accepted"}`
	requireNoError(t, cluster.GetNode("relay-1").WaitForMetric(newContext(t), metric, 1))
}
