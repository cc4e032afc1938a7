package e2e

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/gateway"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// waitForValue waits until a JavaScript expression, converted to a string, equals expected.
func waitForValue(t *testing.T, page *browser.Page, expression, expected string) {
	t.Helper()
	waitUntil(t, func() error {
		actual, err := browser.Evaluate[string](page, "Promise.resolve("+expression+").then(String)")
		if err == nil && actual != expected {
			err = fmt.Errorf("%s = %q, expected %q", expression, actual, expected)
		}
		return err
	})
}

// openSilentAddress returns a UDP address that answers nothing.
func openSilentAddress(t *testing.T) config.Address {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	t.Cleanup(func() { socket.Close() })
	return config.Address{AddrPort: socket.LocalAddr().(*net.UDPAddr).AddrPort()}
}

func TestPlayerPlaysStereo(t *testing.T) {
	show := startMediaShow(t)
	show.startFFmpeg("-re -f lavfi -i aevalsrc=0.5*sin(3000*t)|0:s=48000")
	token := signToken(t, show.cluster, show.name, auth.RoleViewer)
	page := openPage(t, gateway.BuildPlayerURL(show.cluster.GetGatewayURL(), show.name, token))
	waitForValue(t, page, "document.body.dataset.state", "connected")
	requireNoError(t, page.Run(`(async () => {
		await navigator.mediaDevices.getUserMedia({ audio: true }); // Allows sound without a user gesture.
		const context = new AudioContext(), splitter = context.createChannelSplitter(2);
		context.createMediaStreamSource(document.querySelector("video").srcObject).connect(splitter);
		const analysers = [0, 1].map((channel) => splitter.connect(context.createAnalyser(), channel));
		const samples = new Float32Array(2048);
		window.measurePeaks = () => analysers.map((analyser) => {
			analyser.getFloatTimeDomainData(samples);
			return Math.max(0, ...samples).toFixed(1);
		});
	})()`))
	waitForValue(t, page, "measurePeaks()", "0.5,0.0")
}

func TestPublisherLayersFollowTheTrackSize(t *testing.T) {
	show := startMediaShow(t)
	page := openPage(t, show.cluster.GetGatewayURL()+"/publish/")
	requireNoError(t, page.Run(fmt.Sprintf(`(async () => {
		const { Publisher } = await import("/assets/publisher.js");
		window.stream = await navigator.mediaDevices.getUserMedia({ video: { width: 640, height: 480 } });
		const publisher = new Publisher({ gateway: location.origin, show: %q, token: %q, stream });
		publisher.start();
		window.listWidths = async () => [...((await publisher.peerConnection?.getStats())?.values() ?? [])]
			.filter((report) => report.type === "outbound-rtp" && report.active && report.framesPerSecond > 0)
			.map((report) => report.frameWidth).sort();
	})()`, show.name, signToken(t, show.cluster, show.name, auth.RolePublisher))))
	waitForValue(t, page, "listWidths()", "320,640")
	requireNoError(t, page.Run("stream.getTracks()[0].applyConstraints({ width: 400, height: 300 })"))
	waitForValue(t, page, "listWidths()", "400")
}

func TestStopBeforeTheCameraOpensPublishesNothing(t *testing.T) {
	show := startMediaShow(t)
	token := signToken(t, show.cluster, show.name, auth.RolePublisher)
	page := openPage(t, gateway.BuildPublishURL(show.cluster.GetGatewayURL(), show.name, token))
	requireNoError(t, page.Run(`(async () => {
		window.stream = await navigator.mediaDevices.getUserMedia({ video: true, audio: true });
		const camera = Promise.withResolvers();
		navigator.mediaDevices.getUserMedia = () => camera.promise;
		window.connectionCount = 0;
		window.RTCPeerConnection = class extends RTCPeerConnection { index = connectionCount++; };
		document.getElementById("start").click();
		document.getElementById("stop").click();
		camera.resolve(stream);
	})()`))
	const state = "[document.body.dataset.state, connectionCount, stream.getTracks().map((track) => track.readyState)]"
	waitForValue(t, page, state, "stopped,0,ended,ended")
}

// The gateway cannot know of an address that only this viewer's network does not reach.
func TestPlayerLeavesARelayThatDoesNotAnswer(t *testing.T) {
	show := mediaShow{t, startCluster(t, localcluster.Options{}), "media"}
	page := openPage(t, show.cluster.GetGatewayURL()+"/player/")
	result, err := browser.Evaluate[struct {
		DelayMs int64
		Relays  []string
	}](page, fmt.Sprintf(`new Promise(async (resolve) => {
		const { Player } = await import("/assets/player.js");
		const sendRequest = fetch, relays = [], times = [];
		window.fetch = async (url, options) => {
			const response = await sendRequest(url, options);
			if (response.status !== 201) return response;
			times.push(Date.now());
			relays.push(response.headers.get("Location").split("-")[0]);
			if (relays.length > 1) return response;
			const answer = (await response.text()).replace(/a=candidate.*tcptype.*\r\n/g, "");
			response.text = async () => answer.replace(/\d+ typ/g, "%d typ");
			return response;
		};
		const onStateChange = (state) => state === "connected" && resolve({ delayMs: times[1] - times[0], relays });
		const video = document.querySelector("video");
		new Player({ gateway: location.origin, show: %q, token: %q, video, onStateChange }).start();
	})`, openSilentAddress(t).Port(), show.name, signToken(t, show.cluster, show.name, auth.RoleViewer)))
	requireNoError(t, err)
	t.Logf("second offer after %d ms", result.DelayMs)
	// The limit tells the ICE timeout from the connection timeout of 8 s, on a machine of any speed.
	if time.Duration(result.DelayMs)*time.Millisecond > 6*time.Second || result.Relays[0] == result.Relays[1] {
		t.Errorf("result = %+v, expected an early second offer that avoids the first relay", result)
	}
}

func TestGatewayAvoidsARelayWithAWrongAddress(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Configure: func(node *localcluster.Node) {
		if node.Name == "relay-2" {
			node.Config.Relay.Advertise = []config.Address{openSilentAddress(t)}
		}
	}})
	gatewayNode := cluster.GetNode("gateway-1")
	waitForMetricRange(t, gatewayNode, `liverelay_gateway_relay_unreachable{relay="relay-2"}`, 1, 1)
	waitForMetricRange(t, gatewayNode, "liverelay_gateway_relay_unreachable", 1, 1)
	waitForLogTail(t, gatewayNode, 100, "relay.advertise")
	wrongCandidate := fmt.Sprintf(" %d typ", cluster.GetNode("relay-2").Config.Relay.Advertise[0].Port())
	for index := range 15 {
		for _, protocol := range []signaling.Protocol{signaling.WHIP, signaling.WHEP} {
			url, token := mediaShow{t, cluster, fmt.Sprint("show-", index)}.getEndpoint(protocol)
			_, answer := requireResponse(t, 201, "POST", url, token, buildOffer(protocol))
			if strings.Contains(answer, wrongCandidate) {
				t.Errorf("the answer of %s names relay-2", url)
			}
		}
	}
}

func TestBrowserPublisherOutlivesItsToken(t *testing.T) {
	regions := []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, OriginCount: 2, GatewayCount: 1}}
	cluster := sdkCluster{startCluster(t, localcluster.Options{Regions: regions}), t}
	site := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "<!doctype html>")
	}))
	t.Cleanup(site.Close)
	page := openPage(t, site.URL)
	requireNoError(t, page.Run(fmt.Sprintf(`(async () => {
		const gateway = %q, { Publisher } = await import(gateway + "/assets/publisher.js");
		const stream = await navigator.mediaDevices.getUserMedia({ video: { width: 320, height: 240 } });
		const startTimer = setInterval, sendRequest = fetch;
		window.setInterval = (callback, intervalMs) => startTimer(callback, Math.min(intervalMs, 500));
		window.fetch = async (url, options) => {
			const response = await sendRequest(url, options);
			if (response.status === 204) window.hasRenewed = response.headers.has(%q);
			return response;
		};
		window.startPublisher = (show, token) => new Publisher({ gateway, show, token, stream }).start();
	})()`, cluster.GetGatewayURL(), signaling.AdmissionHeader)))
	expiry := time.Now().Add(4 * time.Second)
	token, err := cluster.Signer.SignToken(auth.Claims{Show: sdkShow, Role: auth.RolePublisher, ExpiresAt: expiry})
	requireNoError(t, err)
	requireNoError(t, page.Run(fmt.Sprintf("startPublisher(%q, %q)", sdkShow, token)))
	origin := cluster.waitForOrigin("")
	time.Sleep(time.Until(expiry))
	requireNoError(t, page.Run("window.hasRenewed = false"))
	waitForValue(t, page, "hasRenewed", "true")
	cluster.GetNode(origin).Kill()
	cluster.waitForOrigin(origin)
}

func TestPlayerReplacesItsExpiredCertificate(t *testing.T) {
	t.Parallel()
	page := openPage(t, startMediaShow(t).cluster.GetGatewayURL()+"/player/")
	requireNoError(t, page.Run(`(async () => {
		const { loadBrowserProfile } = await import("/assets/pass-offer.js");
		const { generateCertificate } = RTCPeerConnection;
		RTCPeerConnection.generateCertificate = (algorithm) => generateCertificate({ ...algorithm, expires: 4000 });
		const { expires } = (await loadBrowserProfile()).certificate;
		RTCPeerConnection.generateCertificate = generateCertificate;
		await new Promise((resolve) => setTimeout(resolve, expires - Date.now() + 100));
		new RTCPeerConnection({ certificates: [(await loadBrowserProfile()).certificate] }).close();
	})()`))
}
