package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/webrtc/publisher"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// tileScript starts players that join with an offer, and one with a pass. It takes the show and the token.
const tileScript = `(async () => {
	const { Player } = await import("/assets/player.js");
	for (const sheet of document.styleSheets) sheet.disabled = true;
	document.body.replaceChildren();
	window.tiles = {};
	for (const [name, width, options] of [["offer", "130px"], ["pass", "130px"], ["unstyled", "", { maxBitrate: 1000 }]]) {
		const video = document.body.appendChild(Object.assign(document.createElement("video"), { autoplay: true, muted: true }));
		video.style.width = width;
		const player = new Player({ gateway: location.origin, show: %q, token: %q, video, ...options });
		tiles[name] = { video, player };
		if (name === "pass") await player.prepare();
		player.start();
	}
	window.listSizes = () => Object.values(tiles).map(({ video }) => (video.videoWidth === 1280 ? "large" : video.videoWidth && "small"));
	window.measureKbps = async () => {
		const countBytes = () => Promise.all(Object.values(tiles).map(async ({ player }) => (await player.getStatistics()).byteCount));
		const before = await countBytes();
		await new Promise((resolve) => setTimeout(resolve, 2000));
		return (await countBytes()).map((count, index) => Math.round((count - before[index]) / 250)).join(", ");
	};
})()`

func (c sdkCluster) signHiddenToken() string {
	token, err := c.Signer.SignToken(auth.Claims{
		Show: sdkShow, Role: auth.RoleViewer, Additional: map[string]json.RawMessage{"hidden": json.RawMessage("true")},
	})
	requireNoError(c.t, err)
	return token
}

func (c sdkCluster) startDemoLayers() {
	c.startPublisher(publisher.Options{
		URL:   signaling.BuildEndpointURL(c.GetGatewayURL(), sdkShow, signaling.WHIP),
		Token: signToken(c.t, c.Cluster, sdkShow, auth.RolePublisher), Sources: source.NewDemoLayers(),
	})
}

// waitForViewerCount waits until the backend's count of the show, and that in the list of shows, are expected.
func (c sdkCluster) waitForViewerCount(expected int) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		audience, shows := c.callAdmin(http.MethodGet, sdkShowPath+"/audience", nil), c.callAdmin(http.MethodGet, "/v1/shows", nil).Shows
		if audience.ViewerCount != expected || len(shows) != 1 || shows[0].ViewerCount != expected {
			return fmt.Errorf("the audience is %d and the shows are %+v, expected %d viewers", audience.ViewerCount, shows, expected)
		}
		return nil
	})
}

func TestTilesGetTheirSizeAndAreNotCounted(t *testing.T) {
	c := sdkCluster{startCluster(t, localcluster.Options{}), t}
	c.startDemoLayers()
	c.playAsSubject("shopper")
	moderator := c.runViewer(c.signHiddenToken())
	moderator.waitForFrames()
	page := playerPage{c, openPage(t, c.GetGatewayURL()+"/player/")}
	requireNoError(t, page.Run(fmt.Sprintf(tileScript, sdkShow, c.signHiddenToken())))
	requireSizes := func(expected string) {
		t.Helper()
		waitForValue(t, page.Page, "listSizes()", expected)
		kbps, err := browser.Evaluate[string](page.Page, "measureKbps()")
		requireNoError(t, err)
		t.Logf("%s: %s kbit/s of video", expected, kbps)
	}
	requireSizes("small,small,small")
	c.waitForViewerCount(1)

	// Each relay dies in turn, so the limits and the claim must pass through new sessions and a resume.
	for _, name := range []string{"relay-1", "relay-2", "relay-3"} {
		relay := c.GetNode(name)
		relay.Kill()
		requireNoError(t, relay.Start())
		requireNoError(t, relay.WaitUntilReady(newContext(t)))
		moderator.waitForFrames()
	}
	page.waitUntilTrue(`Object.values(tiles).every(({ player }) => player.state === "connected")`)
	requireSizes("small,small,small")
	c.waitForViewerCount(1)

	requireNoError(t, page.Run(`tiles.pass.video.style.width = "700px", tiles.unstyled.player.setMaxBitrate(0)`))
	requireSizes("small,large,large")
	requireNoError(t, page.Run(`tiles.pass.video.style.width = "130px", tiles.unstyled.player.setMaxBitrate(300_000)`))
	requireSizes("small,small,small")
}

func TestPlayerSkipsToALowerDelay(t *testing.T) {
	page := openPlayerPage(t)
	page.startHost(sdkShow, toneInput+fmt.Sprintf(patternInput, 30))
	page.waitForOrigin("")
	page.callAdmin(http.MethodPatch, sdkShowPath, map[string]int{"presentation_delay_ms": 2000})
	page.startPlayer("viewer", sdkShow)
	page.waitUntilTrue("players.viewer.player.delayMs > 1900 && players.viewer.player.isPrepared")
	// A browser that lowers its buffers shows about 750 frames on the way, at every delay between the two.
	requireNoError(t, page.Run(`{
		const { player, video } = players.viewer, recordFrame = () => {
			if (player.delayMs > 700 && player.delayMs < 1500) window.slowFrameCount++;
			if (player.delayMs < 500) window.arrivalTime ??= performance.now();
			video.requestVideoFrameCallback(recordFrame);
		};
		window.slowFrameCount = 0, window.changeTime = performance.now();
		recordFrame();
	}`))
	page.requireCueStored(page.GetNode("gateway-1"), "before", "0", 60)
	page.callAdmin(http.MethodPatch, sdkShowPath, map[string]int{"presentation_delay_ms": 400})
	page.requireCueStored(page.GetNode("gateway-1"), "after", "0", 60)
	page.waitUntilTrue("Math.abs(players.viewer.player.delayMs - 400) < 50")
	waitForValue(t, page.Page, "players.viewer.cues.map(({ id }) => id)", "before,after")
	page.requireValue("slowFrameCount < 100", "true")
	page.waitUntilTrue(`(async () => {
		const listAudio = async () => [...(await players.viewer.player.peerConnection.getStats()).values()].find(({ type, kind }) => type === "inbound-rtp" && kind === "audio");
		const { jitterBufferDelay, jitterBufferEmittedCount } = await listAudio();
		return jitterBufferDelay / jitterBufferEmittedCount < 0.5;
	})()`)
	elapsedMs, err := browser.Evaluate[float64](page.Page, "arrivalTime - changeTime")
	requireNoError(t, err)
	t.Logf("the picture was below 500 ms after %.0f ms", elapsedMs)
}

func TestPaddingGivesAnElementNoSizeOfItsOwn(t *testing.T) {
	t.Parallel()
	page := openPlayerPage(t)
	requireNoError(t, page.Run(`(async () => {
		const { RenditionLimiter } = await import("/assets/rendition-limits.js");
		for (const sheet of document.styleSheets) sheet.disabled = true;
		window.measureDisplaySize = (style) => {
			const video = document.body.appendChild(document.createElement("video"));
			video.style = style;
			return new RenditionLimiter(video, true).measureLimits().display_size;
		};
	})()`))
	page.requireValue(`["", "padding: 4px", "padding: 0.3px 1em", "width: 400px", "width: 400px; padding: 4px"].map(measureDisplaySize)`, "0,0,0,400,408")
}
