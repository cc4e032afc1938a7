package e2e

import (
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/gateway"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/support/testtool"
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
	for _, step := range [][2]string{{token[:len(token)-4], "copied all of it"}, {token, "has not started"}} {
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
