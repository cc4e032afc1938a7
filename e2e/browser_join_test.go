package e2e

import (
	"fmt"
	"testing"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/node/config"
)

func TestJoinerShowsTheLastFrameOfPausedVideo(t *testing.T) {
	t.Parallel()
	page := openPlayerPage(t)
	page.startPlayer("early", sdkShow)
	page.startHost(sdkShow, toneInput+"-t 1.2 "+fmt.Sprintf(patternInput, 15))
	page.waitUntilTrue("players.early.video.currentTime > 2")
	// As on a busy page, the cached frames are decoded before the player learns of its connection.
	requireNoError(t, page.Run(`Object.defineProperty(RTCPeerConnection.prototype, "onconnectionstatechange", {
		set(listener) { this.addEventListener("connectionstatechange", () => setTimeout(listener, 1000)); },
	}); 0`))
	page.startPlayer("late", sdkShow)
	page.waitUntilTrue("players.late.video.currentTime > 0 && players.late.hasFrame")
	page.requireValue("isBlack(players.late)", "false")
	checkLayout(t, page.Page, "joiner-of-paused-video")

	page.startHost(sdkShow, toneInput+"-re -f lavfi -i testsrc2=s=320x180:r=15 ")
	waitForValue(t, page.Page, "players.late.video.videoWidth", "320")
}

func TestJoinerRepeatsAFailedStateQuerySoon(t *testing.T) {
	t.Parallel()
	page := openPlayerPage(t)
	requireNoError(t, page.Run(`window.queryTimes = [];
		window.fetch = ((fetch) => (url, options) => String(url).endsWith("/state") && queryTimes.push(performance.now()) <= 2
			? Promise.reject(new TypeError("injected")) : fetch(url, options))(fetch); 0`))
	page.startPlayer("early", sdkShow)
	waitForValue(t, page.Page, "players.early.showState", "not_started")
	page.requireValue("queryTimes[2] - queryTimes[0] < 12000", "true") // The regular interval is at least 12.5 s.
}

func TestJoinerWithAPassLearnsOfARefusalFromTheRelay(t *testing.T) {
	c, _ := startSingleRelay(t, func(configuration *config.Config) { configuration.Relay.Capacity = 1 })
	token := signToken(t, c.Cluster, sdkShow, auth.RoleViewer)
	pass := c.fetchPass(sdkShow, token)
	c.playAsSubject("bystander")
	page := openPage(t, c.GetGatewayURL()+"/player/")
	// The player closes an unanswered connection long before the browser would report its failure.
	requireNoError(t, page.Run(`window.hasFailed = false;
		window.RTCPeerConnection = class extends RTCPeerConnection {
			constructor(configuration) {
				super(configuration);
				this.addEventListener("connectionstatechange", () => { hasFailed ||= this.connectionState === "failed"; });
			}
		}; 0`))
	startPlayerWithPass(t, page, token, pass)
	waitForValue(t, page, "[hasFailed, states[1]]", "true,connecting 503")
}
