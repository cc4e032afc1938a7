package e2e

import (
	"encoding/json"
	"fmt"
	"math"
	"syscall"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/support/testtool"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
)

func TestPlayerNeedsNoGatewayAfterTheTap(t *testing.T) {
	chromium := testtool.FindProgram(t, "chromium")
	testbed, err := browser.StartTestbed(t.Context(), getBinaryPath("liverelay"), chromium, t.TempDir())
	requireNoError(t, err)
	t.Cleanup(testbed.Close)
	go func() { _ = testbed.PublishDemo(t.Context()) }() // A failure shows as missing frames.
	page := testbed.Page
	parameters := link.Parameters{RTT: 60 * time.Millisecond, DownKbps: 10_000, LossPercent: 1}
	testbed.Bridge.SwitchNetwork(parameters, 1)
	requireNoError(t, testbed.CreatePlayer(true))
	requireNoError(t, page.Run("probe.player.prepare()"))
	waitForMetricRange(t, testbed.Cluster.GetNode("origin-1"), `liverelay_joins_total{kind="whip"}`, 1, math.Inf(1))
	testbed.Cluster.GetNode("gateway-1").Kill()
	requireNoError(t, page.Run("probe.measureFirstFrame()"))
	survive := func(name string, injectFault func() error) {
		t.Helper()
		freeze, err := testbed.MeasureFreeze(true, injectFault)
		requireNoError(t, err)
		t.Logf("%s: froze for %.0f ms", name, freeze)
	}

	// Without silence detection, a slow machine causes no recovery.
	requireNoError(t, page.Run("probe.player.silenceTimeoutMs *= 1000"))
	waitForValue(t, page, "probe.player.state", "connected")
	requireNoError(t, page.Run("probe.states.length = 0"))
	survive("drain", func() error { return testbed.SignalPlayerRelay(syscall.SIGTERM) })
	waitForValue(t, page, "probe.states", "") // The player has moved before the relay closed its session.
	parameters.BlockUDP = true
	survive("change to a network without UDP", func() error { return testbed.ChangeNetwork(parameters, 2) })
	requireNoError(t, page.Run("probe.player.silenceTimeoutMs /= 1000"))
	survive("crash", func() error { return testbed.SignalPlayerRelay(syscall.SIGKILL) })
}

// startPlayerWithPass replaces the page's global player, and collects its states in the global array states.
func startPlayerWithPass(t *testing.T, page *browser.Page, token string, pass any) {
	options, err := json.Marshal(map[string]any{"show": sdkShow, "token": token, "pass": pass})
	requireNoError(t, err)
	requireNoError(t, page.Run(fmt.Sprintf(`import("/assets/player.js").then(({ Player }) => {
		window.player?.stop();
		window.states = [];
		const onStateChange = (state, error) => states.push(state + " " + (error?.status ?? ""));
		const video = document.querySelector("video");
		window.player = new Player({ gateway: location.origin, video, onStateChange, ...%s });
		player.start();
	})`, options)))
}

const playerHasVideo = "player.getStatistics().then(({ width }) => width > 0)"

func TestPlayerPostsAnOfferWhenItsPassFails(t *testing.T) {
	c, _ := startSingleRelay(t, nil)
	token := signToken(t, c.Cluster, sdkShow, auth.RoleViewer)
	page := openPage(t, c.GetGatewayURL()+"/player/")
	for _, damagePass := range []func(*control.PassDocument){
		func(pass *control.PassDocument) { pass.Sealed[0]++ }, // The relay is silent, like one of 0.1.0.
		func(pass *control.PassDocument) { pass.Fingerprint = string(peer.FormatFingerprint([32]byte{})) },
		func(pass *control.PassDocument) { pass.Fingerprint = "" },
		func(pass *control.PassDocument) { pass.Relays = []control.Relay{} },
		func(pass *control.PassDocument) { pass.Version++ },
	} {
		pass := c.fetchPass(sdkShow, token)
		damagePass(pass)
		startPlayerWithPass(t, page, token, pass)
		waitForValue(t, page, playerHasVideo, "true")
	}

	pass := c.fetchPass(sdkShow, token)
	c.callAdmin("POST", "/v1/revocations", map[string]string{"token": token})
	waitForValue(t, page, "player.state", "stopped")
	startPlayerWithPass(t, page, token, pass)
	waitForValue(t, page, "states", "connecting ,stopped 403")
}

func TestPlayerWithAPassObeysCapacityAndTheSessionLimit(t *testing.T) {
	c, _ := startSingleRelay(t, func(configuration *config.Config) {
		configuration.Relay.MaxSessionsPerSubject = 1
		configuration.Relay.Capacity = 2
	})
	relay := c.GetNode("relay-1")
	token, err := c.Signer.SignToken(auth.Claims{Show: sdkShow, Role: auth.RoleViewer, Subject: "user"})
	requireNoError(t, err)
	pass := c.fetchPass(sdkShow, token)
	page := openPage(t, c.GetGatewayURL()+"/player/")
	startPlayerWithPass(t, page, token, pass)
	requireNoError(t, page.Run("player.silenceTimeoutMs *= 1000")) // A new session would no longer be the oldest.
	waitForValue(t, page, playerHasVideo, "true")
	waitForPassResult(t, relay, "accepted")
	time.Sleep(time.Second) // Session ages have a resolution of one second.
	newest := c.playAsSubject("user")
	waitForValue(t, page, "states.at(-1)", "stopped 410")
	newest.waitForFrames()

	c.playAsSubject("bystander")
	startPlayerWithPass(t, page, token, pass)
	waitForValue(t, page, "states[1]", "connecting 503")
	waitForPassResult(t, relay, "no_room")
}

// The session has only SRTCP for consent, which the browser must also send while it gets no media.
func TestPlayerWaitsForAHostWhoSendsOnlyAudio(t *testing.T) {
	show := mediaShow{t, startCluster(t, localcluster.Options{}), sdkShow}
	token := signToken(t, show.cluster, sdkShow, auth.RoleViewer)
	page := openPage(t, show.cluster.GetGatewayURL()+"/player/")
	c := sdkCluster{t: t, Cluster: show.cluster}
	startPlayerWithPass(t, page, token, c.fetchPass(sdkShow, token))
	requireNoError(t, page.Run("player.silenceTimeoutMs *= 1000"))
	waitForValue(t, page, "player.state", "connected")
	const keepaliveCount = `player.peerConnection.getStats().then((reports) =>
		[...reports.values()].find((report) => report.type === "transport").packetsReceived`
	waitForValue(t, page, keepaliveCount+" > 70)", "true") // They would pause after 5 s without consent.

	show.startFFmpeg("-re -f lavfi -i sine=r=48000 -ac 2")
	const video = `document.querySelector("video")`
	waitForValue(t, page, video+".readyState === HTMLMediaElement.HAVE_ENOUGH_DATA && !"+video+".paused", "true")
	c.startClient("publish", auth.RolePublisher)
	waitForMovingVideo(t, page)
}
