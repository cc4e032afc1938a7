package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/mobile"
)

// feedItem is one prepared show of a feed.
type feedItem struct {
	*mobile.Player
	app  mobileApp
	sink videoSink
}

func (c sdkCluster) prepareFeedItem() *feedItem {
	item := &feedItem{app: mobileApp{token: signToken(c.t, c.Cluster, sdkShow, auth.RoleViewer)}}
	var err error
	item.Player, err = mobile.PreparePlayer(&mobile.Options{
		Bootstrap: string(c.fetchBootstrap()), Show: sdkShow, Token: item.app.token, VideoSink: &item.sink,
	}, &item.app)
	requireNoError(c.t, err)
	c.t.Cleanup(item.Stop)
	item.app.waitForCallback(c.t, "prepared")
	return item
}

func (item *feedItem) waitForPlayback(t *testing.T) {
	t.Helper()
	waitUntil(t, func() error {
		hasSound := slices.Max(item.ReadAudio(mobile.SampleRate/50, 0)) > 0
		if frameCount := item.sink.frameCount.Load(); !hasSound || frameCount < 10 {
			return fmt.Errorf("hasSound = %t, with %d frames", hasSound, frameCount)
		}
		return nil
	})
}

// The relay has one viewer slot, so a frame that a second player shows can only be the held one.
func TestMobilePlayerPrepares(t *testing.T) {
	t.Parallel()
	cluster := startSDKCluster(t, func(node *localcluster.Node) { node.Config.Relay.Capacity = 1 })
	requireNoError(t, cluster.GetNode("relay-2").Stop(newContext(t)))
	requireNoError(t, cluster.GetNode("relay-3").Stop(newContext(t)))
	relay := cluster.GetNode("relay-1")

	first := cluster.prepareFeedItem()
	requireNoError(t, relay.WaitForMetric(newContext(t), "liverelay_prepared_connections", 1))
	viewerCount, err := relay.GetMetric(newContext(t), "liverelay_viewers")
	if frameCount := first.sink.frameCount.Load(); err != nil || viewerCount > 0 || frameCount > 0 {
		t.Fatalf("%v viewers and %d frames before Play, expected none: %v", viewerCount, frameCount, err)
	}
	first.NotifyNetworkChange()
	first.Play()
	first.waitForPlayback(t)
	first.Pause()
	requireNoError(t, relay.WaitForMetric(newContext(t), "liverelay_viewers", 0))

	second := cluster.prepareFeedItem()
	first.sink.frameCount.Store(0) // Only new frames show that the first player has the slot again.
	first.Resume()
	first.waitForPlayback(t)
	second.app.callbacks.Delete("refusal")
	second.Play()
	second.app.waitForCallback(t, "refusal")
	if frameCount := second.sink.frameCount.Load(); frameCount != 1 || !second.sink.startsWithKeyframe.Load() {
		t.Fatalf("%d frames at a full relay, expected the held keyframe", frameCount)
	}

	second.Pause()
	first.app.callbacks.Delete("prepared")
	first.Prepare()
	first.app.waitForCallback(t, "prepared")
	first.sink.frameCount.Store(0)
	second.Resume()
	second.waitForPlayback(t)
	revocation := map[string]string{"token": first.app.token}
	_, err = cluster.GetNode("gateway-1").CallAdmin(newContext(t), http.MethodPost, "/v1/revocations", revocation)
	requireNoError(t, err)
	first.app.waitForCallback(t, mobile.StopRevoked)
	if frameCount := first.sink.frameCount.Load(); frameCount > 0 {
		t.Errorf("the revoked player has delivered %d frames, expected none", frameCount)
	}
}
