package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/gateway"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/support/testtool"
	"github.com/liverelay/liverelay/web"
)

func (s mediaShow) buildPublishURL() string {
	token := signToken(s.t, s.cluster, s.name, auth.RolePublisher)
	return gateway.BuildPublishURL(s.cluster.GetGatewayURL(), s.name, token) +
		"&viewer_token=" + signToken(s.t, s.cluster, s.name, auth.RoleViewer)
}

func TestPlayerPageExplainsEachState(t *testing.T) {
	show := startMediaShow(t)
	buildURL := func(token string) string {
		return gateway.BuildPlayerURL(show.cluster.GetGatewayURL(), show.name, token)
	}
	page := openPage(t, buildURL(""))
	waitForPageText(t, page, `(?s)Link incomplete.*Ask for the full link`)
	token := signToken(t, show.cluster, show.name, auth.RoleViewer)
	for _, step := range [][2]string{
		{token[:len(token)-4], "copied all of it"},
		{token[:40] + "…", "copied all of it"},
		{token, "has not started"},
	} {
		requireNoError(t, page.Navigate("about:blank"))
		requireNoError(t, page.Navigate(buildURL(step[0])))
		waitForPageText(t, page, step[1])
	}
	checkLayout(t, page, "player-waiting")

	show.startPublisher("")
	waitForPageText(t, page, `(?s)Live.*The sound is off.*Waited for the host`)
	requireNoError(t, page.Navigate(show.cluster.GetGatewayURL()+"/v1/bootstrap"))
	requireNoError(t, page.Run("setTimeout(() => history.back())"))
	waitForMovingVideo(t, page)

	for _, relay := range show.cluster.ListNodes(config.RoleRelay, "") {
		relay.Kill()
	}
	waitForPageText(t, page, `servers do not answer`)
}

func TestPublishPageExplainsARefusedPrompt(t *testing.T) {
	show := startMediaShow(t)
	refusePrompts := chromedp.Flag("use-fake-ui-for-media-stream", "deny")
	page, err := browser.Launch(t.Context(), testtool.FindProgram(t, "chromium"), refusePrompts)
	requireNoError(t, err)
	t.Cleanup(page.Close)
	requireNoError(t, page.Navigate(show.buildPublishURL()))
	requireNoError(t, page.Run(`document.getElementById("start").click()`))
	waitForPageText(t, page, `(?s)Stopped.*is blocked. Allow both`)
}

func TestPublishPagePreviewsSharesAndGuardsTheShow(t *testing.T) {
	show := startMediaShow(t)
	page := openPage(t, show.buildPublishURL())
	waitForValue(t, page, "location.hash.length", "0")
	requireNoError(t, page.Run(`{
		const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
		navigator.mediaDevices.getUserMedia = (constraints) =>
			constraints.audio ? Promise.reject(new DOMException("", "NotFoundError")) : getUserMedia(constraints);
		document.getElementById("preview").click();
	}`))
	waitForMovingVideo(t, page)
	waitForPageText(t, page, `(?s)Ready.*No microphone was found`)
	const isUnloadGuarded = `!dispatchEvent(new Event("beforeunload", {cancelable: true}))`
	waitForValue(t, page, isUnloadGuarded, "false")

	requireNoError(t, page.Run(`document.getElementById("start").click()`))
	waitForPageText(t, page, `(?s)Live.*fps`)
	waitForValue(t, page, isUnloadGuarded, "true")
	checkLayout(t, page, "publish-live")
	viewerURL, err := browser.Evaluate[string](page, `document.getElementById("viewer-link").value`)
	requireNoError(t, err)
	viewer := openPage(t, viewerURL)
	waitForMovingVideo(t, viewer)

	requireNoError(t, page.Run(`document.querySelector("video").srcObject.getTracks()[0].dispatchEvent(new Event("ended"))`))
	waitForPageText(t, page, `(?s)Stopped.*The camera has stopped`)
	waitForPageText(t, viewer, `Host is away`)
}

// findCenter returns the viewport coordinates of the element that matches selector.
func findCenter(t *testing.T, page *browser.Page, selector string) (x, y float64) {
	center, err := browser.Evaluate[[2]float64](page, fmt.Sprintf(`{
		const box = document.querySelector(%q).getBoundingClientRect();
		[box.x + box.width / 2, box.y + box.height / 2];
	}`, selector))
	requireNoError(t, err)
	return center[0], center[1]
}

func TestDoubleClickOnPreviewKeepsTheCameraPrivate(t *testing.T) {
	mux := http.NewServeMux()
	web.RegisterHandlers(mux, nil)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	page := openPage(t, server.URL+"/publish/#show=shop&token=token")
	_, err := page.CaptureScreenshot(1280, 1200)
	requireNoError(t, err)
	startX, startY := findCenter(t, page, "#start")
	_, previewY := findCenter(t, page, "#preview")
	previewY += 15 // The lower part of the button, above "Go live".
	requireNoError(t, page.Click(startX, previewY, 1))
	waitForMovingVideo(t, page)
	// A slow second click counts as a first one. The last click is the second of a double click that began elsewhere.
	requireNoError(t, page.Click(startX, previewY, 2))
	requireNoError(t, page.Click(startX, previewY, 1))
	requireNoError(t, page.Click(startX, startY, 2))
	if state, err := browser.Evaluate[string](page, "document.body.dataset.state"); state != "idle" {
		t.Fatalf("state = %q, expected idle: %v", state, err)
	}
	if _, y := findCenter(t, page, "#start"); y != startY {
		t.Errorf("Go live has moved from y = %v to %v", startY, y)
	}
	checkLayout(t, page, "publish-preview")
}

func TestPublishPageOffersOnlyAViewerLinkThatWorks(t *testing.T) {
	show := startMediaShow(t)
	page := openPage(t, show.buildPublishURL())
	const link = `document.getElementById("viewer-link").value`
	requireNoError(t, page.Run(fmt.Sprintf(`document.forms[0].show.value = "next"; document.forms[0].token.value = %q;
		document.forms[0].requestSubmit()`, signToken(t, show.cluster, "next", auth.RolePublisher))))
	waitForPageText(t, page, `(?s)Live.*needs a valid viewer token`)
	waitForValue(t, page, link, "")
	token := signToken(t, show.cluster, "next", auth.RoleViewer)
	requireNoError(t, page.Run(fmt.Sprintf(`document.getElementById("stop").click();
		document.getElementById("viewer-token").value = %q; document.forms[0].requestSubmit()`, token)))
	waitForValue(t, page, link, gateway.BuildPlayerURL(show.cluster.GetGatewayURL(), "next", token))
}

func TestPlayerPageShowsCuesAndTheEndAlsoInFullScreen(t *testing.T) {
	cluster := startSDKCluster(t, nil)
	token := signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer)
	page := openPage(t, gateway.BuildPlayerURL(cluster.GetGatewayURL(), sdkShow, token))
	waitForMovingVideo(t, page)
	node := cluster.GetNode("gateway-1")
	cluster.requireCueStored(node, "sale-17", `{"sku":"A12","price":19}`, 300)
	waitForPageText(t, page, `(?s)sale-17.*sku: A12, price: 19`)
	checkLayout(t, page, "player-cue")

	requireNoError(t, page.Run(`onclick = () => document.querySelector("video").requestFullscreen()`))
	x, y := findCenter(t, page, "h1")
	requireNoError(t, page.Click(x, y, 1))
	const caption = `[...document.fullscreenElement?.textTracks ?? []].filter(({ mode }) => mode === "showing")
		.flatMap(({ activeCues }) => [...activeCues]).map((cue) => cue.getCueAsHTML().textContent)`
	cluster.requireCueStored(node, "greeting", strconv.Quote(markupName), 300)
	waitForValue(t, page, caption, markupName)
	checkLayout(t, page, "player-full-screen-cue")
	cluster.callAdmin(http.MethodPost, sdkShowPath+"/end", nil)
	waitForValue(t, page, caption, "The show has ended. A later show needs a new link.")
	checkLayout(t, page, "player-full-screen-end")

	requireNoError(t, page.Run(`document.exitFullscreen()`))
	waitForPageText(t, page, `(?s)Ended.*The show has ended.*`+markupName)
	waitForValue(t, page, `document.getElementById("error").textContent`, "")
	checkLayout(t, page, "player-end")
}
