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
	if report, err := browser.Evaluate[map[string]int](page.Page, `getReport("early")`); err != nil || report["first_frame_ms"] != 0 {
		t.Errorf("report = %v, expected no first_frame_ms: %v", report, err)
	}

	requireNoError(t, page.Run(`window.showState = "ended"`))
	waitForValue(t, page.Page, "players.early.showState", "ended")
	reports, err := browser.Evaluate[[2]map[string]int](page.Page,
		`Promise.all([getReport("early"), new Promise((resolve) => setTimeout(() => resolve(getReport("early")), 1000))])`)
	if err != nil || reports[0]["stall_ms"] == 0 || fmt.Sprint(reports[0]) != fmt.Sprint(reports[1]) {
		t.Errorf("reports = %v, expected a stall, and no change after the end: %v", reports, err)
	}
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

// waitForCaptionLines waits until a screenshot of a blue video in full screen shows expectedCount lines of text.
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
		if _, _, blue, _ := screenshot.At(10, 10).RGBA(); blue < 0x8000 {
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

	// Chromium hides a caption that is taller than the video. No announcement ends while timers do not fire.
	requireNoError(t, page.Run(`window.setTimeout = ((original) => (callback, delayMs) => delayMs >= 4000 || original(callback, delayMs))(setTimeout); 0`))
	for _, id := range []string{"long-1", "long-2", "long-3"} {
		page.requireCueStored(page.GetNode("gateway-1"), id, `"`+strings.Repeat("SALE ", 100)+`"`, 300)
	}
	page.requireCueStored(page.GetNode("gateway-1"), "newest", `"SOLD OUT"`, 300)
	page.waitForCaptionLines("caption-after-long-cues", 1)
}
