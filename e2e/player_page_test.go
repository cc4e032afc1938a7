package e2e

import (
	"bytes"
	"fmt"
	"image/png"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/gateway"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// stateOverride replaces the gateway's answer about the show's state with window.showState, if that is set. That
// saves the minute after which an absence becomes an end. It also selects the shortest interval between queries.
const stateOverride = `{
	const sendRequest = fetch;
	Math.random = () => 0;
	window.fetch = async (url, options) =>
		window.showState && String(url).endsWith("/state") ? Response.json({ state: showState }) : sendRequest(url, options);
}`

func (p playerPage) navigateToShow() {
	requireNoError(p.t, p.Navigate("about:blank"))
	token := signToken(p.t, p.Cluster, sdkShow, auth.RoleViewer)
	requireNoError(p.t, p.Navigate(gateway.BuildPlayerURL(p.GetGatewayURL(), sdkShow, token)))
}

func TestPlayerAsksForTheShowStateAfterItsTokenHasExpired(t *testing.T) {
	t.Parallel()
	page := openPlayerPage(t)
	expiredToken, err := page.Signer.SignToken(auth.Claims{Show: sdkShow, Role: auth.RoleViewer, ExpiresAt: time.Now()})
	requireNoError(t, err)
	token := signToken(t, page.Cluster, sdkShow, auth.RoleViewer)
	requireNoError(t, page.Run(fmt.Sprintf(`startPlayer("late", %q, () => players.late.player.peerConnection ? %q : %q)`,
		sdkShow, expiredToken, token)))
	waitForValue(t, page.Page, "players.late.showState", "not_started")

	sessionURL, err := browser.Evaluate[string](page.Page, "String(players.late.player.connection.resource.url)")
	requireNoError(t, err)
	requireResponse(t, http.StatusForbidden, http.MethodGet, sessionURL+"/state", expiredToken, "")
	requireResponse(t, http.StatusNotFound, http.MethodGet, sessionURL+"A/state", token, "")
}

func TestPlayerReportsNoTimeBeforeOrAfterTheShow(t *testing.T) {
	t.Parallel()
	page := openPlayerPage(t)
	requireNoError(t, page.Run(stateOverride))
	requireNoError(t, page.Run("window.getReport = (name) => players[name].player.connection.prepareReport().report"))
	page.startPlayer("early", sdkShow)
	waitForValue(t, page.Page, "players.early.showState", "not_started")
	// Without requests, no relay confirms a first-frame time, and so each report repeats it.
	requireNoError(t, page.Run("players.early.player.connection.sendReport = async () => {}"))
	page.startHost(sdkShow, "-t 4 "+fmt.Sprintf(patternInput, 15))
	page.waitUntilTrue("players.early.hasFrame")
	if report, err := browser.Evaluate[signaling.PlaybackReport](page.Page, `getReport("early")`); err != nil || report.FirstFrameMillis != 0 {
		t.Errorf("report = %+v, expected no first_frame_ms: %v", report, err)
	}

	// The last report of a playing picture precedes the wait for the host.
	requireNoError(t, page.Run(`{
		const recordReport = () => { window.lastReport = getReport("early"); players.early.video.requestVideoFrameCallback(recordReport); };
		recordReport();
	}`))
	for _, state := range []string{"host_reconnecting", "ended"} {
		requireNoError(t, page.Run(fmt.Sprintf("window.showState = %q", state)))
		waitForValue(t, page.Page, "players.early.showState", state)
		page.requireValue(`["watch_ms", "stall_ms"].map((name) => getReport("early")[name] - lastReport[name] < 1000)`, "true,true")
	}
	page.requireValue(`getReport("early").watch_ms > 0`, "true")
	page.requireValue(`new Promise((resolve) => {
		const formatReport = () => JSON.stringify(getReport("early")), first = formatReport();
		setTimeout(() => resolve(formatReport() === first), 1000);
	})`, "true")
}

func TestWaitForThePictureHasAMessageAndIsNoFirstFrameTime(t *testing.T) {
	for name, hasSound := range map[string]bool{"failed state query": false, "sound before the picture": true} {
		t.Run(name, func(t *testing.T) {
			page := openPlayerPage(t)
			page.navigateToShow()
			requireNoError(t, page.Run(`{
				const sendRequest = fetch;
				window.reports = [];
				window.fetch = async (url, options) => {
					if (String(url).endsWith("/state")) throw new TypeError();
					if (options.headers["Content-Type"] === "application/json") reports.push(JSON.parse(options.body));
					return sendRequest(url, options);
				};
				document.forms[0].requestSubmit();
			}`))
			if hasSound {
				page.startCameraPublisher("[]")
			}
			waitForPageText(t, page.Page, `(?s)No picture.*not sending a picture`)
			if !hasSound {
				page.startCameraPublisher("[]")
			}
			requireNoError(t, page.Run(`publisher.replaceTrack(createCamera("#f00"))`))
			waitForPageText(t, page.Page, `(?s)Live.*Waited for the host`)
			requireNoError(t, page.Run(`document.getElementById("stop").click()`))
			page.requireValue("[...new Set(reports.map((report) => report.first_frame_ms))]", "0")
		})
	}
}

func TestExpiredLinkIsShownOnlyOnceThePlayerStops(t *testing.T) {
	t.Parallel()
	page := openPlayerPage(t)
	page.startHost(sdkShow, fmt.Sprintf(patternInput, 15))
	page.navigateToShow()
	waitForMovingVideo(t, page.Page)
	requireNoError(t, page.Run(`window.refusalCount = 0; window.fetch = async (url) => {
		if (/whep(\?|$)/.test(url)) refusalCount++;
		return new Response("the token has expired", { status: 401 });
	}; 0`))
	page.GetNode("relay-1").Kill()
	page.GetNode("relay-2").Kill()
	page.waitUntilTrue("refusalCount > 1")
	page.requireValue(`[/Reconnecting/, /expired/].filter((pattern) => pattern.test(document.body.innerText)).length`, "1")
	waitForPageText(t, page.Page, `(?s)Stopped.*has expired`)
	page.requireValue(`document.body.innerText.includes("Reconnecting")`, "false")
}

func TestPlayerPageClaimsNeitherAnEndByTheHostNorAnExpiredCue(t *testing.T) {
	t.Parallel()
	page := openPlayerPage(t)
	page.navigateToShow()
	requireNoError(t, page.Run(stateOverride+`; window.showState = "ended"; document.forms[0].requestSubmit()`))
	waitForPageText(t, page.Page, `(?s)Not live.*will play here by itself`)

	host, _ := page.startClient("publish", auth.RolePublisher)
	waitForPageText(t, page.Page, `Live`)
	page.requireCueStored(page.GetNode("gateway-1"), "catalog", `"open"`, 300)
	page.requireCueStored(page.GetNode("gateway-1"), "sale", `"half price"`, 5)
	waitForPageText(t, page.Page, `(?s)sale · [^\n]*expired.*catalog · [^\n·]*\n`)
	checkLayout(t, page.Page, "player-expired-cue")
	waitForValue(t, page.Page, `document.getElementById("new-cue").textContent.includes("half price")`, "false")

	requireNoError(t, host.Process.Kill())
	waitForPageText(t, page.Page, `(?s)Ended.*The host has been away for over a minute`)
}

// waitForCaptionLines waits until a screenshot of a blue or black video in full screen shows expectedCount lines of text.
func (p playerPage) waitForCaptionLines(name string, expectedCount int) {
	p.t.Helper()
	waitUntil(p.t, func() error {
		data, err := p.CaptureScreenshot(1280, 720)
		requireNoError(p.t, err)
		if directory := os.Getenv("SCREENSHOT_DIRECTORY"); directory != "" {
			requireNoError(p.t, os.WriteFile(filepath.Join(directory, name+".png"), data, 0o644))
		}
		screenshot, err := png.Decode(bytes.NewReader(data))
		requireNoError(p.t, err)
		if _, _, blue, _ := screenshot.At(10, 300).RGBA(); blue < 0x8000 && !strings.HasPrefix(name, "paused") {
			return fmt.Errorf("%s: the picture is not blue", name)
		}
		lineCount, wasText := 0, false
		for y := range 280 { // The controls are further down.
			isText := false
			for x := range 1280 {
				red, _, _, _ := screenshot.At(x, y).RGBA()
				isText = isText || red > 0xC000
			}
			if isText && !wasText {
				lineCount++
			}
			wasText = isText
		}
		if lineCount != expectedCount {
			return fmt.Errorf("%s: the screenshot has %d lines of text, expected %d", name, lineCount, expectedCount)
		}
		return nil
	})
}

func TestFullScreenShowsOnlyCurrentCaptions(t *testing.T) {
	t.Parallel()
	page := openPlayerPage(t)
	page.startHost(sdkShow, "-re -f lavfi -i color=blue:s=160x90:r=15 ")
	page.navigateToShow()
	waitForPageText(t, page.Page, `Live`)
	requireNoError(t, page.Run(`onclick = () => document.querySelector("video").requestFullscreen()`))
	x, y := findCenter(t, page.Page, "h1")
	requireNoError(t, page.Click(x, y, 1))
	page.waitForCaptionLines("caption-none", 0)

	relays := []string{"relay-1", "relay-2"}
	for _, name := range relays {
		page.GetNode(name).Kill()
	}
	page.waitForCaptionLines("caption-outage", 1)
	for _, name := range relays {
		requireNoError(t, page.GetNode(name).Start())
	}
	page.waitForCaptionLines("caption-recovered", 0)

	page.requireCueStored(page.GetNode("gateway-1"), "first", `"SALE"`, 300)
	page.requireCueStored(page.GetNode("gateway-1"), "second", `"LAST CALL"`, 300)
	page.waitForCaptionLines("caption-two-cues", 2)

	// Long cues must not push the newest off the video. No announcement ends while timers do not fire.
	requireNoError(t, page.Run(`window.setTimeout = ((original) => (callback, delayMs) => delayMs >= 4000 || original(callback, delayMs))(setTimeout); 0`))
	for _, id := range []string{"long-1", "long-2", "long-3"} {
		page.requireCueStored(page.GetNode("gateway-1"), id, `"`+strings.Repeat("SALE ", 100)+`"`, 300)
	}
	page.requireCueStored(page.GetNode("gateway-1"), "newest", `"SOLD OUT"`, 300)
	page.waitForCaptionLines("caption-after-long-cues", 1)
}

func TestFullScreenShowsMessagesWithoutFrames(t *testing.T) {
	page := openPlayerPage(t)
	page.startHost(sdkShow, "-re -f lavfi -i color=blue:s=160x90:r=15 ")
	page.navigateToShow()
	waitForPageText(t, page.Page, `Live`)

	_, err := page.CaptureScreenshot(844, 390)
	requireNoError(t, err)
	page.requireCueStored(page.GetNode("gateway-1"), "lines", `"`+strings.Repeat(`A\n`, 25)+`"`, 5)
	page.waitUntilTrue(`(({ height, bottom }) => height > 0 && bottom < innerHeight)(document.getElementById("new-cue").getBoundingClientRect())`)

	requireNoError(t, page.Run(`onclick = () => document.querySelector("video").requestFullscreen()`))
	x, y := findCenter(t, page.Page, "h1")
	requireNoError(t, page.Click(x, y, 1))
	page.waitForCaptionLines("caption-none", 0)
	page.requireCueStored(page.GetNode("gateway-1"), "more-lines", `"`+strings.Repeat(`A\n`, 25)+`"`, 5)
	page.waitForCaptionLines("caption-short-lines", 1)
	requireNoError(t, page.Run(`document.querySelector("video").pause()`))
	page.waitForCaptionLines("paused-none", 0)
	page.callAdmin(http.MethodPost, sdkShowPath+"/end", nil)
	page.waitForCaptionLines("paused-end", 1)
}
