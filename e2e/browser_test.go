package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/gateway"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/support/testtool"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

func openPage(t *testing.T, url string) *browser.Page {
	page, err := browser.Launch(t.Context(), testtool.FindProgram(t, "chromium"))
	requireNoError(t, err)
	t.Cleanup(page.Close)
	requireNoError(t, page.Navigate(url))
	return page
}

// waitForPageText waits until the page's visible text matches pattern.
func waitForPageText(t *testing.T, page *browser.Page, pattern string) {
	t.Helper()
	waitUntil(t, func() error {
		text, err := browser.Evaluate[string](page, "document.body.innerText")
		if err == nil && !regexp.MustCompile(pattern).MatchString(text) {
			err = fmt.Errorf("page text is %q, expected %s", text, pattern)
		}
		return err
	})
}

// waitForMovingVideo waits until the page's video has shown 15 different pictures.
func waitForMovingVideo(t *testing.T, page *browser.Page) {
	t.Helper()
	pictures := map[string]bool{}
	waitUntil(t, func() error {
		picture, err := browser.Evaluate[string](page, `{
			const canvas = document.createElement("canvas");
			canvas.getContext("2d").drawImage(document.querySelector("video"), 0, 0, 64, 36);
			canvas.toDataURL();
		}`)
		if pictures[picture] = true; err == nil && len(pictures) < 15 {
			err = fmt.Errorf("the video has shown %d pictures", len(pictures))
		}
		return err
	})
}

// checkLayout checks desktop and phone widths, and saves screenshots if SCREENSHOT_DIRECTORY is set.
func checkLayout(t *testing.T, page *browser.Page, name string) {
	for _, size := range [][2]int64{{1280, 1200}, {360, 1700}} {
		image, err := page.CaptureScreenshot(size[0], size[1])
		requireNoError(t, err)
		if directory := os.Getenv("SCREENSHOT_DIRECTORY"); directory != "" {
			requireNoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%s-%d.png", name, size[0])), image, 0o644))
		}
		if width, err := browser.Evaluate[int64](page, "document.documentElement.scrollWidth"); err != nil || width > size[0] {
			t.Errorf("%s is %d pixels wide in a viewport of %d: %v", name, width, size[0], err)
		}
	}
}

func TestDevPlaysDemoAndFFmpegInBrowser(t *testing.T) {
	dev := startDev(t, t.TempDir())
	page := openPage(t, dev.PlayerURL)
	waitForMovingVideo(t, page)
	waitForPageText(t, page, `(?s)first frame\s+\d+ ms.*1280×720`)
	checkLayout(t, page, "player")

	startProcess(t, testtool.FindProgram(t, "ffmpeg"), strings.Fields(regexp.MustCompile(`ffmpeg -re .*`).FindString(dev.output))[1:]...)
	dev.watchShow("live")
	token := requireCommand(t, "token", "--key", filepath.Join(dev.directory, "token.key"), "--show", "live", "--role", "viewer")
	requireNoError(t, page.Navigate("about:blank"))
	requireNoError(t, page.Navigate(gateway.BuildPlayerURL(dev.GatewayURL, "live", token)))
	waitForMovingVideo(t, page)
	startPionViewer(t, signaling.BuildEndpointURL(dev.GatewayURL, "live", signaling.WHEP), token, webrtc.NetworkTypeUDP4).waitForFrames()

	adminToken, err := auth.LoadAdminToken(auth.KeyDirectory(dev.directory).GetAdminTokenPath())
	requireNoError(t, err)
	index := 0
	for dev.Nodes[index].Role != config.RoleGateway {
		index++
	}
	_, text := requireResponse(t, 200, "GET", dev.Nodes[index].AdminURL+"/v1/sessions?show=live", adminToken, "")
	var listing struct{ Sessions []struct{ Kind, Node string } }
	requireNoError(t, json.Unmarshal([]byte(text), &listing))
	nodesByKind := map[string][]string{}
	for _, session := range listing.Sessions {
		nodesByKind[session.Kind] = append(nodesByKind[session.Kind], session.Node)
	}
	if viewers, hosts := nodesByKind["whep"], nodesByKind["whip"]; len(viewers) < 2 || len(hosts) != 1 || slices.Contains(viewers, hosts[0]) {
		t.Errorf("sessions = %v, expected both viewers on relays other than the origin", nodesByKind)
	}
}

func TestCameraPageReachesEmbeddedPlayer(t *testing.T) {
	c := sdkCluster{t: t, Cluster: startCluster(t, localcluster.Options{})}
	host := openPage(t, gateway.BuildPublishURL(c.GetGatewayURL(), sdkShow, "<b>invalid</b>"))
	requireNoError(t, host.Run("document.forms[0].requestSubmit()"))
	waitForPageText(t, host, `(?s)Stopped.*token is not valid`)
	checkLayout(t, host, "publish-error")
	requireNoError(t, host.Run(fmt.Sprintf("document.forms[0].token.value = %q, document.forms[0].requestSubmit()", signToken(t, c.Cluster, sdkShow, auth.RolePublisher))))
	waitForPageText(t, host, `(?s)Live.*fps`)
	checkLayout(t, host, "publish")

	// The example of docs/browsers.md, on another origin.
	site := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `<!doctype html><video autoplay muted playsinline></video><p></p><script type="module">
			import { Player } from "%s/assets/player.js";
			const onStateChange = (state, error) => (document.querySelector("p").textContent = state + " " + error);
			new Player({ video: document.querySelector("video"), gateway: %[1]q, show: %q, token: %q, onStateChange }).start();
		</script>`, c.GetGatewayURL(), sdkShow, signToken(t, c.Cluster, sdkShow, auth.RoleViewer))
	}))
	t.Cleanup(site.Close)
	viewer := openPage(t, site.URL)
	waitForMovingVideo(t, viewer)

	c.startClient("publish", auth.RolePublisher)
	waitForPageText(t, host, `(?s)Stopped.*later host`)
	waitForMovingVideo(t, viewer)
	c.callAdmin("POST", "/v1/shows/"+sdkShow+"/end", nil)
	waitForPageText(t, viewer, `stopped.*410`)
}

func TestPlayerRecoversOverEmulatedLink(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the link emulator requires Linux")
	}
	testbed, err := browser.StartTestbed(t.Context(), getBinaryPath("liverelay"), testtool.FindProgram(t, "chromium"), t.TempDir())
	requireNoError(t, err)
	t.Cleanup(testbed.Close)
	go func() { _ = testbed.PublishDemo(t.Context()) }() // A failure shows as missing frames.
	parameters := link.Parameters{RTT: 60 * time.Millisecond, DownKbps: 10_000, LossPercent: 1}
	testbed.Bridge.SwitchNetwork(parameters, 1)
	requireNoError(t, testbed.CreatePlayer(true))
	requireNoError(t, testbed.Page.Run("probe.measureFirstFrame()"))
	// survive returns the player's relay before and after the fault.
	survive := func(name string, injectFault func(*localcluster.Node) error) (before, after *localcluster.Node) {
		t.Helper()
		requireNoError(t, testbed.Page.Run("probe.markFault(true)"))
		before, err := testbed.FindPlayerRelay()
		requireNoError(t, err)
		requireNoError(t, injectFault(before))
		freeze, err := browser.Evaluate[float64](testbed.Page, "probe.measureFreeze()")
		requireNoError(t, err)
		after, err = testbed.FindPlayerRelay()
		requireNoError(t, err)
		t.Logf("%s: froze for %.0f ms, from %s to %s", name, freeze, before.Name, after.Name)
		return before, after
	}
	changeNetwork := func(*localcluster.Node) error {
		testbed.Bridge.SwitchNetwork(parameters, 2)
		return testbed.Page.Run(`dispatchEvent(new Event("online"))`)
	}

	// Without silence detection, only the ICE restart can restore the video.
	requireNoError(t, testbed.Page.Run("probe.player.silenceTimeoutMs *= 1000"))
	if before, after := survive("network change", changeNetwork); before != after {
		t.Error("the ICE restart changed the relay")
	}
	requireNoError(t, testbed.Page.Run("probe.player.silenceTimeoutMs /= 1000"))
	survive("drain", func(relay *localcluster.Node) error {
		return errors.Join(relay.Signal(syscall.SIGTERM), testbed.Page.Run("probe.waitForNewSession()"))
	})
	parameters.BlockUDP = true
	survive("change to a network without UDP", changeNetwork)
	survive("crash of the relay and the only gateway", func(relay *localcluster.Node) error {
		testbed.Cluster.GetNode("gateway-1").Kill()
		relay.Kill()
		return nil
	})
	if poster, err := browser.Evaluate[string](testbed.Page, "probe.video.poster"); err != nil || len(poster) < 20_000 {
		t.Errorf("the poster has %d bytes, expected the last frame: %v", len(poster), err)
	}
}
