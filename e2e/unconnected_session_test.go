package e2e

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

func TestOfferThatNeverConnectsEvictsNoViewer(t *testing.T) {
	t.Parallel()
	cluster := startSDKCluster(t, func(node *localcluster.Node) { node.Config.Relay.MaxSessionsPerSubject = 1 })
	viewer := cluster.playAsSubject("user")
	time.Sleep(time.Second) // Session ages have a resolution of one second.
	token, err := cluster.Signer.SignToken(auth.Claims{Show: sdkShow, Role: auth.RoleViewer, Subject: "user"})
	requireNoError(t, err)
	postViewerOffer(t, signaling.BuildEndpointURL(cluster.GetGatewayURL(), sdkShow, signaling.WHEP), token)
	time.Sleep(peer.ConnectTimeout)
	viewer.waitForFrames()
}
