package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

func TestDrainKeepsAWHEPViewerThatNoOtherRelayCanTake(t *testing.T) {
	t.Parallel()
	c := sdkCluster{t: t, Cluster: startCluster(t, localcluster.Options{
		Regions:   []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 2, GatewayCount: 1}},
		Configure: func(node *localcluster.Node) { node.Config.Relay.Capacity = 1 },
	})}
	c.startClient("publish", auth.RolePublisher)
	endpointURL := signaling.BuildEndpointURL(c.GetGatewayURL(), sdkShow, signaling.WHEP)
	token := signToken(t, c.Cluster, sdkShow, auth.RoleViewer)
	viewer := startPionViewer(t, endpointURL, token, webrtc.NetworkTypeUDP4)
	viewer.waitForFrames()
	drained := c.GetNode("relay-1")
	if count, err := drained.GetMetric(t.Context(), "liverelay_viewers"); err != nil || count == 0 {
		requireNoError(t, err)
		drained = c.GetNode("relay-2")
	}

	c.callAdmin(http.MethodPost, "/v1/nodes/"+drained.Name+"/drain", nil)
	time.Sleep(3 * shard.MaintenanceInterval) // The relay asks its viewer to move while the other has a slot.
	competitor := startPionViewer(t, endpointURL, token, webrtc.NetworkTypeUDP4)
	time.Sleep(shard.WHEPMoveDuration)
	viewer.waitForFrames()

	requireResponse(t, http.StatusOK, "DELETE", c.GetGatewayURL()+competitor.header.Get("Location"), token, "")
	waitForMetricRange(t, drained, "liverelay_viewers", 0, 0)
}

func TestDrainClosesOneStockPlayerForOneFreeSlot(t *testing.T) {
	t.Parallel()
	c := sdkCluster{t: t, Cluster: startCluster(t, localcluster.Options{
		Regions: []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 2, OriginCount: 1, GatewayCount: 1}},
		Configure: func(node *localcluster.Node) {
			if node.Name == "relay-2" {
				node.Config.Relay.Capacity = 1
			}
		},
	})}
	drained, target := c.GetNode("relay-1"), c.GetNode("relay-2")
	requireNoError(t, target.Stop(newContext(t)))
	c.startClient("publish", auth.RolePublisher)
	endpointURL := signaling.BuildEndpointURL(c.GetGatewayURL(), sdkShow, signaling.WHEP)
	for range 3 {
		startPionViewer(t, endpointURL, signToken(t, c.Cluster, sdkShow, auth.RoleViewer), webrtc.NetworkTypeUDP4).waitForFrames()
	}
	requireNoError(t, target.Start())
	requireNoError(t, target.WaitUntilReady(newContext(t)))

	c.callAdmin(http.MethodPost, "/v1/nodes/"+drained.Name+"/drain", nil)
	// No closed player takes the slot, so it is offered to each in turn.
	for _, expected := range []float64{2, 1, 0} {
		waitForMetricRange(t, drained, "liverelay_viewers", expected, expected)
	}
}
