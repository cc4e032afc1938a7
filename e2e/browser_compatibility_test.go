package e2e

import (
	"fmt"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/gateway"
)

// chrome86Script removes the functions that Chrome 86 lacks, and ignores the option signal of addEventListener.
const chrome86Script = `{
	for (const name of ["RTCRtpScriptTransform", "reportError", "structuredClone"]) delete window[name];
	for (const name of ["timeout", "any", "abort"]) delete AbortSignal[name];
	for (const name of ["throwIfAborted", "reason"]) delete AbortSignal.prototype[name];
	for (const name of ["at", "findLast", "toSorted"]) delete Array.prototype[name];
	delete RTCRtpReceiver.prototype.jitterBufferTarget;
	delete HTMLElement.prototype.showPopover;
	delete Object.hasOwn;
	const { getStats } = RTCPeerConnection.prototype; // Safari too reveals no sender report.
	RTCPeerConnection.prototype.getStats = async function () {
		return new Map([...(await getStats.call(this))].filter(([, { type }]) => type !== "remote-outbound-rtp"));
	};
	const { addEventListener } = EventTarget.prototype;
	EventTarget.prototype.addEventListener = function (name, listener, options) {
		return addEventListener.call(this ?? window, name, listener, options?.signal ? { once: options.once } : options);
	};
}`

// chrome76Script then removes those that Chrome 76 lacks.
const chrome76Script = `{
	delete RTCRtpReceiver.prototype.createEncodedStreams;
	delete HTMLVideoElement.prototype.requestVideoFrameCallback;
	delete Promise.any;
	delete String.prototype.replaceAll;
	delete Element.prototype.replaceChildren;
}`

func TestCuesFireInABrowserWithoutScriptTransforms(t *testing.T) {
	t.Parallel()
	page := openPlayerPage(t)
	requireNoError(t, page.Run(chrome86Script))
	page.startCameraPublisher(`[window.camera = createCamera("#f00")]`)
	page.startPlayer("viewer", sdkShow)
	page.waitUntilTrue("players.viewer.hasFrame && players.viewer.player.isPrepared")
	page.requireCueStored(page.GetNode("gateway-1"), "offer", "0", 60)
	waitForValue(t, page.Page, "players.viewer.cues.map(({ id }) => id)", "offer")
	page.waitUntilTrue("Math.abs(players.viewer.player.getServerTime() - Date.now()) < 200 && players.viewer.player.delayMs < 2000")

	requireNoError(t, page.Run("players.viewer.player.connection.isOnPreviousNetwork = true; players.viewer.player.notifyNetworkChange(); camera.stop()"))
	page.waitUntilTrue(`players.viewer.isVideoMissing && players.viewer.player.peerConnection.remoteDescription.type === "offer"`)
	page.requireCueStored(page.GetNode("gateway-1"), "pass", "0", 60)
	waitForValue(t, page.Page, "[players.viewer.cues.map(({ id }) => id), players.viewer.lacksCues]", "offer,pass,")
}

func TestOldestBrowserPlaysAndSaysThatItLacksCues(t *testing.T) {
	t.Parallel()
	page := openPlayerPage(t)
	page.startHost(sdkShow, fmt.Sprintf(patternInput, 15))
	requireNoError(t, page.Run(chrome86Script+chrome76Script+fmt.Sprintf(`
		Object.assign(document.forms[0].show, { value: %q }), Object.assign(document.forms[0].token, { value: %q });
		document.forms[0].requestSubmit()`, sdkShow, signToken(t, page.Cluster, sdkShow, auth.RoleViewer))))
	waitForMovingVideo(t, page.Page)
	waitForPageText(t, page.Page, `(?s)Live.*This browser cannot show the host's offers.*first frame\s+(\d+ ms|Waited)`)
}

func TestPagesNameTheBrowserThatLacksWebRTCOrACodec(t *testing.T) {
	t.Parallel()
	show := startMediaShow(t)
	const removeCodec = `{
		const { createOffer } = RTCPeerConnection.prototype;
		RTCPeerConnection.prototype.createOffer = async function () {
			return { type: "offer", sdp: (await createOffer.call(this)).sdp.replaceAll(%q, "other") };
		};
	}`
	page := openPage(t, "about:blank")
	playerURL := gateway.BuildPlayerURL(show.cluster.GetGatewayURL(), show.name, signToken(t, show.cluster, show.name, auth.RoleViewer))
	for feature, script := range map[string]string{
		"WebRTC":      "delete window.RTCPeerConnection;",
		"H.264 video": fmt.Sprintf(removeCodec, "H264"),
		"Opus audio":  fmt.Sprintf(removeCodec, "opus"),
	} {
		for _, url := range []string{playerURL, show.buildPublishURL()} {
			requireNoError(t, page.Navigate(url))
			requireNoError(t, page.Run(script+"document.forms[0].requestSubmit()"))
			waitForPageText(t, page, `(?s)Stopped.*This browser does not support `+feature)
		}
	}
}
