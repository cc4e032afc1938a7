package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/webrtc/publisher"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// sessionGatewayScript starts a tile with an offer, one with a pass, and a Publisher. None of them replaces a silent session.
const sessionGatewayScript = `(async () => {
	const [{ Publisher }, { Player }] = await Promise.all([import("/assets/publisher.js"), import("/assets/player.js")]);
	const [gateway, show, token, publisherToken] = [%s, %q, %q, %q];
	const originalFetch = fetch; // All sessions must start at the first gateway, however slow it is.
	window.fetch = (url, options) => (window.mayUseFallbacks || url.origin === gateway[0] ? originalFetch(url, options) : Promise.reject(new TypeError()));
	window.videos = [], window.cueIds = [], window.clients = [];
	for (const hasPass of [false, true]) {
		const video = document.body.appendChild(Object.assign(document.createElement("video"), { autoplay: true, muted: true }));
		video.style = "position: fixed; top: 0; width: 130px; height: auto; max-width: none; max-height: none";
		const player = new Player({ gateway, show, token, video });
		if (hasPass) await player.prepare();
		videos.push(video), clients.push(player);
	}
	const stream = await navigator.mediaDevices.getUserMedia({ audio: true, video: { width: 160, height: 90 } });
	clients.push(new Publisher({ gateway, show: "camera", token: publisherToken, stream, onCue: ({ id }) => cueIds.push(id) }));
	for (const client of clients) (client.silenceTimeoutMs *= 1000), client.start();
})()`

func TestBrowserSessionsOutliveTheirGateway(t *testing.T) {
	c := startFailoverCluster(t, 0, nil)
	c.startPublisher(publisher.Options{
		URL:   signaling.BuildEndpointURL(c.gatewayURLs[2], sdkShow, signaling.WHIP),
		Token: signToken(t, c.Cluster, sdkShow, auth.RolePublisher), Sources: source.NewDemoLayers(),
	})
	page := openPage(t, c.gatewayURLs[0]+"/player/")
	// The other region precedes the region's second gateway, and cannot serve the sessions.
	gatewayList, _ := json.Marshal([]string{c.gatewayURLs[0], c.gatewayURLs[2], c.gatewayURLs[1]})
	requireNoError(t, page.Run(fmt.Sprintf(sessionGatewayScript, gatewayList, sdkShow,
		signToken(t, c.Cluster, sdkShow, auth.RoleViewer), signToken(t, c.Cluster, "camera", auth.RolePublisher))))
	postCue := func(id string) {
		waitUntil(t, func() error {
			_, err := c.GetNode("eu-gateway-1").CallAdmin(t.Context(), http.MethodPost, "/v1/shows/camera/cues",
				map[string]any{"id": id, "data": 0, "ttl_seconds": 600})
			return err
		})
	}
	postCue("before")
	const state = "[videos.map(({ videoWidth }) => videoWidth), cueIds]"
	waitForValue(t, page, state, "426,426,before")

	c.GetNode("us-gateway-1").Kill()
	requireNoError(t, page.Run("window.mayUseFallbacks = true"))
	postCue("after")
	requireNoError(t, page.Run(`for (const video of videos) video.style.width = "1200px"`))
	waitForValue(t, page, state, "1280,1280,before,after")
}
