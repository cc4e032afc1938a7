package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// skipUnlessRunnable is for the large clients that `make test` does not install.
func skipUnlessRunnable(t *testing.T, program string, arguments ...string) {
	if err := exec.Command(program, arguments...).Run(); err != nil {
		t.Skipf("%s: %v; docs/publishing-reference.md lists the packages", program, err)
	}
}

// startGStreamerShow publishes over uplink, or directly if that is nil.
func startGStreamerShow(t *testing.T, encoderOptions string, uplink *hostLink) mediaShow {
	const script = "testdata/gstreamer_whip.py"
	skipUnlessRunnable(t, script)
	show := startMediaShow(t)
	url, token := show.getEndpoint(signaling.WHIP)
	if gatewayURL := show.cluster.GetGatewayURL(); uplink != nil {
		url = strings.Replace(url, gatewayURL, uplink.startGatewayProxy(t, gatewayURL), 1)
	}
	show.startProgram(script, url, token, "webrtcbin name=webrtc bundle-policy=max-bundle "+
		"audiotestsrc is-live=true ! opusenc ! rtpopuspay pt=111 ! webrtc. "+
		"videotestsrc is-live=true ! video/x-raw,format=I420 ! x264enc key-int-max=30 "+encoderOptions+" ! rtph264pay pt=96 ! webrtc.")
	return show
}

func TestGStreamerHost(t *testing.T) {
	show := startGStreamerShow(t, "tune=zerolatency", nil)
	listFrames := show.startViewer()
	waitForFrames(t, listFrames, media.AudioTrack, 100)
	requireDecodableFrames(t, waitForFrames(t, listFrames, media.FirstVideoTrack, 70))
}

func TestGStreamerPublishesOverLossyLink(t *testing.T) {
	// libnice sends no UDP to a loopback address.
	uplink := hostLink{parameters: lossyUplink.parameters, listenAddress: findNonLoopbackAddress(t)}
	startGStreamerShow(t, "tune=zerolatency", &uplink).requireRepairedVideo(300)
}

func TestGStreamerHostWithBFramesIsRejected(t *testing.T) {
	show := startGStreamerShow(t, "bframes=2 b-adapt=false rc-lookahead=2 threads=1 ! video/x-h264,profile=main", nil)
	waitUntil(t, func() error {
		for _, relay := range show.cluster.ListNodes(config.RoleRelay, "") {
			if strings.Contains(relay.ReadLogTail(30), "bframes=0") {
				return nil
			}
		}
		return fmt.Errorf("no relay has logged the setting bframes=0")
	})
}

// firefoxPreferences enable H.264 and fake devices, and turn off DNS and mDNS.
const firefoxPreferences = `
user_pref("media.peerconnection.ice.obfuscate_host_addresses", false);
user_pref("media.navigator.streams.fake", true);
user_pref("media.navigator.permission.disabled", true);
user_pref("media.autoplay.default", 0);
user_pref("media.gmp-gmpopenh264.enabled", true);
user_pref("network.dns.disabled", true);
`

const firefoxPage = `<!doctype html><body><script>%s
const report = (value) => fetch("/report", { method: "POST", body: JSON.stringify(value) });
(async () => {
  const headers = { Authorization: "Bearer %s", "Content-Type": "application/sdp" };
  const response = await fetch(%q, { method: "POST", headers, body: await mediaProbe.createViewerOffer() });
  if (!response.ok) throw new Error(await response.text());
  await mediaProbe.applyAnswer(await response.text());
  setInterval(async () => report({ statistics: await mediaProbe.getStatistics() }), 200);
})().catch((error) => report({ error: String(error) }));
</script>`

func findNonLoopbackAddress(t *testing.T) netip.Addr {
	addresses, err := net.InterfaceAddrs()
	requireNoError(t, err)
	for _, address := range addresses {
		if prefix, err := netip.ParsePrefix(address.String()); err == nil && prefix.Addr().Is4() && prefix.Addr().IsGlobalUnicast() {
			return prefix.Addr()
		}
	}
	t.Skip("this machine has no IPv4 address besides loopback")
	return netip.Addr{}
}

func TestFirefoxViewer(t *testing.T) {
	if os.Getenv("MOZ_GMP_PATH") == "" {
		t.Skip("MOZ_GMP_PATH must name the directory of the OpenH264 plugin, without which Firefox offers no H.264")
	}
	skipUnlessRunnable(t, "firefox", "--version")
	localAddress := findNonLoopbackAddress(t) // Firefox pairs no candidate with a loopback address.
	show := mediaShow{t, startCluster(t, localcluster.Options{Configure: func(node *localcluster.Node) {
		if relay := &node.Config.Relay; node.Role == config.RoleRelay {
			relay.Listen.AddrPort = netip.AddrPortFrom(localAddress, relay.Listen.Port())
			relay.Advertise, relay.BackboneAdvertise = []config.Address{relay.Listen}, relay.Listen
		}
	}}), "firefox"}
	show.startPublisher("")
	waitForFrames(t, show.startViewer(), media.FirstVideoTrack, 1)
	type pageReport struct {
		Error      string
		Statistics map[string]rtcStatistics
	}
	var latest atomic.Pointer[pageReport]
	url, token := show.getEndpoint(signaling.WHEP)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if report := new(pageReport); json.NewDecoder(request.Body).Decode(report) == nil {
			latest.Store(report)
		}
		fmt.Fprintf(writer, firefoxPage, mediaProbeScript, token, url)
	}))
	t.Cleanup(server.Close)
	profileDirectory := t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(profileDirectory, "user.js"), []byte(firefoxPreferences), 0o600))
	show.startProgram("firefox", "--headless", "--no-remote", "--profile", profileDirectory, server.URL)
	waitUntil(t, func() error {
		report := latest.Load()
		if report != nil && report.Error != "" {
			t.Fatal(report.Error)
		}
		if report == nil || report.Statistics[inboundVideo].FramesDecoded < 150 || report.Statistics[inboundAudio].PacketsReceived < 150 {
			return fmt.Errorf("report: %+v", report)
		}
		t.Logf("video: %+v", report.Statistics[inboundVideo])
		return nil
	})
}
