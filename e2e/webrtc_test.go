package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/rtpmedia"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
	"github.com/liverelay/liverelay/internal/webrtc/whepclient"
)

// requireResponse sends a request with headers (name, value, ...), and checks the status.
func requireResponse(t *testing.T, expectedStatus int, method, url, token, body string, headers ...string) (http.Header, string) {
	t.Helper()
	request, err := http.NewRequestWithContext(newContext(t), method, url, strings.NewReader(body))
	requireNoError(t, err)
	request.Header.Set("Content-Type", map[string]string{"POST": signaling.SDPMediaType, "PATCH": signaling.FragmentMediaType}[method])
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	for ; len(headers) > 0; headers = headers[2:] {
		request.Header.Set(headers[0], headers[1])
	}
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != expectedStatus {
		t.Fatalf("%s %s: status %d, %q, %v, expected %d", method, url, response.StatusCode, text, err, expectedStatus)
	}
	return response.Header, string(text)
}

// pionViewer is a WHEP client that shares no code with liverelay. It speaks DTLS 1.2.
type pionViewer struct {
	t          *testing.T
	header     http.Header
	frameCount atomic.Int64
}

func startPionViewer(t *testing.T, endpointURL, token string, network webrtc.NetworkType,
	options ...func(*webrtc.API),
) *pionViewer {
	var settings webrtc.SettingEngine
	settings.SetNetworkTypes([]webrtc.NetworkType{network})
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetIPFilter(net.IP.IsLoopback)
	const multicastDNSDisabled = 1
	settings.SetICEMulticastDNSMode(multicastDNSDisabled)
	options = append(options, webrtc.WithSettingEngine(settings))
	peer, err := webrtc.NewAPI(options...).NewPeerConnection(webrtc.Configuration{})
	requireNoError(t, err)
	t.Cleanup(func() { peer.Close() })
	viewer := &pionViewer{t: t}
	peer.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
		for packet, _, err := track.ReadRTP(); err == nil; packet, _, err = track.ReadRTP() {
			if packet.Marker {
				viewer.frameCount.Add(1)
			}
		}
	})
	_, err = peer.AddTransceiverFromKind(webrtc.RTPCodecTypeVideo, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly})
	requireNoError(t, err)
	offer, err := peer.CreateOffer(nil)
	requireNoError(t, err)
	requireNoError(t, peer.SetLocalDescription(offer))
	answer := webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer}
	viewer.header, answer.SDP = requireResponse(t, http.StatusCreated, "POST", endpointURL, token, offer.SDP)
	requireNoError(t, peer.SetRemoteDescription(answer))
	return viewer
}

func (v *pionViewer) waitForFrames() {
	v.t.Helper()
	startCount := v.frameCount.Load()
	waitUntil(v.t, func() error {
		if count := v.frameCount.Load() - startCount; count < 15 {
			return fmt.Errorf("the pion viewer got %d frames", count)
		}
		return nil
	})
}

// startSingleRelay starts one relay and two gateways, with a host for sdkShow, and returns the WHEP endpoint.
func startSingleRelay(t *testing.T, configure func(*config.Config)) (sdkCluster, string) {
	c := sdkCluster{t: t, Cluster: startCluster(t, localcluster.Options{
		Regions: []localcluster.Region{{Name: localcluster.DefaultRegion, RelayCount: 1, GatewayCount: 2}},
		Configure: func(node *localcluster.Node) {
			if node.Config.Testing = new(config.Testing); node.Role == config.RoleRelay && configure != nil {
				configure(node.Config)
			}
		},
	})}
	c.startClient("publish", auth.RolePublisher)
	return c, signaling.BuildEndpointURL(c.GetGatewayURL(), sdkShow, signaling.WHEP)
}

func waitForMetricRange(t *testing.T, node *localcluster.Node, name string, minValue, maxValue float64) (value float64) {
	t.Helper()
	waitUntil(t, func() (err error) {
		if value, err = node.GetMetric(t.Context(), name); err == nil && (value < minValue || value > maxValue) {
			err = fmt.Errorf("%s = %v, expected %v to %v", name, value, minValue, maxValue)
		}
		return err
	})
	return value
}

func TestWHEPOfferWithoutFormatParametersPlays(t *testing.T) {
	t.Parallel()
	c, endpointURL := startSingleRelay(t, nil)
	var codecs webrtc.MediaEngine
	requireNoError(t, codecs.RegisterCodec(webrtc.RTPCodecParameters{
		RTPCodecCapability: webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeH264, ClockRate: 90_000}, PayloadType: 96,
	}, webrtc.RTPCodecTypeVideo))
	token := signToken(t, c.Cluster, sdkShow, auth.RoleViewer)
	startPionViewer(t, endpointURL, token, webrtc.NetworkTypeUDP4, webrtc.WithMediaEngine(&codecs)).waitForFrames()
}

func TestWHEPSessionIsBoundToItsToken(t *testing.T) {
	t.Parallel()
	c, endpointURL := startSingleRelay(t, func(configuration *config.Config) { configuration.Relay.Capacity = 1 })
	token, otherToken := signToken(t, c.Cluster, sdkShow, auth.RoleViewer), signToken(t, c.Cluster, sdkShow, auth.RoleViewer)
	viewer := startPionViewer(t, endpointURL, token, webrtc.NetworkTypeUDP4)
	viewer.waitForFrames()
	if header, _ := requireResponse(t, http.StatusServiceUnavailable, "POST", endpointURL, otherToken, buildOffer(signaling.WHEP)); header.Get("Retry-After") == "" {
		t.Error("a full relay's refusal has no Retry-After")
	}

	// The other gateway serves the session, at a time when the token has expired.
	gateway := c.GetNode("gateway-2")
	c.GetNode("gateway-1").Kill()
	requireNoError(t, gateway.StepClock(t.Context(), 1000*time.Hour))
	requireResponse(t, http.StatusUnauthorized, "POST", signaling.BuildEndpointURL(gateway.GetGatewayURL(), sdkShow, signaling.WHEP), token, buildOffer(signaling.WHEP))
	sessionURL, firstETag := gateway.GetGatewayURL()+viewer.header.Get("Location"), viewer.header.Get("ETag")
	restart := signaling.Fragment{}.BuildRestart(signaling.Transport{Credentials: peer.GenerateCredentials()})
	for _, method := range []string{"PATCH", "DELETE"} {
		requireResponse(t, http.StatusUnauthorized, method, sessionURL, "", restart, "If-Match", "*")
		requireResponse(t, http.StatusForbidden, method, sessionURL, otherToken, restart, "If-Match", "*")
	}
	requireResponse(t, http.StatusNoContent, "PATCH", sessionURL, token, "a=end-of-candidates\r\n", "If-Match", firstETag)
	header, reply := requireResponse(t, http.StatusOK, "PATCH", sessionURL, token, restart, "If-Match", `"*"`)
	requireContains(t, reply, "a=ice-ufrag:"+strings.Trim(header.Get("ETag"), `"`), "a=ice-pwd:", "a=candidate:")
	requireResponse(t, http.StatusPreconditionFailed, "PATCH", sessionURL, token, restart, "If-Match", firstETag)
	viewer.waitForFrames()
	requireResponse(t, http.StatusOK, "DELETE", sessionURL, token, "")
	requireResponse(t, http.StatusNotFound, "DELETE", sessionURL, token, "")
	waitForMetricRange(t, c.GetNode("relay-1"), "liverelay_viewers", 0, 0)
}

func buildOffer(protocol signaling.Protocol) string {
	local := signaling.Transport{Credentials: peer.GenerateCredentials(), Fingerprint: peer.FormatFingerprint([32]byte{})}
	return signaling.BuildOffer(protocol, local, signaling.NewOfferParameters())
}

// The relay listens on the wildcard address, so its answers must come from the address that got the check.
func TestWHEPOverEveryNetworkType(t *testing.T) {
	t.Parallel()
	networks := []webrtc.NetworkType{webrtc.NetworkTypeUDP4, webrtc.NetworkTypeTCP4}
	addresses := []netip.Addr{netip.MustParseAddr("127.0.0.1")}
	if listener, err := net.Listen("tcp", "127.0.0.2:0"); err == nil && listener.Close() == nil {
		addresses[0] = addresses[0].Next()
	}
	if listener, err := net.Listen("tcp", "[::1]:0"); err == nil && listener.Close() == nil {
		addresses = append(addresses, netip.IPv6Loopback())
	}
	c, endpointURL := startSingleRelay(t, func(configuration *config.Config) {
		relay := &configuration.Relay
		relay.Listen.AddrPort, relay.Advertise = netip.AddrPortFrom(netip.IPv6Unspecified(), relay.Listen.Port()), nil
		for _, address := range addresses {
			relay.Advertise = append(relay.Advertise, config.Address{AddrPort: netip.AddrPortFrom(address, relay.Listen.Port())})
		}
	})
	token := signToken(t, c.Cluster, sdkShow, auth.RoleViewer)
	for _, network := range networks {
		startPionViewer(t, endpointURL, token, network).waitForFrames()
	}
	for index := range 2 * len(addresses) {
		session := postViewerOffer(t, endpointURL, token)
		if session.PeerConfig.RemoteCandidates = session.PeerConfig.RemoteCandidates[index:][:1]; !receivesFrame(t, session, waitTimeout) {
			t.Errorf("no frame over %+v", session.PeerConfig.RemoteCandidates)
		}
	}
}

func postViewerOffer(t *testing.T, endpointURL, token string) *signaling.Session {
	session, err := signaling.Connect(t.Context(), signaling.ClientOptions{Protocol: signaling.WHEP, URL: endpointURL, Token: token, Parameters: signaling.NewOfferParameters()})
	requireNoError(t, err)
	return session
}

// cancellingSink calls itself for each frame.
type cancellingSink context.CancelFunc

func (s cancellingSink) AppendFrame(*media.Frame)           { s() }
func (cancellingSink) TakeKeyframeRequest(media.Track) bool { return false }

// receivesFrame connects session until its first frame, and then abandons it without DELETE or close_notify.
func receivesFrame(t *testing.T, session *signaling.Session, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	conn, err := udpio.Listen(udpio.Options{})
	requireNoError(t, err)
	defer conn.Close()
	peerConfig := session.PeerConfig
	peerConfig.Wake, peerConfig.Endpoint = conn.Wake, rtpmedia.NewReceiver(time.Now(), session.Parameters, cancellingSink(cancel))
	peer := peer.New(time.Now(), peerConfig)
	defer peer.Close(time.Now(), nil)
	return errors.Is(udpio.Drive(ctx, conn, peer), context.Canceled)
}

func TestAbandonedWebRTCSessionsAreReleased(t *testing.T) {
	t.Parallel()
	const sessionCount, connectedCount = 1000, 20
	c, endpointURL := startSingleRelay(t, nil)
	relay, token := c.GetNode("relay-1"), signToken(t, c.Cluster, sdkShow, auth.RoleViewer)
	viewer := startPionViewer(t, endpointURL, token, webrtc.NetworkTypeUDP4)
	viewer.waitForFrames()
	goroutineCount := waitForMetricRange(t, relay, "go_goroutines", 1, 1000)
	// An offer that never connects does not replace the live host.
	requireResponse(t, http.StatusCreated, "POST", signaling.BuildEndpointURL(c.GetGatewayURL(), sdkShow, signaling.WHIP), signToken(t, c.Cluster, sdkShow, auth.RolePublisher), buildOffer(signaling.WHIP))
	for index := range sessionCount {
		if session := postViewerOffer(t, endpointURL, token); index < connectedCount && !receivesFrame(t, session, waitTimeout) {
			t.Fatalf("session %d got no frame", index)
		}
	}
	waitForMetricRange(t, relay, "liverelay_sessions", 2, 2)
	waitForMetricRange(t, relay, "go_goroutines", 1, goroutineCount+connectedCount/2)
	waitForMetricRange(t, relay, `liverelay_joins_total{kind="whip"}`, 1, 1)
	viewer.waitForFrames()
}

func TestSilentWHEPViewerReleasesItsSlot(t *testing.T) {
	t.Parallel()
	c, endpointURL := startSingleRelay(t, func(configuration *config.Config) { configuration.Relay.Capacity = 3 })
	relay, token := c.GetNode("relay-1"), signToken(t, c.Cluster, sdkShow, auth.RoleViewer)
	activeViewer := startPionViewer(t, endpointURL, token, webrtc.NetworkTypeUDP4)
	// A viewer is silent unless its function runs.
	var runViewer [2]func(context.Context) error
	for index := range runViewer {
		conn, err := udpio.Listen(udpio.Options{})
		requireNoError(t, err)
		defer conn.Close()
		ctx, cancel := context.WithCancel(newContext(t))
		session := postViewerOffer(t, endpointURL, token)
		peerConfig := session.PeerConfig
		peerConfig.KeepDTLS, peerConfig.Wake, peerConfig.Endpoint = true, conn.Wake, rtpmedia.NewReceiver(time.Now(), session.Parameters, cancellingSink(cancel))
		viewer := peer.New(time.Now(), peerConfig)
		defer viewer.Close(time.Now(), nil)
		runViewer[index] = func(ctx context.Context) error { return udpio.Drive(ctx, conn, viewer) }
		if err := runViewer[index](ctx); !errors.Is(err, context.Canceled) {
			t.Fatalf("viewer %d got no frame: %v", index, err)
		}
	}
	waitForMetricRange(t, relay, "liverelay_viewers", 1, 1)
	waitForMetricRange(t, relay, "liverelay_sessions", 4, 4)

	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { _ = runViewer[0](ctx) })
	waitForMetricRange(t, relay, "liverelay_viewers", 2, 2)
	waitUntil(t, func() error { // The gateway learns of the free slot by gossip.
		_, err := whepclient.Connect(ctx, whepclient.Options{URL: endpointURL, Token: token})
		return err
	})
	if err := runViewer[1](newContext(t)); !errors.Is(err, peer.ErrClosedByRemote) {
		t.Errorf("the viewer that returned to a full relay got %v, expected %v", err, peer.ErrClosedByRemote)
	}
	activeViewer.waitForFrames()
}
