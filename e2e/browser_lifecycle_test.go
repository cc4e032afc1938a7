package e2e

import (
	"fmt"
	"net/http"
	"testing"
)

func startPlayingPage(t *testing.T) playerPage {
	t.Parallel()
	page := openPlayerPage(t)
	page.startHost(sdkShow, fmt.Sprintf(patternInput, 15))
	page.startPlayer("playing", sdkShow)
	page.startPlayer("paused", sdkShow)
	page.waitUntilTrue("players.playing.hasFrame && players.paused.hasFrame")
	requireNoError(t, page.Run("players.paused.video.pause()"))
	return page
}

func (p playerPage) requireUnchangedPauses() {
	p.t.Helper()
	p.waitUntilTrue(`Object.values(players).every(({ player }) => player.state === "connected")`)
	requireNoError(p.t, p.Run("window.startTime = players.playing.video.currentTime"))
	p.waitUntilTrue("players.playing.video.currentTime > startTime + 1 && players.paused.video.paused")
}

func TestBackRestoresAPageWithAPlayer(t *testing.T) {
	page := startPlayingPage(t)
	requireNoError(t, page.Navigate(page.GetGatewayURL()+"/v1/bootstrap"))
	requireNoError(t, page.Run("setTimeout(() => history.back())"))
	waitForValue(t, page.Page, "location.pathname", "/player/")
	waitForValue(t, page.Page, "typeof players", "object") // A page that loads again has none.
	page.requireUnchangedPauses()
}

func TestPlayerContinuesAfterTheBrowserHasFrozenItsPage(t *testing.T) {
	page := startPlayingPage(t)
	// These are Chromium's steps for a background tab.
	requireNoError(t, page.Run(`document.dispatchEvent(new Event("freeze"));
		players.playing.video.pause();
		document.dispatchEvent(new Event("resume"))`))
	page.requireUnchangedPauses()
}

func TestStoppedPlayerRestoresThePoster(t *testing.T) {
	page := startPlayingPage(t)
	requireNoError(t, page.Run(`players.playing.video.setAttribute("poster", "shop.png")`))
	page.drainRelays()
	page.waitUntilTrue(`Object.values(players).every(({ video }) => video.poster.startsWith("data:"))`)
	requireNoError(t, page.Run("Object.values(players).forEach(({ player }) => player.stop())"))
	waitForValue(t, page.Page, `Object.values(players).map(({ video }) => String(video.getAttribute("poster")).slice(0, 8))`, "shop.png,null")
}

func TestPausedPlayerFiresACueBeforeTheEnd(t *testing.T) {
	page := startPlayingPage(t)
	if status, text := page.postCue(page.GetNode("gateway-1"), "winner", "0", 60); status != http.StatusNoContent {
		t.Fatalf("status = %d, expected 204: %s", status, text)
	}
	page.callAdmin(http.MethodPost, sdkShowPath+"/end", nil)
	waitForValue(t, page.Page, "[players.paused.player.state, players.paused.cueOffsets.length]", "stopped,1")
}

func TestPlayerFiresCuesAfterAStepOfTheDevicesClock(t *testing.T) {
	page := startPlayingPage(t)
	for index := range 2 {
		page.postCue(page.GetNode("gateway-1"), fmt.Sprint("cue-", index), "0", 30)
		waitForValue(t, page.Page, "players.playing.cueOffsets.length", fmt.Sprint(index+1))
		requireNoError(t, page.Run("{ const { now } = Date; Date.now = () => now() + 45_000; }"))
	}
}

func TestPlayerReportsTheEndOfAnErrorWhileItIsConnected(t *testing.T) {
	page := startPlayingPage(t)
	requireNoError(t, page.Run(`{
		const { player } = players.playing;
		player.openConnection = () => Promise.reject(new TypeError());
		player.connection.isOnPreviousNetwork = true;
		player.notifyNetworkChange();
	}`))
	page.waitUntilTrue(`String(events).includes("TypeError") &&
		events.findLast((event) => event.includes("playing")).endsWith("connected ")`)
}
