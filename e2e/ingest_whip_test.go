package e2e

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/gateway"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/media/h264"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/support/testtool"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// startWHIPIngest returns an ingest server, and its base URL for plain WHIP.
func (c sdkCluster) startWHIPIngest(extraArguments ...string) (ingestProcess, string) {
	spare := newCluster(c.t, localcluster.Options{}) // It reserves the ports.
	getAddress := func(index int) string { return spare.Nodes[index].Config.Gossip.Listen.String() }
	ingest := c.startIngest(append(extraArguments, "--whip", getAddress(0), "--whips", getAddress(1), "--media", getAddress(2))...)
	baseURL := "http://" + getAddress(0)
	insecureClient := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
	for _, url := range []string{baseURL, "https://" + getAddress(1)} {
		waitUntil(c.t, func() error {
			_, err := client.FetchBootstrap(c.t.Context(), insecureClient, url)
			return err
		})
	}
	return ingest, baseURL
}

// watchLadder returns a function that waits for more sound and video than any buffer holds, and for a keyframe in the High
// profile, which only ingest encodes.
func (c sdkCluster) watchLadder() (viewer *client.Viewer, waitForPlayback func()) {
	var videoCount, audioCount, highCount atomic.Int64
	viewer, err := client.New(client.Options{
		Bootstrap: c.fetchBootstrap(), Show: sdkShow, Token: signToken(c.t, c.Cluster, sdkShow, auth.RoleViewer),
		OnFrame: func(frame client.Frame) {
			if !frame.IsVideo {
				audioCount.Add(1)
			} else if videoCount.Add(1) > 45 && h264.ExceedsBaseline(frame.Data) {
				highCount.Add(1)
			}
		},
	})
	requireNoError(c.t, err)
	go func() { _ = viewer.Run(c.t.Context()) }() // A failure shows as missing frames.
	return viewer, func() {
		c.t.Helper()
		videoCount.Store(0)
		audioCount.Store(0)
		highCount.Store(0)
		waitUntil(c.t, func() error {
			if videoCount.Load() < 75 || audioCount.Load() < 125 || highCount.Load() == 0 {
				return fmt.Errorf("%d video frames, %d audio frames and %d High keyframes, expected 75, 125 and 1",
					videoCount.Load(), audioCount.Load(), highCount.Load())
			}
			return nil
		})
	}
}

const smallLadder = "--renditions=320:300,160:100"

func TestWHIPIngestPublishesThroughRelayAndIngestFaults(t *testing.T) {
	t.Parallel()
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 2, OriginCount: 2, GatewayCount: 1}}
	cluster := sdkCluster{startCluster(t, localcluster.Options{Regions: regions}), t}
	first, firstURL := cluster.startWHIPIngest(smallLadder)
	second, secondURL := cluster.startWHIPIngest(smallLadder)
	viewer, waitForPlayback := cluster.watchLadder()
	expiry := time.Now().Add(8 * time.Second)
	token, err := cluster.Signer.SignToken(auth.Claims{Show: sdkShow, Role: auth.RolePublisher, ExpiresAt: expiry})
	requireNoError(t, err)
	_, readLog := startProcess(t, getBinaryPath("liverelay"), "publish", "--gateway", firstURL, "--gateway", secondURL, "--show", sdkShow, "--token", token)
	waitForPlayback()

	cluster.GetNode(cluster.callAdmin(http.MethodGet, "/v1/shows/"+sdkShow, nil).Origin).Kill()
	waitForPlayback()
	waitUntil(t, func() error {
		if address := viewer.GetStatistics().Relay; address.IsValid() {
			cluster.findRelay(address).Kill()
			return nil
		}
		return fmt.Errorf("the viewer of %s has no relay", sdkShow)
	})
	waitForPlayback()

	// The other server takes the host with its expired token.
	time.Sleep(time.Until(expiry.Add(time.Second)))
	requireNoError(t, first.command.Process.Signal(syscall.SIGKILL))
	waitForLogCount(t, second.readLog, "host connected", 1)
	waitForPlayback()

	cluster.callAdmin(http.MethodPost, "/v1/shows/"+sdkShow+"/end", map[string]string{"reason": "counterfeit"})
	waitForLogCount(t, readLog, "reason: counterfeit", 1)
}

func TestWHIPIngestAnswersLikeAGateway(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{startCluster(t, localcluster.Options{}), t}
	ingest, baseURL := cluster.startWHIPIngest("--drain-timeout=1h")
	endpointURL, token := signaling.BuildEndpointURL(baseURL, sdkShow, signaling.WHIP), signToken(t, cluster.Cluster, sdkShow, auth.RolePublisher)
	connect := func(show, token string) (*signaling.Session, error) {
		return signaling.Connect(newContext(t), signaling.ClientOptions{
			Protocol: signaling.WHIP, URL: signaling.BuildEndpointURL(baseURL, show, signaling.WHIP), Token: token, Parameters: signaling.NewOfferParameters(),
		})
	}
	for refusedToken, expected := range map[string]string{"": "401", "invalid": "401", signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer): "403"} {
		_, err := connect(sdkShow, refusedToken)
		requireContains(t, err, "HTTP "+expected)
	}
	requireResponse(t, http.StatusBadRequest, http.MethodPost, endpointURL, token, "not SDP")
	requireResponse(t, http.StatusBadRequest, http.MethodPost, endpointURL+"?standby=maybe", token, "")
	requireResponse(t, http.StatusNoContent, http.MethodOptions, endpointURL, "", "")

	_, err := connect(sdkShow, "invalid")
	if refusal, _ := errors.AsType[*signaling.StatusError](err); refusal == nil || refusal.Region != localcluster.DefaultRegion {
		t.Errorf("refusal = %#v, expected the region %s", refusal, localcluster.DefaultRegion)
	}
	session, err := connect(sdkShow, token)
	requireNoError(t, err)
	if session.Region != localcluster.DefaultRegion {
		t.Errorf("the session's region is %q, expected %s", session.Region, localcluster.DefaultRegion)
	}
	_, err = connect("other", signToken(t, cluster.Cluster, "other", auth.RolePublisher))
	requireContains(t, err, "HTTP 503", "no capacity")
	requireNoError(t, session.RenewAdmission(newContext(t), session.URL))
	requireResponse(t, http.StatusPreconditionFailed, http.MethodPatch, session.URL, token, "a=mid:0", "If-Match", `"stale"`)
	_, _, err = session.RestartICE(newContext(t))
	requireNoError(t, err)
	requireResponse(t, http.StatusNotFound, http.MethodDelete, session.URL, "other", "")

	// The drain ends with the last session.
	requireNoError(t, ingest.command.Process.Signal(syscall.SIGTERM))
	waitForLogCount(t, ingest.readLog, "ingest drains", 1)
	_ = session.Delete(context.Background()) // The server may exit before it has answered.
	requireNoError(t, ingest.command.Wait())

	_, stderr, _ := runCommand(t, "ingest", "--gateway", cluster.GetGatewayURL(), "--whip", "127.0.0.1:0")
	requireContains(t, stderr, "--media-advertise")
}

func TestWHIPIngestTakesFFmpeg(t *testing.T) {
	t.Parallel()
	cluster := sdkCluster{startCluster(t, localcluster.Options{}), t}
	_, baseURL := cluster.startWHIPIngest(smallLadder)
	_, waitForPlayback := cluster.watchLadder()
	arguments := strings.Fields("-v warning " + testPattern + "-c:v libx264 -profile:v baseline -preset ultrafast -g 60 -c:a libopus -ar 48000 -ac 2 -f whip -authorization")
	startProcess(t, testtool.FindProgram(t, "ffmpeg"),
		append(arguments, signToken(t, cluster.Cluster, sdkShow, auth.RolePublisher), signaling.BuildEndpointURL(baseURL, sdkShow, signaling.WHIP))...)
	waitForPlayback()
}

func TestPublishPageOfAnIngestServer(t *testing.T) {
	cluster := sdkCluster{startCluster(t, localcluster.Options{}), t}
	_, baseURL := cluster.startWHIPIngest(smallLadder)
	_, waitForPlayback := cluster.watchLadder()
	page := openPage(t, gateway.BuildPublishURL(baseURL, sdkShow, signToken(t, cluster.Cluster, sdkShow, auth.RolePublisher)))
	requireNoError(t, page.Run("document.forms[0].requestSubmit()"))
	waitForPlayback()
	requireNoError(t, page.Run(`dispatchEvent(new Event("online"))`)) // It restarts ICE.
	cluster.callAdmin(http.MethodPost, "/v1/shows/"+sdkShow+"/cues", map[string]string{"id": "lot-7", "data": "red shoes"})
	waitForPageText(t, page, "red shoes")
	waitForPlayback()

	// The page plays a guest through the ingest server's URL.
	const guestShow = sdkShow + ".guest"
	startProcess(t, getBinaryPath("liverelay"), "publish", "--gateway", cluster.GetGatewayURL(), "--show", guestShow, "--token", cluster.signLinkedToken(guestShow, sdkShow))
	waitUntil(t, func() error {
		width, err := browser.Evaluate[int](page, `document.querySelector("#guests video")?.videoWidth ?? 0`)
		if err == nil && width == 0 {
			err = fmt.Errorf("the page has no picture of %s", guestShow)
		}
		return err
	})

	// The page's link for viewers leads to the gateway.
	viewerPage := openPage(t, gateway.BuildPlayerURL(baseURL, sdkShow, signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer)))
	waitForMovingVideo(t, viewerPage)
	if origin, err := browser.Evaluate[string](viewerPage, "location.origin"); err != nil || origin != cluster.GetGatewayURL() {
		t.Errorf("the player's origin is %q, %v; expected %s", origin, err, cluster.GetGatewayURL())
	}
	cluster.startClient("publish", auth.RolePublisher)
	waitForPageText(t, page, `(?s)Stopped.*later host`)
}
